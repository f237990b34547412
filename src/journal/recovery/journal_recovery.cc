#include "journal/recovery/journal_recovery.h"

#include "journal/lane.h"
#include "protocol/journal_methods.h"
#include "protocol/journal_quorums.h"
#include "protocol/node_methods.h"

namespace strew {
namespace {

// Tolerates clocks whose rates differ by up to 5%.
constexpr Duration kLeaseWait = kLeaseDuration * 105 / 100;
// How long the members beyond the fence quorum are awaited. With their slices, a kept batch rarely needs spare ones.
constexpr Duration kSlowMemberDelay = 300ms;
constexpr Duration kSpareTimeout = 2s;
constexpr Duration kRetryDelay = 200ms;
constexpr Duration kFullMemberRetryDelay = 1s;
// How long an undecided journal waits for silent disks before its decided part is served.
constexpr Duration kUndecidedDelay = 2s;
constexpr Duration kOperatorPollInterval = 1s;
constexpr uint64_t kBatchesPerYield = 64;

}  // namespace

JournalRecovery::JournalRecovery(ClusterServices services, wire::JournalRecord record, JournalId recoverer,
                                 std::shared_ptr<RecoveryMemory> memory)
    : services_(services),
      recoverer_(recoverer),
      scanner_(std::make_shared<JournalScanner>(services, std::move(record), std::move(memory))) {
  if (record_.state() == wire::JOURNAL_DECIDED) adopt_recorded_end(record_);
  may_lack_spares_ = record_.undecided_count() > 0;
}

Task<> JournalRecovery::wait_for_fence() {
  const size_t fence_quorum = get_fence_quorum(record_);
  while (!evidence_.is_fenced_after_lease(fence_quorum)) co_await evidence_changed_.wait();
  if (evidence_.recorded_end) co_return;
  // Counts in steps, so that a forward jump of this machine's clock shortens the wait by at most kMaxStep.
  constexpr Duration kMaxStep = 20ms;
  for (Duration elapsed{}; elapsed < kLeaseWait && !evidence_.is_fenced(fence_quorum);) {
    const TimePoint start_time = services_.runtime.now();
    co_await sleep_for(kMaxStep / 2);
    elapsed += std::min(services_.runtime.now() - start_time, kMaxStep);
  }
}

Task<Result<RecoveredJournal>> JournalRecovery::recover() {
  co_await wait_for_fence();
  const TimePoint slow_member_deadline = services_.runtime.now() + kSlowMemberDelay;
  while (!evidence_.recorded_end && !evidence_.are_all_members_final() &&
         co_await evidence_changed_.wait(slow_member_deadline)) {
  }
  const TimePoint undecided_deadline = services_.runtime.now() + kUndecidedDelay;
  while (true) {
    const RecoveryDecision decision =
        defer_unprotected_batches(evidence_, limit_min_end(evidence_, decide_recovery(evidence_)));
    const bool is_outdated = returned_max_end_ == UINT64_MAX || returned_scan_number_ != scanner_->get_scan_number();
    const bool is_new = decision.is_decided || !returned_max_end_ || (is_outdated && decision.undecided_end);
    const TimePoint deadline = is_new ? undecided_deadline : kNoDeadline;
    const bool declares_loss = decision.needs_operator || (decision.is_decided && decision.lost_batch_count > 0);
    if (declares_loss && std::exchange(may_lack_spares_, false)) {
      scanner_->start_readers();
    } else if (!decision.is_decided && !decision.needs_operator && services_.runtime.now() < deadline) {
      co_await evidence_changed_.wait(is_new ? deadline : full_member_retry_time_);
      if (!is_new && services_.runtime.now() >= full_member_retry_time_) reset_full_members();
    } else if (!decision.is_decided && !decision.needs_operator && scanner_->is_reading()) {
      co_await evidence_changed_.wait(services_.runtime.now() + kRetryDelay);
    } else if (!is_decision_recorded(evidence_, decision)) {
      if (const std::optional<SpareWrite> write = choose_spare_write(evidence_, decision)) {
        co_await store_spare_slice(*write);
      } else {
        CO_RETURN_IF_ERROR(co_await record_decision(discard_unprotected_batches(evidence_, decision)));
      }
    } else if (is_new) {
      std::optional<RecoveredJournal> journal = co_await collect_records(decision);
      if (!journal) continue;
      returned_max_end_ = decision.get_max_end();
      returned_scan_number_ = journal->scan_number;
      may_lack_spares_ = !declares_loss;
      if (decision.is_decided) scanner_->mark_decided();
      if (!decision.is_decided) services_.runtime.count_event("recovery.undecided");
      co_return std::move(*journal);
    } else {
      CO_RETURN_IF_ERROR(co_await record_decision(decision));  // The reply has the operator's answer.
      if (!evidence_.allows_old_data) co_await sleep_for(kOperatorPollInterval);
    }
  }
}

void JournalRecovery::reset_full_members() {
  full_member_retry_time_ = kNoDeadline;
  for (auto& lane : evidence_.lanes) {
    for (MemberEvidence& member : lane) member.is_full = false;
  }
}

void JournalRecovery::adopt_recorded_end(const wire::JournalRecord& record) {
  evidence_.recorded_end = record.end_sequence();
  evidence_.recorded_kept_end = record.end_sequence() - record.undecided_count();
  evidence_.recorded_min_end = record.min_end_sequence();
  evidence_.allows_old_data = record.allows_old_data();
}

Task<Result<>> JournalRecovery::record_decision(const RecoveryDecision& decision) {
  wire::DecideJournalRequest request;
  request.set_journal(record_.id());
  request.set_caller_journal(std::to_underlying(recoverer_));
  request.set_end_sequence(decision.get_max_end());
  request.set_undecided_count(decision.get_max_end() - decision.end_sequence);
  request.set_min_end_sequence(std::max(decision.min_end, evidence_.recorded_min_end));
  if (decision.lost_batch_count > 0) {
    request.set_possible_loss(fmt::format("{} batches of journal {} have too few slices; their addresses return EIO",
                                          decision.lost_batch_count, record_.id()));
  }
  request.set_needs_operator(decision.needs_operator);
  while (true) {
    const Result<wire::JournalRecord> decided = co_await services_.controller.call(kDecideJournal, request);
    if (decided) {
      // Counted only now, because a replaced recoverer finds the lanes retired and empty.
      if (decision.lost_batch_count > 0) services_.runtime.count_event("recovery.batch_lost");
      if (decision.needs_operator && decided->needs_operator()) services_.runtime.count_event("recovery.possible_loss");
      if (decided->min_end_sequence() > evidence_.recorded_min_end)
        services_.runtime.count_event("recovery.min_end_raised");
      // The operator may have restored disks a moment ago, and gives up only what no disk has now.
      if (decided->allows_old_data() && !evidence_.allows_old_data) scanner_->start_readers();
      adopt_recorded_end(*decided);
      co_return {};
    }
    if (decided.error().code == ErrorCode::kFenced) co_return std::unexpected(decided.error());
    co_await sleep_for(kRetryDelay);
  }
}

Task<> JournalRecovery::store_spare_slice(SpareWrite write) {
  const BatchSlices& batch = evidence_.batches.at(write.slice.sequence);
  STREW_CHECK(!batch.is_released());
  const std::vector<Record> records = batch.decode_stored_records();
  if (std::ranges::any_of(records, &Record::is_lost)) {
    // The writer stored wrong parity, so no further slice can be computed.
    evidence_.lanes[write.lane_index][write.member_index].spare_indexes[write.slice.sequence].set(write.slice.index);
    co_return co_await yield_to_io();
  }
  BufferChain slice = encode_stored_batch(batch.get_header(), records)[write.slice.index];
  wire::AppendSliceRequest request;
  *request.mutable_target() =
      make_lane_target(record_.id(), record_.lanes(static_cast<int>(write.lane_index)), write.member_index);
  request.set_sequence(write.slice.encode_key());
  request.set_is_spare(true);
  request.set_slice_index(write.slice.index);
  // The disk is known, because it has answered.
  const std::string address = services_.view.find_disk(DiskId{request.target().disk()})->address();
  const auto reply = co_await services_.rpc.call(kAppendSlice, address, request,
                                                 {.timeout = kSpareTimeout, .payload = std::move(slice)});
  services_.runtime.count_event(reply ? "recovery.spare_stored" : "recovery.spare_failed");
  MemberEvidence& member = evidence_.lanes[write.lane_index][write.member_index];
  if (reply) {
    member.spare_indexes[write.slice.sequence].set(write.slice.index);
    co_return;
  }
  member.is_removed = services_.view.find_disk(DiskId{request.target().disk()})->is_removed();
  member.is_full = has_error(reply, ErrorCode::kNoSpace);
  if (member.is_full) full_member_retry_time_ = services_.runtime.now() + kFullMemberRetryDelay;
  if (++member.failed_spare_count > 1) co_await sleep_for(kRetryDelay);
}

// Without its key a batch is neither lost nor undecided, so the journal's volumes stay unavailable.
Task<> JournalRecovery::wait_for_data_key(DataKeyId id) {
  for (bool is_logged = false; id != DataKeyId{}; is_logged = true) {
    const Result<const DataKey*> key = services_.view.get_data_keys().get_key(id);
    if (key) co_return;
    if (!is_logged) {
      services_.runtime.count_event("recovery.data_key_missing");
      services_.runtime.get_logger().error("data_key_missing journal={} cause={:?}", record_.id(), key.error().message);
    }
    co_await sleep_for(kRetryDelay);
  }
}

Task<std::optional<RecoveredJournal>> JournalRecovery::collect_records(RecoveryDecision decision) {
  RecoveredJournal journal{.decision = decision, .scanner = scanner_, .scan_number = scanner_->get_scan_number()};
  if (journal.is_all_undecided()) co_return journal;
  journal.has_unknown_losses = evidence_.allows_old_data && !evidence_.batches.contains(decision.end_sequence) &&
                               !is_unacknowledged(evidence_, decision.end_sequence);
  for (uint64_t sequence = decision.first_sequence; sequence < decision.get_max_end(); ++sequence) {
    if (!evidence_.batches.contains(sequence)) {
      journal.has_unknown_losses = true;
      continue;
    }
    const DataKeyId key_id = evidence_.batches.at(sequence).get_header().key_id;
    // Records have no conditions, so none depends on an earlier one that is undecided.
    for (Record& record : scanner_->list_records(sequence)) {
      if (record.is_lost && decision.reverted_sequences.contains(sequence)) continue;
      RecoveredVolume& volume = journal.volumes[record.volume];
      if (sequence >= decision.end_sequence) {
        record.is_undecided = std::exchange(record.is_lost, false);
        // An operator may still revert an undecided record below recorded_min_end.
        record.is_tentative =
            sequence >= decision.commit_watermark && (record.is_undecided || sequence >= evidence_.recorded_min_end);
        volume.is_decided &= !record.is_undecided && !record.is_tentative;
      }
      volume.records.push_back(std::move(record));
    }
    co_await wait_for_data_key(key_id);
    if (sequence % kBatchesPerYield == 0) co_await yield_to_io();
    if (journal.scan_number != scanner_->get_scan_number()) co_return std::nullopt;
  }
  co_return journal;
}

}  // namespace strew
