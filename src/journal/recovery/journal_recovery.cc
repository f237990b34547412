#include "journal/recovery/journal_recovery.h"

#include <numeric>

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
constexpr Duration kPageTimeout = 20s;
constexpr Duration kSpareTimeout = 2s;
constexpr Duration kRetryDelay = 200ms;
// How long an undecided journal waits for silent disks before its decided part is served.
constexpr Duration kUndecidedDelay = 2s;
constexpr Duration kOperatorPollInterval = 1s;
constexpr uint64_t kBatchesPerYield = 64;

}  // namespace

JournalRecovery::JournalRecovery(ClusterServices services, wire::JournalRecord record, JournalId recoverer)
    : services_(services), record_(std::move(record)), recoverer_(recoverer), readers_(services.runtime) {
  evidence_.recorded_truncation = record_.truncation();
  if (record_.state() == wire::JOURNAL_DECIDED) adopt_recorded_end(record_);
  may_lack_spares_ = record_.undecided_count() > 0;
  evidence_.lanes.resize(record_.lanes_size());
  max_member_bytes_.resize(record_.lanes_size());
  start_readers();
}

void JournalRecovery::start_readers() {
  readers_.cancel_all();
  for (size_t lane_index = 0; lane_index < evidence_.lanes.size(); ++lane_index) {
    for (size_t index = 0; index < kFragmentCount; ++index) {
      evidence_.lanes[lane_index][index].is_final = false;
      readers_.spawn(read_member(lane_index, index));
    }
  }
}

uint64_t JournalRecovery::estimate_length_bytes() const {
  return kDataFragmentCount * std::reduce(max_member_bytes_.begin(), max_member_bytes_.end());
}

Task<> JournalRecovery::read_member(size_t lane_index, size_t index) {
  MemberEvidence& member = evidence_.lanes[lane_index][index];
  wire::RecoverLaneRequest request;
  *request.mutable_target() = make_lane_target(record_.id(), record_.lanes(static_cast<int>(lane_index)), index);
  request.set_first_sequence(record_.truncation());
  bool is_complete = true;
  uint64_t delivered_bytes = 0;
  uint64_t first_uncorrupted_sequence = 0;
  delivering_members_.emplace(lane_index, index);
  while (true) {
    const wire::DiskInfo* disk = services_.view.find_disk(DiskId{request.target().disk()});
    Result<Message<wire::RecoverLaneResponse>> page = make_error(ErrorCode::kUnavailable, "the disk is unknown");
    if (disk != nullptr) {
      page = co_await services_.rpc.call(kRecoverLane, disk->address(), request,
                                         {.timeout = kPageTimeout, .channel = Channel::kBulk});
    }
    delivering_members_.erase({lane_index, index});
    const Result<> added = page ? add_page(member, index, *page) : Result<>();
    if (has_error(added, ErrorCode::kInvalidArgument)) {
      // The disk is no evidence from here on, because a decision without these slices would discard their writes.
      services_.runtime.count_event("recovery.newer_format");
      services_.runtime.get_logger().error("journal_format_unsupported cause=\"{}\"", added.error().message);
      member.is_final = false;
      co_return;
    }
    if (!page || !added) {
      // A failed disk may return with its content.
      const bool is_destroyed = disk != nullptr && disk->is_removed();
      if (std::exchange(member.is_final, is_destroyed) != is_destroyed) evidence_changed_.notify_all();
      co_await sleep_for(kRetryDelay);
      continue;
    }
    for (const uint32_t size_bytes : page->body.slice_sizes()) delivered_bytes += size_bytes;
    max_member_bytes_[lane_index] = std::max(max_member_bytes_[lane_index], delivered_bytes);
    is_complete = is_complete && page->body.is_complete();
    member.is_rolled_back |= page->body.is_rolled_back();
    // The disk may have restarted between two pages.
    first_uncorrupted_sequence =
        std::max(first_uncorrupted_sequence,
                 page->body.has_first_uncorrupted_sequence() ? page->body.first_uncorrupted_sequence() : UINT64_MAX);
    member.first_sequence_since_open =
        std::max(member.first_sequence_since_open,
                 page->body.has_first_sequence_since_open() ? page->body.first_sequence_since_open() : UINT64_MAX);
    member.is_fenced = true;
    member.machine = disk->machine();
    member.is_final = !page->body.has_more();
    member.is_complete = member.is_final && is_complete;
    if (member.is_final) member.first_uncorrupted_sequence = first_uncorrupted_sequence;
    evidence_changed_.notify_all();
    if (member.is_final) co_return;
    delivering_members_.emplace(lane_index, index);
    if (!page->body.sequences().empty()) request.set_first_sequence(*page->body.sequences().rbegin() + 1);
    second_page_needed_.set();
    co_await all_pages_allowed_.wait();
  }
}

