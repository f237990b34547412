#include "base/version.h"
#include "cli/build_info/build_version.h"

namespace strew {

const BuildInfo& get_build_info() {
#ifdef STREW_IS_NEXT_RELEASE
  static constexpr BuildInfo kBuildInfo{STREW_BUILD_VERSION "-next", {kMaxClusterVersion, kMaxClusterVersion + 1}};
#else
  static constexpr BuildInfo kBuildInfo{.version = STREW_BUILD_VERSION};
#endif
  return kBuildInfo;
}

}  // namespace strew
