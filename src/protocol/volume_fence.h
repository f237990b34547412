// How a fence changes the names under which a client can open a volume.
#pragma once

#include <string>

#include "protocol/records.pb.h"
#include "protocol/volume_name.h"

namespace strew {

// A deletion is a fence after which no name opens the volume. A restoration from the trash is a further fence.
inline bool is_deleted(const wire::VolumeRecord& record) {
  return record.deletion_fence_count() != 0 && record.deletion_fence_count() >= record.fence_count();
}

// name is a volume name or an export name.
inline bool has_name(const wire::VolumeRecord& record, const std::string& name) {
  return !is_deleted(record) && (record.export_name() == name || record.name() == name);
}

inline std::string strip_fence_count(const std::string& export_name) {
  return export_name.substr(0, export_name.find('.', export_name.find(kExportSeparator)));
}

// Also changes the export name, to NAME~ID-CLUSTER.FENCE_COUNT.
inline void set_fence_count(wire::VolumeRecord& record, uint32_t fence_count) {
  record.set_export_name(fmt::format("{}.{}", strip_fence_count(record.export_name()), fence_count));
  record.set_fence_count(fence_count);
}

// Returns kNotFound unless a client may open the volume as name. A fenced client may have used the volume's own name.
inline Result<> check_export_name(const wire::VolumeRecord& record, const std::string& name) {
  if (is_deleted(record)) return make_error(ErrorCode::kNotFound, "volume {} does not exist", quote_name(name));
  if (name == record.export_name() ||
      (name == record.name() && record.fence_count() == 0 && !record.requires_export_name()))
    return {};
  return make_error(ErrorCode::kNotFound, "export {} was fenced: use the one from `strew volume uri {}`",
                    quote_name(name), record.name());
}

}  // namespace strew
