#include "base/cluster_version.h"

#include "base/version.h"

namespace strew {

std::string describe_versions(const ClusterVersionInterval& interval) {
  if (interval.min == interval.max) return fmt::format("cluster version {}", interval.min);
  return fmt::format("cluster versions {} to {}", interval.min, interval.max);
}

Result<> check_version_fits(std::string_view process, const ClusterVersionInterval& versions,
                            ClusterVersion active_version) {
  if (versions.contains(active_version)) return {};
  return make_error(ErrorCode::kConflict, "{} supports {}, but version {} is active: {}", process,
                    describe_versions(versions), active_version,
                    versions.max < active_version ? "upgrade it" : "install and finalize the release before it first");
}

VersionGate::VersionGate() : supported_versions_(get_build_info().cluster_versions) {}

}  // namespace strew
