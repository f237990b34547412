// The version of this program.
#pragma once

#include "base/cluster_version.h"

namespace strew {

struct BuildInfo {
  const char* version;  // "1.2.0" for a release, and "1.2.0+COMMIT" for any other build.
  ClusterVersionInterval cluster_versions;
};

const BuildInfo& get_build_info();
inline const char* get_version() { return get_build_info().version; }

}  // namespace strew
