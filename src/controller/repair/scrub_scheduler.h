// Passes over all ranges once per scrub_period, and has the repair queue scrub each.
//
// Invariant: a range that the cursor has passed stays pending, also in the stored cursor, until its fragments are
// verified on every disk that has not failed. That may take several tasks, since no node may reach all of those disks.
#pragma once

#include <map>

#include "controller/repair/repair_queue.h"

namespace strew {

class ScrubScheduler {
 public:
  ScrubScheduler(const PlacementContext& context, RepairQueue& queue) : context_(context), queue_(queue) {}

  Task<Result<>> load();
  Task<> run();
  void record_result(const wire::ReconcileRequest& request, const wire::ReconcileResponse& response);
  RingPosition get_position() const { return position_; }

 private:
  struct PendingScrub {
    RingPosition last = 0;
    TimePoint retry_time{};
    uint32_t attempt_count = 0;
    Layout verified_disks{};  // In this term and this pass.
  };

  bool has_task_slot() const;
  void start_pending_scrubs();
  void start_scrub(RingPosition first, PendingScrub& pending);
  FragmentSet find_unverified_members(const Layout& layout, const PendingScrub& pending) const;
  std::optional<size_t> choose_executor(const Range& range, const PendingScrub& pending);
  Task<> store_cursor_periodically();
  void store_cursor();

  const PlacementContext& context_;
  RepairQueue& queue_;
  bool has_earlier_term_ = false;
  RingPosition position_ = 0;
  TimePoint wait_start_time_;  // Of the delay before the next range, including its part in earlier terms.
  std::map<RingPosition, PendingScrub> pending_;
};

}  // namespace strew
