#include "journal/recovery/spare_slices.h"

#include <algorithm>

namespace strew {
namespace {

using IndexesByMachine = std::map<uint32_t, FragmentSet>;

IndexesByMachine find_stored_indexes(const JournalEvidence& evidence, uint64_t sequence) {
  IndexesByMachine stored;
  for (const auto& lane : evidence.lanes) {
    for (size_t index = 0; index < kFragmentCount; ++index) {
      const MemberEvidence& member = lane[index];
      if (member.sequences.contains(sequence)) stored[member.machine].set(index);
      if (member.spare_indexes.contains(sequence)) stored[member.machine] |= member.spare_indexes.at(sequence);
    }
  }
  return stored;
}

// Returns the fewest indexes that can remain after the loss of 2 machines.
FragmentSet find_worst_case_indexes(const IndexesByMachine& stored) {
  FragmentSet worst_case = FragmentSet().set();
  for (const auto& first : stored) {
    for (const auto& second : stored) {
      FragmentSet remaining;
      for (const auto& [machine, indexes] : stored) {
        if (machine != first.first && machine != second.first) remaining |= indexes;
      }
      if (remaining.count() < worst_case.count()) worst_case = remaining;
    }
  }
  return worst_case;
}

uint64_t get_first_unrecorded(const JournalEvidence& evidence, const RecoveryDecision& decision) {
  return std::max({decision.first_sequence, evidence.get_commit_watermark(), evidence.recorded_kept_end});
}

bool needs_spares(const JournalEvidence& evidence, uint64_t sequence) {
  const BatchSlices& batch = evidence.batches.at(sequence);
  const IndexesByMachine stored = find_stored_indexes(evidence, sequence);
  if (batch.is_self_contained()) return stored.size() <= kParityFragmentCount;
  return batch.is_decodable() && find_worst_case_indexes(stored).count() < kDataFragmentCount;
}

// Prefers a disk that has not failed a write, then the machine with the fewest slices, then the rarest index.
std::optional<SpareWrite> choose_for_batch(const JournalEvidence& evidence, uint64_t sequence) {
  IndexesByMachine stored = find_stored_indexes(evidence, sequence);
  const FragmentSet worst_case = find_worst_case_indexes(stored);
  const bool is_self_contained = evidence.batches.at(sequence).is_self_contained();
  std::optional<SpareWrite> best;
  std::tuple<uint32_t, size_t, ptrdiff_t> best_cost;
  for (size_t lane_index = 0; lane_index < evidence.lanes.size(); ++lane_index) {
    for (size_t member_index = 0; member_index < kFragmentCount; ++member_index) {
      const MemberEvidence& member = evidence.lanes[lane_index][member_index];
      if (!member.is_fenced || member.is_full) continue;
      const FragmentSet held = stored[member.machine];
      if (is_self_contained && (held.any() || member.is_rolled_back)) continue;
      for (size_t index = 0; index < kFragmentCount; ++index) {
        if (held[index] || worst_case[index]) continue;
        const std::tuple cost(
            member.failed_spare_count, held.count(),
            std::ranges::count_if(stored, [&](const auto& entry) { return entry.second.test(index); }));
        if (best && cost >= best_cost) continue;
        best = SpareWrite{{sequence, index}, lane_index, member_index};
        best_cost = cost;
      }
    }
  }
  return best;
}

}  // namespace

std::optional<SpareWrite> choose_spare_write(const JournalEvidence& evidence, const RecoveryDecision& decision) {
  for (uint64_t sequence = get_first_unrecorded(evidence, decision); sequence < decision.end_sequence; ++sequence) {
    if (!needs_spares(evidence, sequence)) continue;
    if (const std::optional<SpareWrite> write = choose_for_batch(evidence, sequence)) return write;
  }
  return std::nullopt;
}

RecoveryDecision discard_unprotected_batches(const JournalEvidence& evidence, RecoveryDecision decision) {
  for (uint64_t sequence = get_first_unrecorded(evidence, decision); sequence < decision.end_sequence; ++sequence) {
    if (!needs_spares(evidence, sequence) || !is_unacknowledged(evidence, sequence)) continue;
    decision.end_sequence = sequence;
    decision.is_decided = true;
    decision.needs_operator = false;
  }
  return decision;
}

}  // namespace strew
