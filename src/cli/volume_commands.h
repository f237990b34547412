// The `strew volume` commands that create, show, change and delete volumes, through the HTTP API.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

struct VolumeOptions {
  std::string name;
  std::string new_name;
  std::string size;
  std::map<std::string, std::string> list_parameters;  // Those of GET /v1/volumes.
  std::optional<std::string> tenant;
  std::optional<std::string> iops_limit;
  std::optional<std::string> bandwidth_limit;
  std::optional<bool> waits_without_limit;
  bool force = false;
  bool is_permanent = false;
};

// As a table, it leaves out the usage, the I/O and what is not set.
Result<> print_changed_volume(const Result<Json>& reply, OutputFormat format);

Result<> create_volume(const Config& config, const VolumeOptions& options, OutputFormat format);
Result<> list_volumes(const Config& config, const VolumeOptions& options, OutputFormat format);
Result<> show_volume(const Config& config, const VolumeOptions& options, OutputFormat format);
Result<> resize_volume(const Config& config, const VolumeOptions& options, OutputFormat format);
Result<> limit_volume(const Config& config, const VolumeOptions& options, OutputFormat format);
Result<> fence_volume(const Config& config, const VolumeOptions& options, OutputFormat format);
Result<> rename_volume(const Config& config, const VolumeOptions& options, OutputFormat format);
Result<> assign_volume(const Config& config, const VolumeOptions& options, OutputFormat format);
// Returns when the volume has no parent.
Result<> flatten_volume(const Config& config, const VolumeOptions& options, OutputFormat format);
Result<> delete_volume(const Config& config, const VolumeOptions& options, OutputFormat format);

}  // namespace strew
