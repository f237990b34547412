#include "journal/journal.h"

#include <algorithm>

#include "base/scope_exit.h"
#include "protocol/journal_quorums.h"
#include "protocol/node_methods.h"

namespace strew {
namespace {

constexpr Duration kImprovementScanInterval = 1s;
constexpr uint64_t kRecordOverheadBytes = 24 * kDataFragmentCount;  // Its header is repeated in each slice.
constexpr uint64_t kMaxOutstandingBytesPerMember = 8 * kMiB;
// The appends of a larger batch confirm no read, which would wait for their transfer.
constexpr uint64_t kMaxConfirmingBatchBytes = 256 * kKiB;
constexpr Duration kAppendTimeout = 2s;
constexpr Duration kMinResendDelay = 30ms;
constexpr Duration kMaxResendDelay = 500ms;
constexpr Duration kStragglerThreshold = 250ms;
// After this time without a quorum of replies, the disks may have a batch although the replies are lost.
constexpr Duration kStalledBatchThreshold = 1s;
constexpr Duration kMinCompletionDelay = 500us;
// From this many queued batches on, the next batch is expected to be a marker at no cost.
constexpr size_t kDenseQueuedBatchCount = 2;
constexpr Duration kStallThreshold = 1s;
constexpr Duration kIdleCheckInterval = 100ms;
// This many unused commit intervals are saved, so that a lightly loaded journal defers nothing.
constexpr int kBurstBatchCount = 4;
// While the mean quorum takes fewer commit intervals, a deferrable batch waits only briefly for those in flight.
constexpr int kMaxPipelinedIntervalCount = 4;

}  // namespace

Journal::Journal(ClusterServices services, const wire::JournalRecord& record, JournalSettings settings)
    : services_(services),
      settings_(settings),
      id_(JournalId{record.id()}),
      lanes_(services, record, [this] { read_barrier_.wake_readers(); }),
      read_barrier_(services.runtime, lanes_, get_confirmation_quorum(record)),
      prober_(services, lanes_, read_barrier_),
      confirmation_sender_(services, lanes_, read_barrier_, prober_, [this] { return predict_confirming_append(); }),
      replacer_(services, lanes_, record.revision()),
      tasks_(services.runtime) {
  lanes_.set_truncation(kFirstSequence);
  // A slice is an eighth of its batch, so this takes at most 1/64 of each disk.
  length_limit_ = std::min(settings.max_length_bytes, lanes_.get_min_disk_capacity() / 8);
}

Task<> Journal::run(Observer observer) {
  observer_ = std::move(observer);
  const ScopeExit stop([&] {
    lanes_.fence();
    tasks_.cancel_all();
    for (const std::shared_ptr<Batch>& batch : batches_) batch->acknowledged.notify_all();
  });
  tasks_.spawn(prober_.run());
  tasks_.spawn(confirmation_sender_.run());
  tasks_.spawn(replacer_.run());
  tasks_.spawn(seal_batches());
  tasks_.spawn(store_commit_watermark());
  co_await lanes_.get_fenced_event().wait();
}

void Journal::open_batch() {
  batches_.push_back(std::make_shared<Batch>());
  batches_.back()->sequence = get_last_sequence();
}

uint64_t Journal::append(Record record) {
  const uint64_t size_bytes = get_coded_bytes(record) + kRecordOverheadBytes;
  const TimePoint previous_seal_time = get_seal_time();
  if (batches_.size() == count_sealed_batches() ||
      batches_.back()->size_bytes + size_bytes > settings_.max_batch_bytes) {
    open_batch();
  }
  Batch& batch = *batches_.back();
  batch.is_deferrable &= record.is_deferrable;
  if (record.type == RecordType::kData) batch.data_bytes += record.payload.size();
  batch.records.push_back(std::move(record));
  batch.size_bytes += size_bytes;
  end_offset_ += size_bytes;
  if (batch.records.size() == 1) {
    queued_batch_count_ = get_seal_time() > services_.runtime.now() ? queued_batch_count_ + 1 : 0;
  }
  if (get_seal_time() < previous_seal_time) seal_time_changed_.notify_all();
  return batch.sequence;
}

Task<Result<>> Journal::wait_until_acknowledged(uint64_t sequence, TimePoint deadline) {
  while (sequence >= get_first_unacknowledged()) {
    if (lanes_.get_fenced_event().is_set()) {
      co_return make_error(ErrorCode::kSessionEnded, "journal {} was taken over", id_);
    }
    if (!co_await batches_[sequence - get_first_unacknowledged()]->acknowledged.wait(deadline)) {
      co_return make_error(ErrorCode::kTooFewHomes, "the write reached fewer than {} of {} machines", kWriteQuorum,
                           kFragmentCount);
    }
  }
  co_return {};
}

bool Journal::is_stalled() const {
  return count_sealed_batches() > 0 &&
         services_.runtime.now() - std::max(batches_.front()->seal_time, last_quorum_time_) > kStallThreshold;
}

TimePoint Journal::get_seal_time() const {
  const size_t in_flight_count = commit_.count_batches_in_flight();
  if (count_sealed_batches() == batches_.size() || in_flight_count >= settings_.max_batches_in_flight)
    return kNoDeadline;
  const Batch& batch = *batches_.back();
  if (count_sealed_batches() + 1 < batches_.size() || batch.size_bytes >= settings_.min_pipelined_batch_bytes) {
    return TimePoint::min();
  }
  const bool follows_records = in_flight_count > 0 && last_batch_has_records_;
  if (!batch.is_deferrable || commit_.is_marker_urgent()) return follows_records ? kNoDeadline : TimePoint::min();
  const Duration interval = settings_.get_commit_interval();
  // Overloaded nodes get no additional batches.
  if (mean_quorum_latency_ >= kMaxPipelinedIntervalCount * interval) {
    return follows_records ? kNoDeadline : deferred_seal_time_;
  }
  // An early marker leaves the last of max_batches_in_flight to new records.
  if (commit_.is_marker_due() && count_sealed_batches() > 0 && in_flight_count + 1 < settings_.max_batches_in_flight) {
    return std::min(deferred_seal_time_, batches_.front()->seal_time + interval);
  }
  if (!follows_records) return deferred_seal_time_;
  // After a fast quorum this batch is the marker. Waiting for a slow one would give a write three quorums in turn.
  return std::max(deferred_seal_time_, batches_[count_sealed_batches() - 1]->seal_time + interval / 2);
}

TimePoint Journal::predict_confirming_append() const {
  const size_t sealed_count = count_sealed_batches();
  if (sealed_count == batches_.size() || batches_[sealed_count]->size_bytes > kMaxConfirmingBatchBytes)
    return kNoDeadline;
  if (const TimePoint seal_time = get_seal_time(); seal_time != kNoDeadline) return seal_time;
  const TimePoint quorum_time = batches_[sealed_count - 1]->seal_time + mean_quorum_latency_;
  // A batch that is long overdue may be stalled.
  if (services_.runtime.now() > quorum_time + mean_quorum_latency_) return kNoDeadline;
  return batches_.back()->is_deferrable ? std::max(quorum_time, deferred_seal_time_) : quorum_time;
}

Task<> Journal::seal_batches() {
  while (true) {
    while (services_.runtime.now() < get_seal_time()) co_await seal_time_changed_.wait(get_seal_time());
    co_await defer_until_idle();
    const std::shared_ptr<Batch> batch = batches_[count_sealed_batches()];
    seal_batch(*batch);
    tasks_.spawn(replicate_batch(batch));
  }
}

// Only a later batch proves that a batch was acknowledged. Without that proof a takeover can report a batch that has
// fallen below 8 slices only as a possible loss.
Task<> Journal::store_commit_watermark() {
  while (true) {
    const uint64_t observed_sequence = get_first_unacknowledged();
    co_await sleep_for(kIdleCheckInterval);
    if (get_first_unacknowledged() != observed_sequence || !batches_.empty() || uncommitted_sequence_ == 0) continue;
    open_batch();
    seal_time_changed_.notify_all();
  }
}

CommitRule Journal::choose_commit_rule(const Batch& batch) const {
  if (batch.data_bytes <= settings_.max_inline_data_bytes) return CommitRule::kQuorum;
  const bool saves_marker = batch.data_bytes <= settings_.max_low_rate_data_bytes &&
                            queued_batch_count_ < kDenseQueuedBatchCount && is_completion_timely_ &&
                            lanes_.count_healthy(*lanes_.get_active()) == kFragmentCount;
  return saves_marker ? CommitRule::kAllSlicesOrMarker : CommitRule::kMarker;
}

void Journal::seal_batch(Batch& batch) {
  last_batch_has_records_ = !batch.records.empty();
  if (last_batch_has_records_) uncommitted_sequence_ = batch.sequence;
  if (uncommitted_sequence_ < get_first_unacknowledged()) uncommitted_sequence_ = 0;
  batch.rule = choose_commit_rule(batch);
  const CommitState::SealedBatch sealed = commit_.seal_batch(batch.rule, batch.is_deferrable);
  STREW_CHECK(sealed.sequence == batch.sequence && lanes_.get_truncation() <= sealed.commit);
  const BatchHeader header{.journal = id_,
                           .sequence = sealed.sequence,
                           .commit = sealed.commit,
                           .truncation = lanes_.get_truncation(),
                           .quorum_end = sealed.quorum_end,
                           .has_inline_data = batch.rule == CommitRule::kQuorum && batch.data_bytes > 0,
                           .is_low_rate = batch.rule == CommitRule::kAllSlicesOrMarker};
  const Result<const DataKey*> key = services_.view.get_data_keys().get_current_key();
  STREW_CHECK(key.has_value());  // A journal opens only with a loaded view.
  batch.slices = encode_batch(header, batch.records, **key);
  batch.seal_time = services_.runtime.now();
  if (last_batch_has_records_) {
    const Duration interval = settings_.get_commit_interval();
    deferred_seal_time_ =
        std::clamp(deferred_seal_time_, batch.seal_time - kBurstBatchCount * interval, batch.seal_time) + interval;
  }
  const uint64_t slice_data_bytes = batch.data_bytes / (header.has_inline_data ? 1 : header.get_data_count());
  const uint64_t padded_bytes = round_up(batch.size_bytes - batch.data_bytes + kDataFragmentCount * slice_data_bytes,
                                         kDataFragmentCount * kBlockBytes);
  end_offset_ += padded_bytes - batch.size_bytes;
  offsets_.push_back(offsets_.back() + padded_bytes);
  services_.runtime.count_event("journal.batch_sealed");
  if (header.is_low_rate) services_.runtime.count_event("journal.low_rate_batch_sealed");
}

Task<> Journal::replicate_batch(std::shared_ptr<Batch> batch) {
  Duration delay = std::clamp(8 * mean_quorum_latency_, kMinResendDelay, kMaxResendDelay);
  // Under a backlog every batch is late, and a second copy would only lengthen the queues.
  delay = std::max(delay, std::min(4 * backlog_latency_, kAppendTimeout));
  while (!batch->quorum_time) {
    if (!lanes_.get_active()->has_write_quorum()) {
      services_.runtime.count_event("journal.batch_withheld");
      co_await sleep_for(kMinResendDelay);
      lanes_.select_active();
      continue;
    }
    const size_t attempt_index = send_missing_slices(batch);
    const std::shared_ptr<Lane> lane = batch->attempts[attempt_index].lane;
    const TimePoint deadline = services_.runtime.now() + delay;
    const auto should_move = [&] {
      const Attempt& attempt = batch->attempts[attempt_index];
      return (attempt.durable.get_indexes() | attempt.outstanding).count() < kWriteQuorum &&
             lanes_.get_active() != lane;
    };
    while (!batch->quorum_time && !should_move() && co_await batch->attempt_ended.wait(deadline)) {
    }
    if (batch->quorum_time) break;
    // When no member has answered, the delay is more likely in this process than in the lane.
    const Attempt& attempt = batch->attempts[attempt_index];
    for (size_t index = 0; index < kFragmentCount && attempt.durable.get_indexes().any(); ++index) {
      if (attempt.outstanding[index]) lanes_.report_failure(*lane, index, ErrorCode::kTimeout);
    }
    delay = std::min(2 * delay, kMaxResendDelay);
    services_.runtime.count_event("journal.batch_resent");
  }
  if (batch->rule == CommitRule::kAllSlicesOrMarker) co_await wait_for_last_slices(std::move(batch));
}

Task<> Journal::wait_for_last_slices(std::shared_ptr<Batch> batch) {
  while (!batch->is_complete && co_await batch->attempt_ended.wait(batch->completion_deadline)) {
  }
  if (batch->is_complete) co_return;
  services_.runtime.count_event("journal.low_rate_batch_late");
  is_completion_timely_ = false;
  commit_.request_marker(batch->sequence);
  apply_commit_state();
}

// Sends on the active lane, and returns the index of the batch's attempt on it.
size_t Journal::send_missing_slices(const std::shared_ptr<Batch>& batch) {
  const std::shared_ptr<Lane> lane = lanes_.get_active();
  const size_t attempt_index = std::ranges::find(batch->attempts, lane, &Attempt::lane) - batch->attempts.begin();
  if (attempt_index == batch->attempts.size()) {
    batch->attempts.push_back({.lane = lane});
    if (batch->size_bytes <= kMaxConfirmingBatchBytes) {
      batch->attempts.back().round = read_barrier_.start_round();
      batch->attempts.back().probe = prober_.take_due_probe();
    }
  }
  lane->end_sequence = std::max(lane->end_sequence, batch->sequence + 1);
  const Attempt& attempt = batch->attempts[attempt_index];
  const FragmentSet missing = ~(attempt.durable.get_indexes() | attempt.outstanding);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (missing[index]) tasks_.spawn(send_slice(batch, attempt_index, index));
  }
  return attempt_index;
}

