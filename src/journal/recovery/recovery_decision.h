// Decides, from the answers of fenced disks, which batches belong to a journal. No I/O.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "journal/batch_format.h"
#include "protocol/volume_constants.h"

namespace strew {

struct MemberEvidence {
  bool is_fenced = false;
  bool is_final = false;     // It has returned all that it has, or it is known to be destroyed.
  bool is_complete = false;  // It is final, and it never acknowledged a slice that is not in sequences.
  uint64_t truncation = 0;
  std::set<uint64_t> sequences;                   // Corrupt slices included.
  std::map<uint64_t, FragmentSet> spare_indexes;  // By sequence. See spare_slices.h.
  uint32_t machine = 0;                           // Known once it is fenced.
  uint32_t failed_spare_count = 0;
  bool is_full = false;
};

struct JournalEvidence {
  uint64_t recorded_truncation = 0;
  std::optional<uint64_t> recorded_end;
  std::vector<std::array<MemberEvidence, kFragmentCount>> lanes;
  std::map<uint64_t, BatchSlices> batches;  // Each has at least one valid slice.

  bool is_fenced() const;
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
  size_t lost_batch_count = 0;
  // The batch at end_sequence can never be decoded, but it cannot be shown that it was never acknowledged.
  bool has_possible_loss = false;
};

// Requires evidence.is_fenced().
RecoveryDecision decide_recovery(const JournalEvidence& evidence);

}  // namespace strew
