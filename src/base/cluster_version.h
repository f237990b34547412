// The cluster version, which decides the messages and stored formats that may be used (docs/formats/versions.md).
//
// Invariants:
// - A receiver or reader accepts everything up to its maximum.
// - A sender or writer uses a feature of a version only if that version is active.
// - The active version only rises, and every process that the leader admits supports it.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace strew {

using ClusterVersion = uint32_t;

// A release names the version that it adds here. When kMinClusterVersion reaches it, the name is deleted with its
// gates. This one stays, because records without a version have it.
inline constexpr ClusterVersion kFirstClusterVersion = 1;
// The messages and records of 0.3.1, which docs/formats/versions.md lists.
inline constexpr ClusterVersion kSecondClusterVersion = 2;

inline constexpr ClusterVersion kMinClusterVersion = kFirstClusterVersion;
inline constexpr ClusterVersion kMaxClusterVersion = kSecondClusterVersion;
static_assert(kMaxClusterVersion - kMinClusterVersion <= 1, "the code of a version stays for one release");

struct ClusterVersionInterval {
  ClusterVersion min = kMinClusterVersion;
  ClusterVersion max = kMaxClusterVersion;

  bool contains(ClusterVersion version) const { return min <= version && version <= max; }
  bool overlaps(const ClusterVersionInterval& other) const { return min <= other.max && other.min <= max; }
};

// "cluster version 1" or "cluster versions 1 to 2".
std::string describe_versions(const ClusterVersionInterval& interval);

// Returns kConflict, with the remedy, unless versions contains active_version. process is its role and its name.
Result<> check_version_fits(std::string_view process, const ClusterVersionInterval& versions,
                            ClusterVersion active_version);

// What one process supports, and what it has learned from the leader. Any thread may read it.
class VersionGate {
 public:
  VersionGate();

  const ClusterVersionInterval& get_supported_versions() const { return supported_versions_; }
  // It is 0 until a leader has answered, and stays behind for as long as the process is cut off.
  ClusterVersion get_active_version() const { return active_version_; }
  bool is_version_active(ClusterVersion version) const { return active_version_ >= version; }

  // Only for the main thread. version is from a leader's reply, which may be late.
  void record_active_version(ClusterVersion version) {
    if (version > active_version_) active_version_ = version;
  }
  // For a simulated process that starts with another build.
  void reset(const ClusterVersionInterval& supported_versions) {
    supported_versions_ = supported_versions;
    active_version_ = 0;
  }

 private:
  ClusterVersionInterval supported_versions_;
  std::atomic<ClusterVersion> active_version_ = 0;
};

}  // namespace strew
