#include "journal/read_barrier.h"

namespace strew {

void ReadBarrier::request_round(uint64_t round) {
  requested_round_ = std::max(requested_round_, round);
  round_requested_.notify_all();
}

uint64_t ReadBarrier::start_round() {
  waiting_large_read_count_ = 0;
  round_started_.notify_all();
  return ++last_started_round_;
}

void ReadBarrier::record_acceptances(uint64_t round, size_t member_count, size_t leased_count) {
  STREW_CHECK(round <= last_started_round_ && leased_count <= member_count && member_count <= kFragmentCount);
  if (is_confirmed(round) || (member_count < kLeaseQuorum && leased_count < get_quorum())) return;
  confirmed_round_ = round;
  state_changed_.notify_all();
}

Task<> ReadBarrier::wait_for_request(uint64_t handled_round) {
  while (requested_round_ <= handled_round || is_confirmed(requested_round_)) co_await round_requested_.wait();
}

Task<> ReadBarrier::wait_for_start(uint64_t round, TimePoint deadline) {
  while (!is_started(round) && co_await round_started_.wait(deadline)) {
  }
}

Task<> ReadBarrier::wait_for_round(uint64_t round, TimePoint deadline) {
  while (!is_confirmed(round) && co_await state_changed_.wait(deadline)) {
  }
}

Task<Result<>> ReadBarrier::wait_for_confirmation(uint64_t round, TimePoint deadline) {
  while (true) {
    if (lanes_.get_fenced_event().is_set()) {
      co_return make_error(ErrorCode::kSessionEnded, "journal {} was taken over", lanes_.get_journal());
    }
    if (is_confirmed(round)) co_return {};
    if (!lanes_.has_unexpired_lease()) runtime_.count_event("journal.lease_awaited");
    if (!co_await state_changed_.wait(deadline)) {
      co_return make_error(ErrorCode::kUnavailable,
                           "the read is not confirmed: fewer than {} disks of any lane of journal {} answer",
                           get_quorum(), lanes_.get_journal());
    }
  }
}

}  // namespace strew
