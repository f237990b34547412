// The commit rule of a journal, as a state machine without I/O or a clock. tests/model/journal.pml checks the rule.
//
// Invariants:
// - A batch has its quorum when 10 slices are durable within one lane on distinct machines.
// - A batch is a marker for all batches below the quorum_end of its header.
// - A batch is acknowledged when it has its quorum, its CommitRule holds, and all earlier batches are acknowledged.
// - first_unacknowledged <= quorum_end <= sealed_end, and marked_end <= quorum_end. None of them decreases.
#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>

#include "erasure/geometry.h"

namespace strew {

// The slices of one batch that the members of one lane have reported as durable.
class DurableSlices {
 public:
  void add_slice(size_t index, uint32_t machine);

  FragmentSet get_indexes() const { return indexes_; }
  size_t count_machines() const { return machines_.size(); }
  bool has_quorum() const { return count_machines() >= kWriteQuorum; }
  bool is_complete() const { return count_machines() == kFragmentCount; }

 private:
  FragmentSet indexes_;
  absl::InlinedVector<uint32_t, kFragmentCount> machines_;  // Distinct.
};

// What an acknowledgement needs besides the batch's quorum.
enum class CommitRule : uint8_t {
  kQuorum,             // Nothing, because one slice restores the batch.
  kMarker,             // A marker that has its quorum too.
  kAllSlicesOrMarker,  // For a batch that is coded 3+9. The slices are within one lane on distinct machines.
};

class CommitState {
 public:
  static constexpr uint64_t kFirstSequence = 1;

  // The watermarks for the header of a batch.
  struct SealedBatch {
    uint64_t sequence = 0;
    uint64_t commit = 0;
    uint64_t quorum_end = 0;
  };

  // Seals the batch at get_sealed_end(). The marker of a batch that is not deferrable is urgent.
  SealedBatch seal_batch(CommitRule rule, bool is_deferrable);
  // Requires a sealed batch. Has no effect on an acknowledged one.
  void record_durable_slices(uint64_t sequence, const DurableSlices& slices);
  // Stops waiting for the last slices of a batch with kAllSlicesOrMarker. Has no effect on an acknowledged one.
  void request_marker(uint64_t sequence);
  // Acknowledges the batch at get_first_unacknowledged() if its rule holds, and returns whether it did.
  bool acknowledge_next_batch();

  uint64_t get_first_unacknowledged() const { return first_unacknowledged_; }
  uint64_t get_sealed_end() const { return first_unacknowledged_ + batches_.size(); }
  // A batch that waits only for its marker is not in flight.
  size_t count_batches_in_flight() const { return get_sealed_end() - quorum_end_; }
  // True if an acknowledgement needs one more batch to be sealed, even an empty one.
  bool is_marker_due() const { return is_marker_due_; }
  bool is_marker_urgent() const { return is_marker_urgent_; }

 private:
  struct Batch {
    CommitRule rule = CommitRule::kQuorum;
    bool is_deferrable = true;
    uint64_t quorum_end = 0;  // Of its header.
    bool is_marker_requested = false;
    bool has_quorum = false;
    bool needs_marker = false;
  };

  Batch& get_batch(uint64_t sequence) { return batches_[sequence - first_unacknowledged_]; }
  // Requires a batch below quorum_end_.
  void schedule_marker(uint64_t sequence);
  void check_invariants() const;

  std::deque<Batch> batches_;  // Sealed and not acknowledged.
  uint64_t first_unacknowledged_ = kFirstSequence;
  uint64_t quorum_end_ = kFirstSequence;  // Every batch below it has its quorum.
  uint64_t marked_end_ = kFirstSequence;  // The highest quorum_end in the header of a batch that has its quorum.
  bool is_marker_due_ = false;
  bool is_marker_urgent_ = false;
};

}  // namespace strew