Task<> Journal::send_slice(std::shared_ptr<Batch> batch, size_t attempt_index, size_t index) {
  Lane& lane = *batch->attempts[attempt_index].lane;
  Lane::Member& member = lane.members[index];
  const wire::DiskInfo* disk = member.find_disk(services_.view);
  if (disk == nullptr || member.outstanding_bytes > kMaxOutstandingBytesPerMember) {
    lanes_.report_failure(lane, index, ErrorCode::kBusy);
    co_return;
  }
  wire::AppendSliceRequest request;
  *request.mutable_target() = member.target;
  request.set_sequence(batch->sequence);
  request.set_slice_index(index);
  lanes_.copy_truncation_to(request);
  if (const auto& probe = batch->attempts[attempt_index].probe)
    *request.mutable_renewal() = prober_.make_renewal(*probe, index);
  // The whole batch stays in memory while any slice is outstanding.
  member.outstanding_bytes += batch->size_bytes;
  batch->attempts[attempt_index].outstanding.set(index);
  const auto reply = co_await services_.rpc.call(
      kAppendSlice, disk->address(), request,
      {.timeout = kAppendTimeout, .payload = batch->slices[index], .restarts_timeout_on_progress = true});
  member.outstanding_bytes -= batch->size_bytes;
  Attempt& attempt = batch->attempts[attempt_index];
  attempt.outstanding.reset(index);
  if (reply) {
    if (attempt.probe != nullptr && reply->body.has_renewal()) {
      prober_.record_acceptance(*attempt.probe, index, request.renewal(), reply->body.renewal());
    }
    record_durable_slice(*batch, attempt, index, reply->body.machine());
  } else {
    lanes_.report_failure(lane, index, reply.error().code);
    batch->attempt_ended.notify_all();
    // A slice that is damaged in this process's memory can never be stored, and would block all later batches.
    if (has_error(reply, ErrorCode::kCorrupt) &&
        !has_valid_slice_checksum(index, flatten(batch->slices[index]).span())) {
      services_.runtime.get_logger().error("journal_slice_damaged_in_memory cause={:?}", reply.error().message);
      lanes_.fence();
    }
  }
}

