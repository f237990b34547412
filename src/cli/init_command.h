// `strew init`.
#pragma once

#include <string>
#include <vector>

#include "cli/output.h"

namespace strew {

struct InitOptions {
  std::string directory;
  std::vector<std::string> controller_hosts;
  std::vector<std::string> etcd_endpoints;  // If empty, etcd runs on the controllers' hosts.
  std::string machine_count = "12";
};

// Writes the config file and the key file of a new cluster on separate machines.
Result<> initialize_cluster(const InitOptions& options, OutputFormat format);

}  // namespace strew
