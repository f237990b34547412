// Decides, from the answers of fenced disks, which batches belong to a journal. No I/O.
//
// A disk may have been rolled back whenever it was opened, and nothing has to show that. So its answer that it lacks a
// batch is a proof only if the batch cannot have been sent before that time. See journal/design/disk-rollback.md.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "journal/batch_format.h"

namespace strew {

struct MemberEvidence {
  bool is_fenced = false;
  bool is_final = false;                   // It has returned all that it has, or it is known to be destroyed.
  bool is_complete = false;                // It is final, and knows of no acknowledged slice that is not in sequences.
  uint64_t first_sequence_since_open = 0;  // No undetected rollback can have removed a slice from here on.
  bool is_rolled_back = false;             // Its rollback was detected.
  uint64_t first_uncorrupted_sequence = UINT64_MAX;  // It is final, and no corruption has removed a slice from here on.
  uint64_t truncation = 0;
  std::set<uint64_t> sequences;                   // Corrupt slices included.
  std::map<uint64_t, FragmentSet> spare_indexes;  // By sequence. See spare_slices.h.
  uint32_t machine = 0;                           // Known once it is fenced.
  uint32_t failed_spare_count = 0;
  bool is_full = false;     // It has refused a spare slice for lack of space.
  bool is_removed = false;  // It has failed a spare slice, and will not return.
};

struct JournalEvidence {
  uint64_t recorded_truncation = 0;
  // From an earlier decision: the batches below recorded_kept_end are kept, and those from recorded_end on are not.
  uint64_t recorded_kept_end = 0;
  std::optional<uint64_t> recorded_end;
  uint64_t recorded_min_end = 0;  // The batches below it count as having a marker.
  bool allows_old_data = false;   // An operator has given up the batches that no disk can decide.
  std::vector<std::array<MemberEvidence, kFragmentCount>> lanes;
  std::map<uint64_t, BatchSlices> batches;  // Each has at least one valid slice.

  // True if each lane has fence_quorum fenced members.
  bool is_fenced(size_t fence_quorum) const;
  // The same, but a lane may have fewer if all its other members are removed.
  bool is_fenced_after_lease(size_t fence_quorum) const;
  bool are_all_members_final() const;
  // Every batch below it was acknowledged.
  uint64_t get_commit_watermark() const;
};

struct RecoveryDecision {
  // The batches in [first_sequence, end_sequence) are replayed. Those that cannot be decoded are lost.
  uint64_t first_sequence = 0;
  uint64_t end_sequence = 0;
  // If not set, the batches from end_sequence may or may not be kept, and the addresses that they change are unknown.
  bool is_decided = false;
  // When undecided: the end of the batches that may have been acknowledged. Unset if one of them has no known header.
  std::optional<uint64_t> undecided_end;
  uint64_t commit_watermark = 0;  // Every batch below it is kept, also one after end_sequence.
  // When undecided: once it is recorded, the restorable records below it are served although they follow end_sequence.
  // Each batch below it is decodable or has had its quorum, so it is as durable as an acknowledged one.
  uint64_t min_end = 0;
  size_t lost_batch_count = 0;
  std::set<uint64_t> reverted_sequences;  // Kept without the small writes that cannot be decoded.
  // When undecided: no disk can tell any more whether the batch at end_sequence was acknowledged, or what it changes.
  bool needs_operator = false;

  // No batch from this one on is kept.
  uint64_t get_max_end() const { return is_decided ? end_sequence : undecided_end.value_or(UINT64_MAX); }
};

// Requires fenced evidence.
RecoveryDecision decide_recovery(const JournalEvidence& evidence);
// True if the batch is known to have had its write quorum.
bool has_known_marker(const JournalEvidence& evidence, uint64_t sequence);
// True if the answers show that the batch was never acknowledged, even if it can be decoded.
bool is_unacknowledged(const JournalEvidence& evidence, uint64_t sequence);
// Whether recording the decision would add nothing to the recorded bounds.
bool is_decision_recorded(const JournalEvidence& evidence, const RecoveryDecision& decision);

}  // namespace strew