void Journal::record_durable_slice(Batch& batch, Attempt& attempt, size_t index, uint32_t machine) {
  attempt.durable.add_slice(index, machine);
  if (attempt.round) read_barrier_.record_acceptances(*attempt.round, attempt.durable.get_indexes().count());
  commit_.record_durable_slices(batch.sequence, attempt.durable);
  if (attempt.durable.is_complete()) {
    batch.is_complete = true;
    incomplete_batches_.erase(batch.sequence);
  } else if (const auto entry = incomplete_batches_.find(batch.sequence); entry != incomplete_batches_.end()) {
    if (entry->second.lane == attempt.lane) entry->second.durable = attempt.durable.get_indexes();
  }
  if (!attempt.durable.has_quorum()) return;
  const TimePoint now = services_.runtime.now();
  if (batch.quorum_time) {
    if (now - *batch.quorum_time > kStragglerThreshold)
      lanes_.report_failure(*attempt.lane, index, ErrorCode::kTimeout);
    if (!attempt.durable.is_complete()) return;
    is_completion_timely_ = now <= batch.completion_deadline;
    if (batch.rule != CommitRule::kAllSlicesOrMarker) return;
  } else {
    batch.quorum_time = last_quorum_time_ = now;
    sample_quorum_latency(batch.seal_time, now);
    // A marker takes about as long as a quorum.
    batch.completion_deadline =
        now + std::max(kMinCompletionDelay, std::min(now - batch.seal_time, mean_quorum_latency_));
  }
  batch.attempt_ended.notify_all();
  apply_commit_state();
}

