// The commands for snapshots and clones.
#pragma once

#include <optional>
#include <string>

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

struct SnapshotOptions {
  std::string volume_name;
  std::string snapshot_name;
  std::optional<std::string> clone_name;
  std::optional<std::string> clone_tenant;
  bool force = false;
};

Result<> create_snapshot(const Config& config, const SnapshotOptions& options, OutputFormat format);
Result<> list_snapshots(const Config& config, const SnapshotOptions& options, OutputFormat format);
Result<> delete_snapshot(const Config& config, const SnapshotOptions& options, OutputFormat format);
Result<> roll_back_volume(const Config& config, const SnapshotOptions& options, OutputFormat format);
Result<> clone_volume(const Config& config, const SnapshotOptions& options, OutputFormat format);

}  // namespace strew
