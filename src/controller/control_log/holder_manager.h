// Keeps 12 working holders of the control log.
//
// A new holder first gets a whole copy, as a learner. One version then names both the previous and the new holders, and
// needs a quorum of each. Only when it has both does the next version name the new holders alone.
#pragma once

#include <vector>

#include "controller/control_log/log_replicator.h"
#include "controller/control_log/node_directory.h"

namespace strew {

class HolderManager {
 public:
  HolderManager(Runtime& runtime, LeaderStore& store, const DiskRegistry& registry, const DiskTable& disks,
                NodeDirectory& directory, LogReplicator& replicator);

  // Precondition: the state is proved current, and has a placement map. Returns when the store stops.
  Task<Result<>> run();

  bool is_holder(DiskId disk) const;
  // Returns the number of machines on which a holder is known to have the state.
  size_t count_copies() const;
  // Returns, for each holder without a copy, which it is and why.
  std::vector<std::string> list_problems() const;

 private:
  std::set<std::string> plan_holders();
  Task<Result<>> commit_holders(const std::set<std::string>& disks, const std::set<std::string>& previous_disks);
  void drop_unused_copies();

  Runtime& runtime_;
  LeaderStore& store_;
  const DiskRegistry& registry_;
  const DiskTable& disks_;
  NodeDirectory& directory_;
  LogReplicator& replicator_;
  std::map<std::string, TimePoint> backoff_deadlines_;  // By UUID, of the disks to which copying has failed.
  TimePoint next_drop_time_;
  TaskScope drops_;
};

}  // namespace strew
