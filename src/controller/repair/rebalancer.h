// Fills new disks and applies changed weights and rack labels, by giving the repair queue copies to make.
//
// Invariants:
// - Only a change of membership, a range over the rack limit or an operator starts it. A disk is marked as unsettled
//   durably, until a plan that covers it has been executed in full. Plans are in memory only, and are made again from
//   what the disks hold.
// - A move is queued only while every range has full redundancy. The exception is one partial round after each change,
//   if one disk is full and another is silent. It moves only ranges whose disks are all reachable, and settles no disk.
#pragma once

#include <deque>
#include <functional>

#include "controller/repair/placement_service.h"
#include "controller/repair/repair_disk_markers.h"
#include "controller/repair/repair_planning.h"
#include "controller/repair/repair_scanner.h"
#include "placement/map_rebalance_planner.h"

namespace strew {

class Rebalancer {
 public:
  Rebalancer(const PlacementContext& context, RepairQueue& queue, RepairPlanning& planning,
             const RepairScanner& scanner, std::function<PlacementSummary()> get_summary);

  Task<Result<>> load();
  Task<> run();

  void observe_disk(const DiskEntry* previous, const DiskEntry& current);
  void mark_all_disks();
  // Also gives machine sets to a map that has none, which moves most of the data.
  void request_machine_sets();

  // "idle", "waiting" or "moving".
  std::string_view get_state_name() const;
  uint64_t get_remaining_bytes() const { return remaining_bytes_; }

 private:
  void mark_disk(DiskId disk);
  void note_change();
  void mark_unused_disks();
  void enforce_rack_limit();
  bool is_fully_redundant() const { return get_summary_().is_fully_redundant; }
  bool is_partial_round_due() const;
  Ring make_ring() const;
  // Each returns false if it was interrupted, and has to be repeated.
  Task<bool> run_round();
  Task<bool> measure_map(std::vector<MeasuredRange>& measured_ranges);
  Task<bool> execute_plan(const std::vector<MeasuredRange>& ranges, const RebalancePlan& plan);
  MapRebalancePlanner::Request make_request(const Ring& ring) const;
  // Removes the moves that the queue has finished or dropped. Returns whether all of those took effect.
  bool collect_moves(const std::vector<MeasuredRange>& ranges, std::deque<RebalancePlan::Move>& moves);

  const PlacementContext& context_;
  RepairQueue& queue_;
  RepairPlanning& planning_;
  const RepairScanner& scanner_;
  std::function<PlacementSummary()> get_summary_;
  DiskMarkers unsettled_disks_;
  DiskMarkers set_request_;  // Has DiskId{} from request_machine_sets() until the rebalance has ended.
  // Of the last plan since a change. Rounds repeat while their moves free the space for further ones.
  size_t postponed_range_count_ = SIZE_MAX;
  TimePoint changed_at_;
  TimePoint rack_retry_time_ = TimePoint::min();
  bool may_have_unused_disk_ = true;
  bool is_plan_outdated_ = false;
  bool is_round_partial_ = false;
  bool has_finished_partial_round_ = false;
  bool is_moving_ = false;
  uint64_t remaining_bytes_ = 0;
};

}  // namespace strew
