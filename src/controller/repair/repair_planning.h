// Measures the ranges that the repair queue must move, and gives it a plan for them.
#pragma once

#include <vector>

#include "controller/repair/repair_queue.h"
#include "controller/repair/repair_space.h"

namespace strew {

class RepairPlanning {
 public:
  RepairPlanning(const PlacementContext& context, RepairQueue& queue) : context_(context), queue_(queue) {}

  // Rebuilds the ring if the set of disks has changed. Not called while plan_batch() runs.
  void update_ring();
  // Plans the most urgent items that need it.
  Task<> plan_batch();
  // Has the next batch plan the fragments that found no target.
  Task<> retry_placements();
  // Calls RepairQueue::reassess_targets for every item.
  Task<> reassess_targets();
  // Returns the usage of each range according to one of its disks, or nothing where none answered.
  Task<std::vector<std::optional<IntervalUsage>>> measure_ranges(const std::vector<Range>& ranges,
                                                                 bool includes_chunks);

 private:
  Task<> measure_items(const std::vector<RingPosition>& positions);
  Task<> add_chunk_lists(std::vector<MoveRequest>& requests, uint64_t max_piece_bytes);
  std::optional<MoveRequest> make_request(RingPosition first) const;
  uint64_t get_min_piece_bytes(const std::vector<MoveRequest>& requests) const;
  std::vector<TargetState> get_target_states(const std::vector<MoveRequest>& requests, const RebuildHeadroom& headroom,
                                             bool accepts_slow_targets) const;

  const PlacementContext& context_;
  RepairQueue& queue_;
  Ring ring_;
};

}  // namespace strew
