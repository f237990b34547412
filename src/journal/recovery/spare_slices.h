// Chooses the spare slices that a recoverer stores before it records a journal's end. No I/O.
//
// A takeover has to keep a batch with 8 slices that may have been acknowledged, and every later takeover has to keep
// it too. Spare slices give it what an acknowledgement at 10 of 12 would have: it survives the loss of any 2 machines.
// A self-contained batch is copied to 5 machines, because a kept batch without any slice blocks the whole journal.
// A low-rate batch gets 7 distinct slices on 7 machines, so that it too survives the loss of any 4.
// A lane stores them under keys of their own, so a disk can hold several, and its "absent" answer remains evidence.
#pragma once

#include <optional>

#include "journal/recovery/recovery_decision.h"

namespace strew {

struct SpareSlice {
  static constexpr uint64_t kKeyFlag = uint64_t{1} << 63U;

  static SpareSlice decode_key(uint64_t key) {
    return {(key - kKeyFlag) / kFragmentCount, (key - kKeyFlag) % kFragmentCount};
  }
  // The key takes the role of the sequence in the node's protocol.
  uint64_t encode_key() const { return kKeyFlag + (sequence * kFragmentCount) + index; }

  uint64_t sequence = 0;
  size_t index = 0;
};

struct SpareWrite {
  SpareSlice slice;
  size_t lane_index = 0;
  size_t member_index = 0;
};

// Returns nothing when no kept batch needs spare slices, or when all disks are full.
std::optional<SpareWrite> choose_spare_write(const JournalEvidence& evidence, const RecoveryDecision& decision);
// Lowers min_end to the first batch that was never acknowledged, and whose spare slices no disk can take.
RecoveryDecision limit_min_end(const JournalEvidence& evidence, RecoveryDecision decision);
// Leaves the journal undecided from the first self-contained or low-rate batch that can be neither ruled out nor given
// its spare slices, because the disks are full. A read of it could otherwise not be repeated after 4 failures.
RecoveryDecision defer_unprotected_batches(const JournalEvidence& evidence, RecoveryDecision decision);
// Ends the journal before the first batch that still lacks spare slices and was never acknowledged, if there is one.
RecoveryDecision discard_unprotected_batches(const JournalEvidence& evidence, RecoveryDecision decision);

}  // namespace strew