void Journal::apply_commit_state() {
  // The next batch to be sealed is the marker. It is an empty one if no record arrives before it is due.
  if (commit_.is_marker_due() && count_sealed_batches() == batches_.size()) open_batch();
  seal_time_changed_.notify_all();
  acknowledge_batches();
}

void Journal::sample_quorum_latency(TimePoint seal_time, TimePoint quorum_time) {
  const Duration latency = quorum_time - seal_time;
  // One stall delays all batches in flight, so only batches that followed each other show a backlog.
  if (seal_time >= sample_end_time_) {
    backlog_latency_ = std::min(std::exchange(sampled_latency_, latency), latency);
    sample_end_time_ = quorum_time;
  }
  mean_quorum_latency_ += (std::min(latency, kMaxResendDelay) - mean_quorum_latency_) / 16;
}

Journal::IncompleteBatch Journal::describe_incomplete_batch(const Batch& batch) const {
  const auto best = std::ranges::max_element(batch.attempts, {},
                                             [](const Attempt& attempt) { return attempt.durable.count_machines(); });
  STREW_CHECK(batch.quorum_time.has_value());
  const TimePoint min_time =
      incomplete_batches_.empty() ? TimePoint::min() : incomplete_batches_.rbegin()->second.quorum_time;
  return {std::max(*batch.quorum_time, min_time), best->lane, best->durable.get_indexes()};
}

