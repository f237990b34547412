// An operator who adds, drains, reweights and removes disks while faults happen. Requests may be refused or time out.
#pragma once

#include <map>

#include "tests/simulation/harness/cluster.h"

namespace strew {

class OperatorSchedule {
 public:
  explicit OperatorSchedule(SimulatedCluster& cluster)
      : cluster_(cluster), random_(cluster.get_simulator().get_random()) {}

  // Makes one random change. Returns false if the API refused it or did not answer.
  bool change_membership();
  // Sets or removes the I/O limits of a random volume.
  void change_limits();
  // Called when all faults have ended. Ends each maintenance, and cancels or completes each drain.
  // Before it exchanges a drained disk, it waits for location_delay, so that the controller knows where that disk is.
  Result<> finish_changes(Duration location_delay);
  // Whether a disk that seemed replaced was removed by force since finish_changes. It may only have been moved.
  bool has_forced_removal() const { return has_forced_removal_; }
  Result<nlohmann::json> call_until_answered(const std::string& method, const std::string& path,
                                             const nlohmann::json& body = {});

 private:
  Result<> add_disk();
  Result<> finish_drain(const std::string& disk_path);

  SimulatedCluster& cluster_;
  SeededRandom& random_;
  bool has_changes_ = false;
  bool has_forced_removal_ = false;
  std::map<size_t, size_t> added_disk_counts_;  // By node index.
};

}  // namespace strew
