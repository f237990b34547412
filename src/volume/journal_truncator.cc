#include "volume/journal_truncator.h"

#include <algorithm>

#include "volume/flush.h"
#include "volume/index/checkpoint.h"

namespace strew {
namespace {

constexpr size_t kMaxConcurrentVolumes = 256;
constexpr size_t kMaxConcurrentIdleVolumes = 64;
// Carrying an extent forward takes about as much processor time as carrying this many bytes of blocks.
constexpr uint64_t kExtentCostBytes = 128;
constexpr Duration kMinInterval = 2ms;
// Each round visits every volume, which this keeps to a few percent of a core.
constexpr Duration kIntervalPerVolume = 4us;
constexpr Duration kMaxInterval = 100ms;
constexpr Duration kFailureDelay = 100ms;

// The memtable of a recovered volume is only in its former journal until its adoption appends it.
uint64_t get_appended_memtable_bytes(const Volume& volume) {
  if (volume.get_needed_sequence() == kNoSequence || volume.is_memtable_deferred()) return 0;
  return volume.get_state().get_memtable().size() * kBlockBytes;
}

}  // namespace

void JournalTruncator::notify_growth() {
  if (context_.journal.get_length_bytes() > context_.journal_budget.get_length_limit() / 2) has_work_.notify_all();
}

void JournalTruncator::update_budget() {
  // A volume cannot be flushed until a controller has recorded its adoption. The journal is truncated at half of its
  // limit, so the limit grows by twice those memtables, with their headers and padding.
  uint64_t adopted_bytes = 0;
  uint64_t root_bytes = 0;
  for (const auto& [id, volume] : volumes_) {
    root_bytes += estimate_retained_root_bytes(*volume);
    if (volume->get_phase() == Volume::Phase::kRecovered) adopted_bytes += get_appended_memtable_bytes(*volume);
  }
  // Only a controller can take roots out of the journal. Until then, they fill at most half of the length at which it
  // is truncated, so that carrying them writes no more than the clients do.
  const uint64_t min_root_length_bytes = 4 * root_bytes;
  context_.journal_budget.update_limits(
      {.disk_capacity_bytes = context_.journal.get_lanes().get_min_disk_capacity(),
       .free_fraction = context_.services.chunks.get_free_fraction(),
       .journals_per_disk = context_.services.view.get_journals_per_disk(),
       .min_length_bytes = context_.settings.journal.max_batch_bytes +
                           std::max<uint64_t>(volumes_.size() * kBlockBytes, min_root_length_bytes),
       .max_length_bytes = std::max(context_.journal.get_length_limit(), min_root_length_bytes) + adopted_bytes / 2 * 5,
       .truncation = context_.journal.get_lanes().get_truncation(),
       // More would wait in the journal, whose order is not fair among volumes.
       .max_window_bytes =
           context_.settings.journal.max_batches_in_flight * context_.settings.journal.max_batch_bytes});
}

uint64_t JournalTruncator::truncate() {
  uint64_t watermark = context_.journal.get_first_unacknowledged();
  uint64_t memtable_bytes = 0;
  for (const auto& [id, volume] : volumes_) {
    watermark = std::min(watermark, volume->get_needed_sequence());
    memtable_bytes += get_appended_memtable_bytes(*volume);
  }
  if (watermark > context_.journal.get_lanes().get_truncation()) {
    context_.journal.truncate(watermark);
    // Thousands of writes may be waiting, and each would only find the journal still full.
    if (context_.journal.get_length_bytes() < context_.journal_budget.get_admission_limit())
      context_.journal_truncated.notify_all();
  }
  return memtable_bytes;
}

JournalTruncator::Target JournalTruncator::choose_target(uint64_t memtable_bytes) const {
  const Journal& journal = context_.journal;
  const uint64_t limit = context_.journal_budget.get_length_limit();
  const uint64_t length_bytes = journal.get_length_bytes();
  // A flush or a carry-forward takes space before the truncation frees any. So a journal above its limit shrinks in
  // steps, which fit in the free space even if all journals take one at the same time.
  const uint64_t max_target = journal.find_truncation_for_length(length_bytes - std::min(length_bytes, limit / 2));
  const uint64_t redundancy_target = journal.get_redundancy_target();
  const uint64_t length_target = journal.find_truncation_for_length(limit / 2);
  if (redundancy_target > length_target) return {std::min(redundancy_target, max_target), true};
  // Carrying forward shortens the journal only by what the memtables, with their headers and padding, do not need.
  return {std::min(length_target, max_target), length_bytes > std::max(limit, memtable_bytes / 4 * 5 + limit / 2)};
}

// The more has been carried in the current length of the journal, the smaller a further carry-forward must be.
bool JournalTruncator::reserve_carry(uint64_t size_bytes, uint64_t target_sequence) {
  for (; !carries_.empty() && carries_.front().first < target_sequence; carries_.pop_front()) {
    carried_bytes_ -= carries_.front().second;
  }
  const uint64_t budget_bytes = context_.journal_budget.get_length_limit() / 8;
  const uint64_t remaining_bytes = budget_bytes - std::min(budget_bytes, carried_bytes_);
  if (size_bytes > remaining_bytes ||
      size_bytes * budget_bytes > context_.settings.max_carried_bytes * remaining_bytes) {
    return false;
  }
  carries_.emplace_back(context_.journal.get_first_unacknowledged(), size_bytes);
  carried_bytes_ += size_bytes;
  return true;
}

// When the journal grows in spite of truncation, throughput matters more than short pauses.
Semaphore::Awaiter JournalTruncator::reserve_carry_slots(uint64_t cost_bytes) {
  const bool is_behind = context_.journal.get_length_bytes() > context_.journal_budget.get_length_limit() / 8 * 5;
  return carry_slots_.acquire(is_behind ? cost_bytes / 8 : cost_bytes);
}

Task<> JournalTruncator::advance_volume(std::shared_ptr<Volume> volume, Target target) {
  busy_volumes_.insert(volume->get_id());
  const VolumeState& state = volume->get_state();
  // A volume that is being adopted or handed off writes no chunks here.
  const auto can_write_chunks = [&] { return volume->get_phase() == Volume::Phase::kServing; };
  const bool is_idle = volume->is_write_idle(context_.services.runtime.now());
  bool has_failed = false;
  volume->get_bookkeeping().update_memtable_sequence();
  if (state.get_memtable_sequence() < target.sequence && !volume->is_memtable_deferred()) {
    const bool should_flush =
        can_write_chunks() && (is_idle || !reserve_carry(state.get_memtable().size() * kBlockBytes, target.sequence));
    if (should_flush) has_failed = !co_await flush_memtable(*volume, target.sequence);
    if (!should_flush || (has_failed && target.must_advance)) {
      const Semaphore::Permit permit = co_await reserve_carry_slots(state.get_memtable().size() * kBlockBytes);
      // A small memtable moves as a whole, so that the volume is due only once per length of the journal.
      const uint64_t end_sequence = should_flush ? target.sequence : context_.journal.get_first_unacknowledged();
      (void)co_await carry_memtable_forward(*volume, end_sequence);
    }
  }
  if (state.get_index_sequence() < target.sequence) {
    // A checkpoint also makes the root self-contained, so that it can leave the journal.
    const uint64_t change_bytes = estimate_carried_change_bytes(*volume);
    const uint64_t carried_bytes = change_bytes == 0 ? 0 : change_bytes + estimate_carried_root_bytes(*volume);
    const uint64_t cost_bytes = state.get_index_changes().extent_count * kExtentCostBytes;
    const bool should_write = can_write_chunks() && (cost_bytes > (is_idle ? 0 : kMaxCarryCostBytes) ||
                                                     !reserve_carry(carried_bytes, target.sequence));
    const bool has_write_failed = should_write && !co_await write_checkpoint(*volume);
    if (!should_write || (has_write_failed && target.must_advance)) {
      const Semaphore::Permit permit = co_await reserve_carry_slots(cost_bytes);
      (void)co_await carry_index_within_window(*volume);
    }
    has_failed = has_failed || has_write_failed;
  }
  has_work_.notify_all();
  if (has_failed) co_await sleep_for(kFailureDelay);
  busy_volumes_.erase(volume->get_id());
}

Task<> JournalTruncator::run() {
  TaskScope jobs(context_.services.runtime);
  while (true) {
    update_budget();
    const Target target = choose_target(truncate());
    std::vector<std::shared_ptr<Volume>> due;
    std::vector<std::shared_ptr<Volume>> idle;
    const TimePoint now = context_.services.runtime.now();
    for (const auto& [id, volume] : volumes_) {
      // The adoption itself carries a recovered volume forward.
      if (volume->is_appending_recovered_content() || busy_volumes_.contains(id)) continue;
      if (volume->get_needed_sequence() < target.sequence) {
        due.push_back(volume);
      } else if (idle.size() < kMaxConcurrentIdleVolumes && !volume->get_state().get_memtable().empty() &&
                 volume->is_write_idle(now) && volume->get_phase() == Volume::Phase::kServing) {
        idle.push_back(volume);
      }
    }
    std::ranges::stable_sort(due, {}, &Volume::get_needed_sequence);
    for (const std::shared_ptr<Volume>& volume : due) {
      if (jobs.get_task_count() >= kMaxConcurrentVolumes || context_.journal.is_stalled()) break;
      jobs.spawn(advance_volume(volume, target));
    }
    for (const std::shared_ptr<Volume>& volume : idle) {
      if (jobs.get_task_count() >= kMaxConcurrentIdleVolumes || context_.journal.is_stalled() ||
          !context_.services.chunks.check_writable(wire::TRAFFIC_CLIENT)) {
        break;
      }
      context_.services.runtime.count_event("flush.idle_volume_flushed");
      jobs.spawn(advance_volume(volume, {context_.journal.get_first_unacknowledged()}));
    }
    due.clear();
    idle.clear();
    const bool was_busy = jobs.get_task_count() > 0;
    co_await sleep_for(std::max<Duration>(kMinInterval, kIntervalPerVolume * volumes_.size()));
    if (!was_busy || jobs.get_task_count() > 0) co_await has_work_.wait(context_.services.runtime.now() + kMaxInterval);
  }
}

}  // namespace strew
