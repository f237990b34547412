// Delays the result of a read until the nodes have confirmed that the journal had no other owner at its arrival.
//
// A round is a set of renewals or appends to the members of one lane, which a fenced member refuses. The lease alone
// would not do, because the clock of a suspended VM stands still.
//
// Invariants:
// - A round gets its number before its first request is sent.
// - A read returns only after get_quorum() members have accepted one round whose number was taken after the read's
// arrival. A takeover fences so many members of every lane that fewer remain: see journal_quorums.h.
// - confirmed_round <= last_started_round, and requested_round <= last_started_round + 1.
#pragma once

#include "base/scope_exit.h"
#include "journal/lane_set.h"

namespace strew {

class ReadBarrier {
 public:
  ReadBarrier(Runtime& runtime, LaneSet& lanes, size_t quorum) : runtime_(runtime), lanes_(lanes), quorum_(quorum) {}

  // Runs read concurrently with its confirmation. Concurrent reads share rounds. The outer error is that of
  // confirm_ownership. The read's own duration extends the deadline, so that a long queue does not use it up.
  //
  // A large read takes much longer than a round. So a round is requested only once half of the large reads in flight
  // lack one, or when one of them has its result.
  template <typename T>
  Task<Result<Result<T>>> run_read(Task<Result<T>> read, TimePoint deadline, bool is_large = false) {
    const TimePoint start_time = runtime_.now();
    const uint64_t round = last_started_round_ + 1;
    large_read_count_ += is_large ? 1 : 0;
    const ScopeExit end_read([&] { large_read_count_ -= is_large ? 1 : 0; });
    if (!is_large || 2 * ++waiting_large_read_count_ >= large_read_count_) request_round(round);
    Result<T> result = co_await read;
    // kDataLoss describes the volume's content too, and another owner may have overwritten the block.
    if (result || result.error().code == ErrorCode::kDataLoss) {
      if (is_large) request_round(round);
      deadline += std::min(runtime_.now() - start_time, kNoDeadline - deadline);
      CO_RETURN_IF_ERROR(co_await wait_for_confirmation(round, deadline));
    }
    co_return Result<Result<T>>(std::in_place, std::move(result));
  }
  // For a result that is already known. Returns kSessionEnded once the journal is fenced, and kUnavailable at the
  // deadline.
  Task<Result<>> confirm_ownership(TimePoint deadline) {
    request_round(last_started_round_ + 1);
    return wait_for_confirmation(requested_round_, deadline);
  }

  // For the senders of rounds.
  uint64_t start_round();
  // member_count distinct members of the round's lane have accepted it so far, and leased_count of them did so within
  // the lease by their own clocks. Only those count toward a quorum below kLeaseQuorum.
  void record_acceptances(uint64_t round, size_t member_count, size_t leased_count = 0);
  size_t get_quorum() const { return lanes_.has_unexpired_lease() ? quorum_ : kLeaseQuorum; }
  bool is_started(uint64_t round) const { return round <= last_started_round_; }
  bool is_confirmed(uint64_t round) const { return round <= confirmed_round_; }
  // The round that the latest read needs, unless a later one is confirmed first.
  uint64_t get_requested_round() const { return requested_round_; }
  // Returns when a read needs a round above handled_round that is not confirmed.
  Task<> wait_for_request(uint64_t handled_round);
  // Returns when the round has started, or at the deadline.
  Task<> wait_for_start(uint64_t round, TimePoint deadline);
  // Returns when the round or a later one is confirmed, or at the deadline.
  Task<> wait_for_round(uint64_t round, TimePoint deadline);
  // Must be called when the journal is fenced.
  void wake_readers() { state_changed_.notify_all(); }

 private:
  void request_round(uint64_t round);
  Task<Result<>> wait_for_confirmation(uint64_t round, TimePoint deadline);

  Runtime& runtime_;
  LaneSet& lanes_;
  size_t quorum_;
  uint64_t last_started_round_ = 0;
  uint64_t requested_round_ = 0;
  uint64_t confirmed_round_ = 0;
  size_t large_read_count_ = 0;
  size_t waiting_large_read_count_ = 0;  // That have arrived since the last round started.
  Condition round_requested_;
  Condition round_started_;
  Condition state_changed_;
};

}  // namespace strew
