// Plans the rebalance of a whole map: by machine sets if it has or should get them, and otherwise range by range.
#pragma once

#include <optional>

#include "placement/rebalance_planner.h"
#include "placement/set_rebalance_planner.h"

namespace strew {

class MapRebalancePlanner {
 public:
  struct Request {
    std::set<DiskId> unsettled_disks;
    std::vector<uint64_t> free_bytes;  // Parallel to the ring's disks.
    bool creates_sets = false;         // Requires that all machines are unsettled.
    uint64_t seed = 0;
  };

  // ring has the disks that may hold data, on at least 12 machines. ranges is the whole map. Both outlive the planner.
  MapRebalancePlanner(const Ring& ring, const std::vector<MeasuredRange>& ranges, Request request);
  MapRebalancePlanner(const MapRebalancePlanner&) = delete;
  MapRebalancePlanner& operator=(const MapRebalancePlanner&) = delete;

  // Takes about a millisecond. Returns false when the plan is complete.
  bool run_step() { return steps_.run_step(); }
  RebalancePlan take_plan();

 private:
  void add_range_planner_steps();

  const Ring& ring_;
  const std::vector<MeasuredRange>& ranges_;
  Request request_;
  std::optional<SetRebalancePlanner> set_planner_;
  std::optional<RebalancePlanner> range_planner_;
  StepSequence steps_;
};

}  // namespace strew