Result<> JournalRecovery::add_page(MemberEvidence& member, size_t index,
                                   const Message<wire::RecoverLaneResponse>& page) {
  const Buffer payload = flatten(page.payload);
  uint64_t total_bytes = 0;
  for (const uint32_t size : page.body.slice_sizes()) total_bytes += size;
  if (page.body.sequences_size() != page.body.slice_sizes_size() || total_bytes != payload.size()) {
    return make_error(ErrorCode::kCorrupt, "a page of journal {} is malformed", record_.id());
  }
  member.truncation = std::max(member.truncation, page.body.truncation());
  size_t offset = 0;
  for (int position = 0; position < page.body.sequences_size(); ++position) {
    const uint64_t key = page.body.sequences(position);
    const bool is_spare = key >= SpareSlice::kKeyFlag;
    const auto [sequence, slice_index] = is_spare ? SpareSlice::decode_key(key) : SpareSlice{key, index};
    const Buffer slice = payload.slice(offset, page.body.slice_sizes(position));
    offset += slice.size();
    if (is_spare) {
      member.spare_indexes[sequence].set(slice_index);
    } else {
      member.sequences.insert(sequence);
    }
    BatchSlices& batch = evidence_.batches[sequence];
    if (batch.has_all_data()) continue;
    Result<> added = batch.add_slice(JournalId{record_.id()}, sequence, slice_index, slice);
    if (added) continue;
    if (batch.get_indexes().none()) evidence_.batches.erase(sequence);
    if (added.error().code != ErrorCode::kCorrupt) return added;
    services_.runtime.count_event("recovery.corrupt_slice");
    services_.runtime.get_logger().warn("corrupt_slice cause=\"{}\"", added.error().message);
  }
  return {};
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
    const RecoveryDecision decision = decide_recovery(evidence_);
    const bool is_new = decision.is_decided || !returned_max_end_ ||
                        (returned_max_end_ == UINT64_MAX && decision.undecided_end.has_value());
    const TimePoint deadline = is_new ? undecided_deadline : kNoDeadline;
    const bool declares_loss = decision.needs_operator || (decision.is_decided && decision.lost_batch_count > 0);
    if (declares_loss && std::exchange(may_lack_spares_, false)) {
      start_readers();
    } else if (!decision.is_decided && !decision.needs_operator && services_.runtime.now() < deadline) {
      co_await evidence_changed_.wait(deadline);
    } else if (!decision.is_decided && !decision.needs_operator && !delivering_members_.empty()) {
      co_await evidence_changed_.wait(services_.runtime.now() + kRetryDelay);
    } else if (!is_decision_recorded(evidence_, decision)) {
      if (const std::optional<SpareWrite> write = choose_spare_write(evidence_, decision)) {
        co_await store_spare_slice(*write);
      } else {
        CO_RETURN_IF_ERROR(co_await record_decision(discard_unprotected_batches(evidence_, decision)));
      }
    } else if (is_new) {
      returned_max_end_ = decision.get_max_end();
      may_lack_spares_ = !declares_loss;
      if (!decision.is_decided) services_.runtime.count_event("recovery.undecided");
      co_return co_await collect_records(decision);
    } else {
      CO_RETURN_IF_ERROR(co_await record_decision(decision));  // The reply has the operator's answer.
      if (!evidence_.allows_old_data) co_await sleep_for(kOperatorPollInterval);
    }
  }
}

void JournalRecovery::adopt_recorded_end(const wire::JournalRecord& record) {
  evidence_.recorded_end = record.end_sequence();
  evidence_.recorded_kept_end = record.end_sequence() - record.undecided_count();
  evidence_.allows_old_data = record.allows_old_data();
}

Task<Result<>> JournalRecovery::record_decision(const RecoveryDecision& decision) {
  wire::DecideJournalRequest request;
  request.set_journal(record_.id());
  request.set_caller_journal(std::to_underlying(recoverer_));
  request.set_end_sequence(decision.get_max_end());
  request.set_undecided_count(decision.get_max_end() - decision.end_sequence);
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
      adopt_recorded_end(*decided);
      co_return {};
    }
    if (decided.error().code == ErrorCode::kFenced) co_return std::unexpected(decided.error());
    co_await sleep_for(kRetryDelay);
  }
}

Task<> JournalRecovery::store_spare_slice(SpareWrite write) {
  const BatchSlices& batch = evidence_.batches.at(write.slice.sequence);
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
  member.is_full =
      has_error(reply, ErrorCode::kNoSpace) || services_.view.find_disk(DiskId{request.target().disk()})->is_removed();
  if (++member.failed_spare_count > 1) co_await sleep_for(kRetryDelay);
}

// Without its key a batch is neither lost nor undecided, so the journal's volumes stay unavailable.
Task<std::vector<Record>> JournalRecovery::decode_when_key_is_available(const BatchSlices& batch) {
  for (bool is_logged = false;; is_logged = true) {
    Result<std::vector<Record>> records = batch.decode_records(services_.view.get_data_keys());
    if (records) co_return std::move(*records);
    if (!is_logged) {
      services_.runtime.count_event("recovery.data_key_missing");
      services_.runtime.get_logger().error("data_key_missing journal={} cause={:?}", record_.id(),
                                           records.error().message);
    }
    co_await sleep_for(kRetryDelay);
  }
}

Task<RecoveredJournal> JournalRecovery::collect_records(RecoveryDecision decision) {
  RecoveredJournal journal{.decision = decision};
  if (journal.is_all_undecided()) co_return journal;
  journal.has_unknown_losses = evidence_.allows_old_data && !evidence_.batches.contains(decision.end_sequence) &&
                               !is_unacknowledged(evidence_, decision.end_sequence);
  for (uint64_t sequence = decision.first_sequence; sequence < decision.get_max_end(); ++sequence) {
    const auto batch = evidence_.batches.find(sequence);
    if (batch == evidence_.batches.end()) {
      journal.has_unknown_losses = true;
      continue;
    }
    // Records have no conditions, so none depends on an earlier one that is undecided.
    for (Record& record : co_await decode_when_key_is_available(batch->second)) {
      if (record.is_lost && decision.reverted_sequences.contains(sequence)) continue;
      RecoveredVolume& volume = journal.volumes[record.volume];
      if (sequence >= decision.end_sequence) {
        record.is_undecided = std::exchange(record.is_lost, false);
        record.is_tentative = sequence >= decision.commit_watermark;
        volume.is_decided &= !record.is_undecided && !record.is_tentative;
      }
      volume.records.push_back(std::move(record));
    }
    if (sequence % kBatchesPerYield == 0) co_await yield_to_io();
  }
  co_return journal;
}

}  // namespace strew
