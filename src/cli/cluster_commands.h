// The commands that work on any cluster, through the HTTP API.
#pragma once

#include <string>
#include <vector>

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

struct VolumeOptions {
  std::string name;
  std::string size;
  std::optional<std::string> iops_limit;
  std::optional<std::string> bandwidth_limit;
  bool force = false;
};

Result<> create_volume(const Config& config, const VolumeOptions& options, OutputFormat format);
Result<> list_volumes(const Config& config, OutputFormat format);
Result<> show_volume(const Config& config, const VolumeOptions& options, OutputFormat format);
Result<> resize_volume(const Config& config, const VolumeOptions& options, OutputFormat format);
Result<> limit_volume(const Config& config, const VolumeOptions& options, OutputFormat format);
Result<> delete_volume(const Config& config, const VolumeOptions& options, OutputFormat format);

Result<> list_disks(const Config& config, OutputFormat format);
Result<> show_status(const Config& config, OutputFormat format);
// With watch, it prints once per second until health is ok.
Result<> show_repair_status(const Config& config, bool watch, OutputFormat format);

struct InitOptions {
  std::string directory;
  std::vector<std::string> controller_hosts;
  std::vector<std::string> etcd_endpoints;  // If empty, etcd runs on the controllers' hosts.
  std::string machine_count = "12";
};

// Writes the config file and the key file of a new cluster on separate machines.
Result<> initialize_cluster(const InitOptions& options, OutputFormat format);

}  // namespace strew
