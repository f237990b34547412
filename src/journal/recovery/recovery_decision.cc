#include "journal/recovery/recovery_decision.h"

#include <algorithm>

namespace strew {
namespace {

constexpr size_t kAbsenceQuorum = kFragmentCount - kWriteQuorum + 1;
// Keeping a batch with only 8 slices would let one disk failure hide the acknowledged data under it. Dropping a
// decodable batch takes one more answer than the proof needs, so that one undetected rollback cannot cause it.
constexpr size_t kDecodableAbsenceQuorum = kAbsenceQuorum + 1;

bool is_never_acknowledged(const JournalEvidence& evidence, uint64_t sequence, size_t quorum = kAbsenceQuorum) {
  const auto is_absent = [&](const MemberEvidence& member) {
    return member.is_complete && !member.sequences.contains(sequence);
  };
  return std::ranges::all_of(evidence.lanes, [&](const auto& lane) {
    return static_cast<size_t>(std::ranges::count_if(lane, is_absent)) >= quorum;
  });
}

bool can_become_decodable(const JournalEvidence& evidence, uint64_t sequence, FragmentSet indexes) {
  const bool may_depend_on_spares = evidence.recorded_end && sequence >= evidence.get_commit_watermark();
  for (const auto& lane : evidence.lanes) {
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (lane[index].is_final) continue;
      if (may_depend_on_spares) return true;
      indexes.set(index);
    }
  }
  return indexes.count() >= kDataFragmentCount;
}

// Only batches below the commit watermark are certain to be kept by every later recovery, so only they are replayed.
RecoveryDecision leave_undecided(const JournalEvidence& evidence, RecoveryDecision decision, uint64_t commit) {
  decision.end_sequence = std::clamp(commit, decision.first_sequence, decision.end_sequence);
  for (uint64_t sequence = decision.end_sequence;; ++sequence) {
    const bool is_end = evidence.recorded_end ? sequence >= *evidence.recorded_end
                                              : sequence >= commit && is_never_acknowledged(evidence, sequence);
    if (is_end) decision.undecided_end = sequence;
    if (is_end || !evidence.batches.contains(sequence)) return decision;
  }
}

}  // namespace

bool JournalEvidence::is_fenced() const {
  return std::ranges::all_of(lanes, [](const auto& lane) {
    return static_cast<size_t>(std::ranges::count_if(lane, &MemberEvidence::is_fenced)) >= kFenceQuorum;
  });
}

uint64_t JournalEvidence::get_commit_watermark() const {
  uint64_t commit = 0;
  for (const auto& [sequence, batch] : batches) commit = std::max(commit, batch.get_header().commit);
  return commit;
}

RecoveryDecision decide_recovery(const JournalEvidence& evidence) {
  uint64_t truncation = std::max<uint64_t>(evidence.recorded_truncation, 1);
  const uint64_t commit = std::max(evidence.recorded_end.value_or(0), evidence.get_commit_watermark());
  for (const auto& lane : evidence.lanes) {
    for (const MemberEvidence& member : lane) truncation = std::max(truncation, member.truncation);
  }
  for (const auto& [sequence, batch] : evidence.batches) {
    truncation = std::max(truncation, batch.get_header().truncation);
  }

  RecoveryDecision decision{.first_sequence = truncation, .end_sequence = truncation};
  for (; decision.end_sequence < evidence.recorded_end.value_or(UINT64_MAX); ++decision.end_sequence) {
    const uint64_t sequence = decision.end_sequence;
    const auto batch = evidence.batches.find(sequence);
    const FragmentSet indexes = batch == evidence.batches.end() ? FragmentSet() : batch->second.get_indexes();
    const bool is_decodable = indexes.count() >= kDataFragmentCount;
    const size_t absence_quorum = is_decodable ? kDecodableAbsenceQuorum : kAbsenceQuorum;
    if (sequence >= commit && is_never_acknowledged(evidence, sequence, absence_quorum)) break;
    if (is_decodable) continue;
    // Without a header, the addresses of a lost batch are unknown, so nothing can be served.
    if (can_become_decodable(evidence, sequence, indexes) || (sequence < commit && indexes.none())) {
      return leave_undecided(evidence, decision, commit);
    }
    if (sequence >= commit) {
      decision.has_possible_loss = true;
      break;
    }
    ++decision.lost_batch_count;
  }
  decision.is_decided = true;
  return decision;
}

}  // namespace strew