// A takeover keeps such a batch, and on a slow link its acknowledgement can take seconds.
size_t Journal::count_missing_unacknowledged_slices() const {
  size_t max_count = 0;
  const TimePoint max_time = services_.runtime.now() - kStragglerThreshold;
  for (const std::shared_ptr<Batch>& batch : batches_) {
    if (batch->is_complete || !batch->quorum_time || *batch->quorum_time >= max_time) continue;
    max_count = std::max(max_count, count_missing_slices(describe_incomplete_batch(*batch)));
  }
  return max_count;
}

void Journal::acknowledge_batches() {
  while (commit_.acknowledge_next_batch()) {
    const std::shared_ptr<Batch> batch = std::move(batches_.front());
    batches_.pop_front();
    STREW_CHECK(batch->sequence + 1 == get_first_unacknowledged());
    if (!batch->is_complete) {
      incomplete_batches_[batch->sequence] = describe_incomplete_batch(*batch);
    }
    for (const Record& record : std::exchange(batch->records, {})) observer_(record, batch->sequence);
    batch->acknowledged.notify_all();
  }
}

uint64_t Journal::find_truncation_for_length(uint64_t length_bytes) const {
  const uint64_t min_offset = end_offset_ - std::min(end_offset_, length_bytes);
  const uint64_t count = std::ranges::lower_bound(offsets_, min_offset) - offsets_.begin();
  return std::min(lanes_.get_truncation() + count, get_first_unacknowledged());
}

uint64_t Journal::get_redundancy_target() const {
  uint64_t target = lanes_.get_evacuation_target();
  const bool has_healthy_lane = lanes_.count_healthy(*lanes_.get_active()) == kFragmentCount;
  if (has_healthy_lane && lanes_.get_reopened_end_sequence() > lanes_.get_truncation()) {
    target = std::max(target, lanes_.get_reopened_end_sequence());
  }
  if (has_healthy_lane && !incomplete_batches_.empty()) {
    const TimePoint now = services_.runtime.now();
    if (target > 0 || now - incomplete_batches_.begin()->second.quorum_time > settings_.incomplete_batch_timeout) {
      target = std::max(target, incomplete_batches_.rbegin()->first + 1);
    }
  }
  if (!has_healthy_lane) target = std::max(target, find_improvable_end_sequence());
  return std::min(target, get_first_unacknowledged());
}

