#include "journal/commit_state.h"

#include <algorithm>

#include "base/result.h"

namespace strew {

void DurableSlices::add_slice(size_t index, uint32_t machine) {
  STREW_CHECK(!indexes_.test(index));
  indexes_.set(index);
  if (std::ranges::find(machines_, machine) == machines_.end()) machines_.push_back(machine);
}

CommitState::SealedBatch CommitState::seal_batch(CommitRule rule, bool is_deferrable) {
  const SealedBatch sealed{.sequence = get_sealed_end(), .commit = first_unacknowledged_, .quorum_end = quorum_end_};
  batches_.push_back({.rule = rule,
                      .is_deferrable = is_deferrable,
                      .quorum_end = quorum_end_,
                      .is_marker_requested = rule == CommitRule::kMarker,
                      .needs_marker = rule != CommitRule::kQuorum});
  is_marker_due_ = false;
  is_marker_urgent_ = false;
  check_invariants();
  return sealed;
}

void CommitState::record_durable_slices(uint64_t sequence, const DurableSlices& slices) {
  STREW_CHECK(sequence < get_sealed_end());
  if (sequence < first_unacknowledged_ || !slices.has_quorum()) return;
  Batch& batch = get_batch(sequence);
  batch.has_quorum = true;
  if (batch.rule == CommitRule::kAllSlicesOrMarker && slices.is_complete()) batch.needs_marker = false;
  marked_end_ = std::max(marked_end_, batch.quorum_end);
  while (quorum_end_ < get_sealed_end() && get_batch(quorum_end_).has_quorum) schedule_marker(quorum_end_++);
  check_invariants();
}

void CommitState::request_marker(uint64_t sequence) {
  STREW_CHECK(sequence < get_sealed_end());
  if (sequence < first_unacknowledged_) return;
  get_batch(sequence).is_marker_requested = true;
  if (sequence < quorum_end_) schedule_marker(sequence);
  check_invariants();
}

void CommitState::schedule_marker(uint64_t sequence) {
  const Batch& batch = get_batch(sequence);
  const bool is_marker_sealed = batches_.back().quorum_end > sequence;
  if (!batch.needs_marker || !batch.is_marker_requested || is_marker_sealed) return;
  is_marker_due_ = true;
  is_marker_urgent_ |= !batch.is_deferrable;
}

bool CommitState::acknowledge_next_batch() {
  if (batches_.empty()) return false;
  if (first_unacknowledged_ >= (batches_.front().needs_marker ? marked_end_ : quorum_end_)) return false;
  STREW_CHECK(batches_.front().has_quorum);
  batches_.pop_front();
  ++first_unacknowledged_;
  check_invariants();
  return true;
}

void CommitState::check_invariants() const {
  STREW_CHECK(first_unacknowledged_ <= quorum_end_ && quorum_end_ <= get_sealed_end());
  STREW_CHECK(marked_end_ <= quorum_end_);
  STREW_CHECK(is_marker_due_ || !is_marker_urgent_);
}

}  // namespace strew
