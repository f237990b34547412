// `strew key`, which changes this machine's key file, and the commands for gateway keys.
#pragma once

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

struct KeyOptions {
  bool force = false;
  std::string gateway_name;
  std::string path;
};

Result<> add_cluster_key(const Config& config, OutputFormat format);
Result<> activate_cluster_key(const Config& config, bool force, OutputFormat format);
Result<> retire_cluster_key(const Config& config, bool force, OutputFormat format);
Result<> show_key_status(const Config& config, OutputFormat format);

Result<> write_gateway_key(const Config& config, const KeyOptions& options, OutputFormat format);
Result<> revoke_gateway_key(const Config& config, const KeyOptions& options, OutputFormat format);

}  // namespace strew
