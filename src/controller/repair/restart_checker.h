// Finds the fragments that a disk has lost while it was closed, as in a rollback too short for its generation to show.
// The members of each of its ranges return a digest of their chunk IDs, and only ranges that differ are reconciled.
//
// Invariants:
// - A restarted disk is marked durably before its registration commits, and stays marked until both passes are done.
// - The first pass decides whether the disk is whole. A write that ends after it requests its own check
//   (protocol/restart_check.h). The second pass covers writers whose clocks have stood still.
#pragma once

#include <map>
#include <set>
#include <span>

#include "controller/repair/repair_disk_markers.h"
#include "controller/repair/repair_queue.h"

namespace strew {

class RestartChecker {
 public:
  RestartChecker(const PlacementContext& context, RepairQueue& queue, DamageLog& damage_log);

  Task<Result<>> load();
  Task<> run();
  void add_restarted_disk(DiskId disk);
  // The machines with a reachable disk that awaits its first pass.
  size_t count_unchecked_machines() const;

 private:
  struct PendingCheck {
    TimePoint due_time{};
    bool is_first_pass = true;
    uint32_t attempt_count = 0;
    bool is_running = false;     // Cleared by another restart, which voids the running pass.
    bool is_incomplete = false;  // Too few members of some range have answered in the running pass.
  };
  // By fragment index. Null for a member that has not answered.
  using MemberUsages = std::array<const IntervalUsage*, kFragmentCount>;

  bool start_due_checks();
  Task<> check_ranges(std::span<const Range> ranges);
  RangeDamage compare_members(const Range& range, const MemberUsages& usages);
  void finish_checks();
  PendingCheck* find_running_check(DiskId disk);

  const PlacementContext& context_;
  RepairQueue& queue_;
  DamageLog& damage_log_;
  DiskMarkers markers_;
  std::map<DiskId, PendingCheck> checks_;
  Event disk_added_;
};

}  // namespace strew
