// The names of volumes and snapshots. An export name is a volume name, kExportSeparator, and a suffix.
#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

namespace strew {

inline constexpr size_t kMaxVolumeNameBytes = 64;
// It needs no escaping in a URI, and is not valid in a volume name.
inline constexpr char kExportSeparator = '~';

// For an error message, from any input.
std::string quote_name(const std::string& name);
// kind is "volume" or "snapshot".
Result<> validate_name(std::string_view kind, const std::string& name);
// Accepts a volume name or an export name.
Result<> validate_volume_reference(const std::string& name);
// Returns the volume name in an export name, and a volume name as it is.
inline std::string strip_export_suffix(const std::string& name) { return name.substr(0, name.find(kExportSeparator)); }

// An NBD export name with this suffix admits one writing connection. No other name has a '+'.
inline constexpr std::string_view kExclusiveSuffix = "+exclusive";

// Separates the volumes of a group snapshot.
inline constexpr char kGroupSeparator = ',';
inline constexpr size_t kMaxGroupVolumeCount = 32;

// A snapshot's export name is a name of its volume, this separator, and its own name with an optional suffix.
inline constexpr char kSnapshotSeparator = '@';
inline std::string strip_snapshot_name(const std::string& name) {
  return name.substr(0, name.find(kSnapshotSeparator));
}
inline std::string add_snapshot_suffix(const std::string& name, uint64_t snapshot_id) {
  return fmt::format("{}{}{:x}", name, kExportSeparator, snapshot_id);
}

}  // namespace strew
