#include "controller/repair/scrub_scheduler.h"

#include <algorithm>

#include "runtime/task_scope.h"

namespace strew {
namespace {

constexpr std::string_view kCursorKey = "placement/scrub";
constexpr Duration kFirstCursorStoreDelay = 5s;
constexpr Duration kCursorStoreInterval = 60s;
constexpr Duration kMinTickInterval = 100ms;
// The delay between two attempts doubles from 1 s to about an hour, because each reads the whole range.
constexpr uint32_t kMaxBackoffExponent = 12;
// Bounds the stored cursor to 64 KiB. The cursor waits at this many.
constexpr size_t kMaxPendingCount = 8192;

}  // namespace

Task<Result<>> ScrubScheduler::load() {
  CO_ASSIGN_OR_RETURN(const auto cursors, co_await context_.store.load<stored::ScrubCursor>(std::string(kCursorKey)));
  wait_start_time_ = context_.runtime.now();
  has_earlier_term_ = context_.placement.has_map();
  for (const stored::ScrubCursor& cursor : cursors) {
    wait_start_time_ -= 1s * cursor.waited_seconds();
    position_ = cursor.position();
    for (int index = 0; index + 1 < cursor.pending_intervals_size(); index += 2) {
      pending_[cursor.pending_intervals(index)] = {.last = cursor.pending_intervals(index + 1), .attempt_count = 1};
    }
  }
  co_return {};
}

Task<> ScrubScheduler::run() {
  const PlacementMap& map = context_.placement.get_map();
  TaskScope tasks(context_.runtime);
  // A new cluster needs no cursor before its first range is due.
  if (has_earlier_term_) tasks.spawn(store_cursor_periodically());
  while (true) {
    const Duration range_interval = std::max<Duration>(1ns, context_.settings.scrub_period / map.get_range_count());
    const Duration interval = std::max(range_interval, kMinTickInterval);
    co_await sleep_until(wait_start_time_ + interval);
    wait_start_time_ = context_.runtime.now();
    if (tasks.get_task_count() == 0) tasks.spawn(store_cursor_periodically());
    start_pending_scrubs();
    for (const Range& range : map.list_ranges(position_, interval / range_interval)) {
      if (!has_task_slot() || pending_.size() >= kMaxPendingCount) break;
      PendingScrub& pending = pending_.try_emplace(range.first, PendingScrub{.last = range.last}).first->second;
      pending.verified_disks = {};
      start_scrub(range.first, pending);
      position_ = range.last + 1;
      if (range.last == UINT32_MAX) context_.runtime.count_event("repair.scrub_pass_finished");
    }
  }
}

// A new leader repeats the ranges and the delay since the stored cursor. The interval doubles, so that a short term
// keeps at least a third of its progress.
Task<> ScrubScheduler::store_cursor_periodically() {
  const Duration max_interval = std::clamp(context_.settings.scrub_period / 8, kMinTickInterval, kCursorStoreInterval);
  for (Duration interval = kFirstCursorStoreDelay;; interval *= 2) {
    interval = std::min(interval, max_interval);
    co_await sleep_for(interval);
    store_cursor();
    start_pending_scrubs();  // The next range may not be due in this term.
  }
}

void ScrubScheduler::start_pending_scrubs() {
  for (auto& [first, pending] : pending_) {
    if (has_task_slot()) start_scrub(first, pending);
  }
}

bool ScrubScheduler::has_task_slot() const {
  return std::cmp_less(queue_.get_totals().scrub_count, context_.disk_table.get_machines().size());
}

// A scrub waits for the range's repair and for its silent disks. A blocked repair and a failing copy may never end, so
// they are not awaited.
void ScrubScheduler::start_scrub(RingPosition first, PendingScrub& pending) {
  if (pending.retry_time > context_.runtime.now()) return;
  const Range range = *context_.placement.get_map().find_range(first);
  if (range.last < pending.last) {  // The range was split.
    PendingScrub& rest = pending_[range.last + 1];
    rest.last = std::max(rest.last, std::exchange(pending.last, range.last));
  }
  const RepairItem* item = queue_.find_item(first);
  const bool awaits_item = item != nullptr && item->phase != RepairPhase::kBlocked &&
                           (item->phase != RepairPhase::kDelayed || item->is_degraded);
  if (awaits_item || assess_range(range, context_.disks).silent.any()) return;
  if (pending.attempt_count > 0) context_.runtime.count_event("repair.scrub_repeated");
  pending.retry_time = context_.runtime.now() + 1s * (1 << std::min(pending.attempt_count, kMaxBackoffExponent));
  queue_.add_scrub(range, choose_executor(range, pending));
  ++pending.attempt_count;
}

FragmentSet ScrubScheduler::find_unverified_members(const Layout& layout, const PendingScrub& pending) const {
  FragmentSet members;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    members[index] = pending.verified_disks[index] != layout[index] &&
                     context_.disks.get_disk(layout[index]).state != wire::DISK_FAILED;
  }
  return members;
}

// A node always reaches its own disk, so an unverified member runs the repetition. Every second one runs anywhere,
// because this controller may not reach that member. The choice is random, so that a new leader does not repeat it.
std::optional<size_t> ScrubScheduler::choose_executor(const Range& range, const PendingScrub& pending) {
  if (pending.attempt_count == 0) return std::nullopt;
  const FragmentSet unverified = find_unverified_members(range.layout, pending);
  std::vector<size_t> candidates;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (unverified[index] || unverified.none() || pending.attempt_count % 2 == 0) candidates.push_back(index);
  }
  return candidates[context_.runtime.generate_random() % candidates.size()];
}

void ScrubScheduler::record_result(const wire::ReconcileRequest& request, const wire::ReconcileResponse& response) {
  const auto pending = pending_.find(request.range().first());
  if (!request.scrub() || pending == pending_.end() || pending->second.last > request.range().last()) return;
  if (response.has_more_unrecoverable_chunks()) return;
  const FragmentSet complete(response.complete_mask());
  const FragmentSet verified(response.verified_mask());
  Layout layout{};
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const uint32_t disk = request.range().layout(static_cast<int>(index));
    layout[index] = DiskId{disk};
    if (verified[index] || (complete[index] && std::ranges::count(response.unreachable_disks(), disk) == 0))
      pending->second.verified_disks[index] = layout[index];
  }
  if (find_unverified_members(layout, pending->second).none()) pending_.erase(pending);
}

void ScrubScheduler::store_cursor() {
  stored::ScrubCursor cursor;
  cursor.set_position(position_);
  cursor.set_waited_seconds((context_.runtime.now() - wait_start_time_) / 1s);
  for (const auto& [first, pending] : pending_) {
    cursor.add_pending_intervals(first);
    cursor.add_pending_intervals(pending.last);
  }
  context_.store.stage_put(kCursorKey, cursor);
}

}  // namespace strew
