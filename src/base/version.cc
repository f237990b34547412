#include "base/version.h"

namespace strew {

// cli/build_info replaces it in the strew binary. The other programs omit the commit, so that a new one links only
// that.
[[gnu::weak]] const BuildInfo& get_build_info() {
  static constexpr BuildInfo kBuildInfo{.version = STREW_VERSION "+unknown"};
  return kBuildInfo;
}

}  // namespace strew
