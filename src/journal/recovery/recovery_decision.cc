#include "journal/recovery/recovery_decision.h"

#include <algorithm>

#include "protocol/journal_quorums.h"

namespace strew {
namespace {

constexpr size_t kAbsenceQuorum = kFragmentCount - kWriteQuorum + 1;

using LaneEvidence = std::array<MemberEvidence, kFragmentCount>;

FragmentSet get_present_indexes(const JournalEvidence& evidence, uint64_t sequence) {
  const auto batch = evidence.batches.find(sequence);
  return batch == evidence.batches.end() ? FragmentSet() : batch->second.get_indexes();
}

FragmentSet get_unanswered_indexes(const LaneEvidence& lane) {
  FragmentSet indexes;
  for (size_t index = 0; index < kFragmentCount; ++index) indexes[index] = !lane[index].is_final;
  return indexes;
}

size_t count_fenced(const LaneEvidence& lane) { return std::ranges::count_if(lane, &MemberEvidence::is_fenced); }

// True if more members have lost data than any stripe tolerates.
bool exceeds_fault_bound(const LaneEvidence& lane) {
  const auto is_damaged = [](const MemberEvidence& member) { return member.is_final && !member.is_complete; };
  return std::cmp_greater(std::ranges::count_if(lane, is_damaged), kFragmentCount - kDataFragmentCount);
}

bool is_decodable(const JournalEvidence& evidence, uint64_t sequence) {
  const auto batch = evidence.batches.find(sequence);
  return batch != evidence.batches.end() && batch->second.is_decodable();
}

bool is_low_rate(const JournalEvidence& evidence, uint64_t sequence) {
  const auto batch = evidence.batches.find(sequence);
  return batch != evidence.batches.end() && batch->second.get_header().is_low_rate;
}

// True if no known fault has removed a slice from the sequence on. With needs_proof, no undetected rollback has either.
bool is_intact_from(const MemberEvidence& member, uint64_t sequence, bool needs_proof) {
  return (member.is_complete || sequence >= member.first_uncorrupted_sequence) && !member.is_rolled_back &&
         (!needs_proof || sequence >= member.first_sequence_since_open);
}

size_t count_absent(const LaneEvidence& lane, uint64_t sequence, bool needs_proof) {
  return std::ranges::count_if(lane, [&](const MemberEvidence& member) {
    return is_intact_from(member, sequence, needs_proof) && !member.sequences.contains(sequence);
  });
}

// All batches of a journal have one version. Without a known batch, the rule for markers is the stricter one.
bool has_markers(const JournalEvidence& evidence) {
  return evidence.batches.empty() || evidence.batches.begin()->second.get_header().has_markers();
}

// Counts the members that lack what an acknowledgement has stored on at least 10: a marker, a self-contained or
// low-rate batch, or before version 3 any slice of the batch. Requires that no marker is known. A slice without a known
// header may be any of these.
size_t count_unconfirming(const JournalEvidence& evidence, const LaneEvidence& lane, uint64_t sequence,
                          bool needs_proof) {
  if (!has_markers(evidence)) return count_absent(lane, sequence, needs_proof);
  const bool replaces_marker = is_low_rate(evidence, sequence);
  return std::ranges::count_if(lane, [&](const MemberEvidence& member) {
    if (replaces_marker && member.sequences.contains(sequence)) return false;
    return is_intact_from(member, sequence, needs_proof) &&
           std::all_of(member.sequences.lower_bound(sequence), member.sequences.end(),
                       [&](uint64_t held) { return evidence.batches.contains(held); });
  });
}

bool is_discardable(const JournalEvidence& evidence, uint64_t sequence) {
  return !is_decodable(evidence, sequence) && is_unacknowledged(evidence, sequence);
}

// True if the batch may have been acknowledged in a lane that has lost more disks than any stripe tolerates.
bool is_beyond_fault_bound(const JournalEvidence& evidence, uint64_t sequence) {
  return std::ranges::any_of(evidence.lanes, [&](const LaneEvidence& lane) {
    return count_absent(lane, sequence, false) < kAbsenceQuorum && exceeds_fault_bound(lane);
  });
}

// True if the unanswered disks may still show that the batch was never acknowledged.
bool can_become_discardable(const JournalEvidence& evidence, uint64_t sequence) {
  if (has_known_marker(evidence, sequence)) return false;
  return std::ranges::all_of(evidence.lanes, [&](const LaneEvidence& lane) {
    return count_unconfirming(evidence, lane, sequence, false) + get_unanswered_indexes(lane).count() >= kAbsenceQuorum;
  });
}

FragmentSet get_unanswered_indexes(const JournalEvidence& evidence) {
  FragmentSet indexes;
  for (const LaneEvidence& lane : evidence.lanes) indexes |= get_unanswered_indexes(lane);
  return indexes;
}

bool can_become_decodable(const JournalEvidence& evidence, uint64_t sequence) {
  const FragmentSet unanswered = get_unanswered_indexes(evidence);
  const bool may_depend_on_spares = sequence < std::max(evidence.recorded_kept_end, evidence.recorded_min_end) &&
                                    sequence >= evidence.get_commit_watermark();
  const bool may_be_self_contained = has_markers(evidence) && !evidence.batches.contains(sequence);
  const size_t data_count = is_low_rate(evidence, sequence) ? kLowRateDataCount : kDataFragmentCount;
  return ((may_depend_on_spares || may_be_self_contained) && unanswered.any()) ||
         (get_present_indexes(evidence, sequence) | unanswered).count() >= data_count;
}

std::optional<uint64_t> find_undecided_end(const JournalEvidence& evidence, uint64_t first_sequence, uint64_t commit) {
  for (uint64_t sequence = first_sequence;; ++sequence) {
    if (sequence == evidence.recorded_end || (sequence >= commit && is_discardable(evidence, sequence)))
      return sequence;
    if (!evidence.batches.contains(sequence)) return std::nullopt;
  }
}

// Returns the end of the last batch that has a write which would otherwise be unreadable until the adoption, or 0.
uint64_t find_min_end(const JournalEvidence& evidence, const RecoveryDecision& decision) {
  const auto is_restorable_write = [](const Record& record) {
    return (record.type == RecordType::kData || record.type == RecordType::kMapping) && !record.is_rewrite &&
           !record.is_lost;
  };
  uint64_t min_end = 0;
  const uint64_t first_sequence = std::max(decision.end_sequence, decision.commit_watermark);
  for (uint64_t sequence = first_sequence; sequence < decision.undecided_end.value_or(0); ++sequence) {
    if (!is_decodable(evidence, sequence) && !has_known_marker(evidence, sequence)) break;
    if (std::ranges::any_of(evidence.batches.at(sequence).decode_stored_records(), is_restorable_write))
      min_end = sequence + 1;
  }
  return min_end;
}

}  // namespace

bool JournalEvidence::is_fenced(size_t fence_quorum) const {
  return std::ranges::all_of(lanes, [&](const LaneEvidence& lane) { return count_fenced(lane) >= fence_quorum; });
}

bool JournalEvidence::is_fenced_after_lease(size_t fence_quorum) const {
  const auto is_fenced_or_removed = [](const MemberEvidence& member) { return member.is_fenced || member.is_final; };
  return std::ranges::all_of(lanes, [&](const LaneEvidence& lane) {
    return count_fenced(lane) >= fence_quorum || std::ranges::all_of(lane, is_fenced_or_removed);
  });
}

bool JournalEvidence::are_all_members_final() const { return get_unanswered_indexes(*this).none(); }

uint64_t JournalEvidence::get_commit_watermark() const {
  uint64_t commit = 0;
  for (const auto& [sequence, batch] : batches) commit = std::max(commit, batch.get_header().commit);
  return commit;
}

bool has_known_marker(const JournalEvidence& evidence, uint64_t sequence) {
  return sequence < evidence.recorded_min_end ||
         std::any_of(
             evidence.batches.upper_bound(sequence), evidence.batches.end(),
             [&](const auto& entry) { return entry.second.get_header().quorum_end > sequence; });
}

// Undetected rollbacks are ruled out only by proofs. Those are needed while the silent members may hold 8 slices or,
// with markers, exceed the fault bound.
bool is_unacknowledged(const JournalEvidence& evidence, uint64_t sequence) {
  if (has_known_marker(evidence, sequence)) return false;
  const FragmentSet present = get_present_indexes(evidence, sequence);
  // No marker is expected for these, and the slices that were found are enough for an acknowledged one.
  const bool needs_no_marker = is_decodable(evidence, sequence) &&
                               (evidence.batches.at(sequence).is_self_contained() || is_low_rate(evidence, sequence));
  return std::ranges::all_of(evidence.lanes, [&](const LaneEvidence& lane) {
    if (needs_no_marker) return count_absent(lane, sequence, true) >= kAbsenceQuorum;
    const FragmentSet unanswered = get_unanswered_indexes(lane);
    const bool needs_proof = has_markers(evidence) ? unanswered.count() > kParityFragmentCount
                                                   : (present | unanswered).count() >= kDataFragmentCount;
    return count_unconfirming(evidence, lane, sequence, needs_proof) >= kAbsenceQuorum;
  });
}

RecoveryDecision decide_recovery(const JournalEvidence& evidence) {
  uint64_t truncation = std::max<uint64_t>(evidence.recorded_truncation, 1);
  const uint64_t commit = std::max(evidence.recorded_kept_end, evidence.get_commit_watermark());
  for (const auto& lane : evidence.lanes) {
    for (const MemberEvidence& member : lane) truncation = std::max(truncation, member.truncation);
  }
  for (const auto& [sequence, batch] : evidence.batches) {
    truncation = std::max(truncation, batch.get_header().truncation);
  }

  RecoveryDecision decision{.first_sequence = truncation, .end_sequence = truncation, .commit_watermark = commit};
  const uint64_t acknowledged_end = evidence.get_commit_watermark();
  bool has_lost_acknowledged_batch = false;
  const auto make_undecided = [&](bool needs_operator) {
    decision.undecided_end = find_undecided_end(evidence, decision.end_sequence, commit);
    decision.min_end = find_min_end(evidence, decision);
    decision.needs_operator = needs_operator;
    return decision;
  };
  for (; decision.end_sequence < evidence.recorded_end.value_or(UINT64_MAX); ++decision.end_sequence) {
    const uint64_t sequence = decision.end_sequence;
    const FragmentSet indexes = get_present_indexes(evidence, sequence);
    if (is_decodable(evidence, sequence)) continue;
    if (sequence >= commit && is_discardable(evidence, sequence)) break;
    if (can_become_decodable(evidence, sequence)) return make_undecided(false);
    // It may have been acknowledged, so its addresses must not return their earlier content. Unless the fault bound is
    // known to be exceeded, that content may just as well be right, so it is kept for an operator's decision.
    const bool is_possible_loss =
        sequence >= acknowledged_end && !has_lost_acknowledged_batch && !is_beyond_fault_bound(evidence, sequence);
    if (sequence >= commit) {
      // Its acknowledgement may have led to the deletion of the chunks and batches that its records replace.
      if (indexes.any() &&
          std::ranges::none_of(evidence.batches.at(sequence).decode_stored_records(), &Record::is_lost))
        continue;
      if (can_become_discardable(evidence, sequence)) return make_undecided(false);
      if ((indexes.none() || is_possible_loss) && !evidence.allows_old_data) return make_undecided(true);
      if (indexes.none()) break;
    } else if (indexes.none()) {
      // Without a header, the addresses of a lost batch are unknown, so nothing can be served.
      if (get_unanswered_indexes(evidence).any()) return make_undecided(false);
      if (!evidence.allows_old_data) return make_undecided(true);
    }
    // Version 1 codes roots and mappings with the data, so what follows may depend on a lost one.
    const bool is_separable = indexes.any() && evidence.batches.at(sequence).get_header().format_version > 1;
    if (is_possible_loss && evidence.allows_old_data) {
      if (!is_separable && sequence >= commit) break;
      if (is_separable) {
        decision.reverted_sequences.insert(sequence);
        continue;
      }
    }
    has_lost_acknowledged_batch |= sequence < acknowledged_end;
    ++decision.lost_batch_count;
  }
  decision.is_decided = true;
  return decision;
}

bool is_decision_recorded(const JournalEvidence& evidence, const RecoveryDecision& decision) {
  if (!evidence.recorded_end) return false;
  return evidence.recorded_kept_end == *evidence.recorded_end ||
         (decision.end_sequence <= evidence.recorded_kept_end && decision.get_max_end() >= *evidence.recorded_end &&
          decision.min_end <= evidence.recorded_min_end);
}

}  // namespace strew
