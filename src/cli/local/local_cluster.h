// The processes and disk files of a cluster on one machine.
//
// Invariant: only the holder of the directory's lock starts or stops processes.
#pragma once

#include <map>

#include "cli/local/local_layout.h"
#include "cli/local/process.h"
#include "cli/output.h"

namespace strew {

class LocalCluster {
 public:
  // Setting names with their values as typed.
  using Overrides = std::map<std::string, std::string>;

  static Result<LocalCluster> open(const Path& directory);
  // Takes the lock. Creates the cluster's files if there are none, and stores the overrides.
  static Result<LocalCluster> open_or_create(const Path& directory, const Overrides& overrides);

  const Config& get_config() const { return config_; }
  const LocalLayout& get_layout() const { return layout_; }
  const std::vector<ProcessPlan>& get_plans() const { return plans_; }

  // Starts all processes that do not run, and returns when the cluster can take writes.
  Result<> start_all(bool prewrite_disks);
  // Starts those of the named processes that do not run, and returns when they accept connections.
  Result<> start_named(const std::vector<std::string>& names);
  Result<> stop_all();
  // Adds and starts a node on the next port. Returns its name.
  Result<std::string> add_machine();
  // Creates an empty disk file with an unused name in the node's directory. Returns its path.
  Result<Path> create_disk(const std::string& node_name, uint64_t size_bytes);

 private:
  struct StartedProcess {
    const ProcessPlan* plan;
    Process process;
  };

  LocalCluster(Path directory, Config config, FileDescriptor lock);

  Result<> acquire_lock();
  Result<> start_process(const ProcessPlan& plan, bool prewrite_disks);
  Result<> check_started_processes() const;
  Result<> wait_until_listening();
  Result<> wait_until_writable();

  Path directory_;
  Config config_;
  LocalLayout layout_;
  std::vector<ProcessPlan> plans_;
  FileDescriptor lock_;
  std::vector<StartedProcess> started_;
  ProgressPrinter progress_;
};

}  // namespace strew
