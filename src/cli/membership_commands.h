// The `strew disk`, `strew machine` and `strew rack` commands, through the HTTP API.
#pragma once

#include <string>

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

struct MembershipOptions {
  uint32_t disk_id = 0;
  std::string machine_name;
  std::string path;
  std::string weight;  // A size, or "capacity".
  bool cancel = false;
  bool force = false;
  bool wait = false;
};

Result<> list_disks(const Config& config, OutputFormat format);
// Returns when the disk has registered. A device that the node cannot use is withdrawn again.
Result<> add_disk(const Config& config, const MembershipOptions& options, OutputFormat format);
Result<> drain_disk(const Config& config, const MembershipOptions& options, OutputFormat format);
// Waits for the erasure of the disk. If that is not possible, it says so on standard error and still succeeds.
Result<> remove_disk(const Config& config, const MembershipOptions& options, OutputFormat format);
Result<> reweight_disk(const Config& config, const MembershipOptions& options, OutputFormat format);
Result<> rebalance_disks(const Config& config, const MembershipOptions& options, OutputFormat format);
Result<> rebalance_placement(const Config& config, const MembershipOptions& options, OutputFormat format);
Result<> show_placement(const Config& config, OutputFormat format);

Result<> list_machines(const Config& config, OutputFormat format);
// With options.wait, a machine in maintenance must also have restarted, because its shutdown may not have begun yet.
Result<> check_machine_stop(const Config& config, const MembershipOptions& options, OutputFormat format);
// Returns when the node is up after a start that followed the latest begin_maintenance or, outside maintenance, this
// call.
Result<> wait_for_machine_restart(const Config& config, const MembershipOptions& options, OutputFormat format);
Result<> begin_maintenance(const Config& config, const MembershipOptions& options, OutputFormat format);
Result<> end_maintenance(const Config& config, const MembershipOptions& options, OutputFormat format);
Result<> list_racks(const Config& config, OutputFormat format);
// As their counterparts for a machine. options.machine_name is the rack's label.
Result<> check_rack_stop(const Config& config, const MembershipOptions& options, OutputFormat format);
Result<> begin_rack_maintenance(const Config& config, const MembershipOptions& options, OutputFormat format);
Result<> end_rack_maintenance(const Config& config, const MembershipOptions& options, OutputFormat format);
Result<> drain_machine(const Config& config, const MembershipOptions& options, OutputFormat format);
Result<> fail_machine(const Config& config, const MembershipOptions& options, OutputFormat format);

// Returns when a new machine has registered disk_count disks.
Result<> wait_for_machine_disks(const Config& config, const std::string& machine_name, size_t disk_count);

}  // namespace strew
