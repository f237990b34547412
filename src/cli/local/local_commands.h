// The `strew local` commands.
#pragma once

#include <optional>

#include "cli/local/local_cluster.h"

namespace strew {

struct LocalOptions {
  std::string directory;
  LocalCluster::Overrides overrides;
  // Spares the first write of each sector the file system's allocation. It is off because the files then take their
  // whole size. Turn it on to measure on a real file system (journal/design/emulated-hardware.md).
  bool prewrite_disks = false;
  std::vector<std::string> process_names;
  std::optional<std::string> disk_bandwidth;
  std::optional<std::string> link_bandwidth;
  std::string disk;  // An ID or a path.
  std::string fault;
  std::string fault_offset;  // Of the unreadable sector.
  std::string node_name;
  std::string disk_size;  // local.disk_size if empty.
  std::vector<std::string> source_names;
  std::vector<std::string> destination_names;
  bool is_one_way = false;
  std::string disk_delay;
  std::string max_packet_size = "0";
  uint32_t loss_percent = 0;
  uint32_t processor_percent = 100;
};

Result<> start_local_cluster(const LocalOptions& options, OutputFormat format);
Result<> stop_local_cluster(const LocalOptions& options, OutputFormat format);
Result<> list_local_processes(const LocalOptions& options, OutputFormat format);
Result<> start_local_processes(const LocalOptions& options, OutputFormat format);
Result<> add_local_machine(const LocalOptions& options, OutputFormat format);
Result<> add_local_disk(const LocalOptions& options, OutputFormat format);
Result<> set_local_throttle(const LocalOptions& options, OutputFormat format);
Result<> set_local_fault(const LocalOptions& options, OutputFormat format);
// Replaces the node's earlier degradation.
Result<> degrade_local_node(const LocalOptions& options, OutputFormat format);
// Heals the network if options names no processes.
Result<> set_local_partition(const LocalOptions& options, OutputFormat format);

}  // namespace strew