uint64_t Journal::find_improvable_end_sequence() const {
  const TimePoint now = services_.runtime.now();
  if (now >= next_improvement_scan_time_) {
    next_improvement_scan_time_ = now + kImprovementScanInterval;
    improvable_end_sequence_ = 0;
    const size_t healthy_count = lanes_.count_healthy(*lanes_.get_active());
    for (const auto& [sequence, batch] : incomplete_batches_) {
      if (now - batch.quorum_time <= settings_.incomplete_batch_timeout) break;
      if (kFragmentCount - count_missing_slices(batch) < healthy_count) improvable_end_sequence_ = sequence + 1;
    }
  }
  return improvable_end_sequence_ > lanes_.get_truncation() ? improvable_end_sequence_ : 0;
}

void Journal::truncate(uint64_t watermark) {
  STREW_CHECK(watermark <= get_first_unacknowledged());
  if (watermark <= lanes_.get_truncation()) return;
  offsets_.erase(offsets_.begin(), offsets_.begin() + static_cast<ptrdiff_t>(watermark - lanes_.get_truncation()));
  const bool was_degraded = is_degraded();
  incomplete_batches_.erase(incomplete_batches_.begin(), incomplete_batches_.lower_bound(watermark));
  lanes_.set_truncation(watermark);
  if (!was_degraded || is_degraded()) return;
  // The content of the degraded batches may have moved to batches that are incomplete too. They count without a delay.
  const TimePoint overdue_time = services_.runtime.now() - kStragglerThreshold - Duration(1);
  for (auto& [sequence, batch] : incomplete_batches_) batch.quorum_time = overdue_time;
}

bool Journal::is_degraded() const {
  if (lanes_.get_reopened_end_sequence() > lanes_.get_truncation() || lanes_.has_damaged_lane()) return true;
  return !incomplete_batches_.empty() &&
         services_.runtime.now() - incomplete_batches_.begin()->second.quorum_time > kStragglerThreshold;
}

size_t Journal::count_missing_slices(const IncompleteBatch& batch) const {
  FragmentSet missing = ~batch.durable;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const wire::DiskInfo* disk = batch.lane->members[index].find_disk(services_.view);
    if (disk == nullptr || disk->state() == wire::DISK_SUSPECT || disk->state() == wire::DISK_FAILED)
      missing.set(index);
  }
  return missing.count();
}

// Such a batch matters only if a lane has its quorum, of which the disks that are down may be a part. It also has at
// least the slices whose replies have arrived.
size_t Journal::count_max_unconfirmed_slices() const {
  size_t max_count = 0;
  const TimePoint max_time = services_.runtime.now() - kStalledBatchThreshold;
  for (const std::shared_ptr<Batch>& batch : batches_) {
    if (batch->attempts.empty() || batch->quorum_time || batch->seal_time > max_time) continue;
    size_t unconfirmed_count = kFragmentCount;
    size_t down_count = 0;
    for (const Attempt& attempt : batch->attempts) {
      unconfirmed_count = std::min(
          unconfirmed_count, count_missing_slices({.lane = attempt.lane, .durable = attempt.durable.get_indexes()}));
      down_count = std::max(down_count, count_missing_slices({.lane = attempt.lane, .durable = FragmentSet().set()}));
    }
    max_count = std::max(max_count, std::min(unconfirmed_count, kFragmentCount - kWriteQuorum + down_count));
  }
  return max_count;
}

size_t Journal::count_max_missing_slices() const {
  size_t max_count = count_missing_unacknowledged_slices();
  const TimePoint max_time = services_.runtime.now() - kStragglerThreshold;
  const IncompleteBatch* previous = nullptr;
  for (const auto& [sequence, batch] : incomplete_batches_) {
    if (batch.quorum_time >= max_time) break;
    if (previous != nullptr && previous->lane == batch.lane && previous->durable == batch.durable) continue;
    previous = &batch;
    max_count = std::max(max_count, count_missing_slices(batch));
  }
  return max_count;
}

}  // namespace strew
