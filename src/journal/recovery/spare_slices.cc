#include "journal/recovery/spare_slices.h"

#include <algorithm>
#include <bit>
#include <set>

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

// Machines that each hold a different one of the indexes.
struct SliceMatching {
  std::set<uint32_t> machines;
  FragmentSet indexes;
};

// It need not be maximum. A slice whose machine and index are both unmatched always enlarges it.
SliceMatching match_slices(const IndexesByMachine& stored) {
  SliceMatching matching;
  for (const auto& [machine, indexes] : stored) {
    const FragmentSet unmatched = indexes & ~matching.indexes;
    if (unmatched.none()) continue;
    matching.machines.insert(machine);
    matching.indexes.set(std::countr_zero(unmatched.to_ulong()));
  }
  return matching;
}

uint64_t get_first_unrecorded(const JournalEvidence& evidence, const RecoveryDecision& decision) {
  return std::max({decision.first_sequence, evidence.get_commit_watermark(), evidence.recorded_kept_end});
}

bool needs_spares(const JournalEvidence& evidence, uint64_t sequence) {
  const BatchSlices& batch = evidence.batches.at(sequence);
  const IndexesByMachine stored = find_stored_indexes(evidence, sequence);
  if (batch.is_self_contained()) return stored.size() <= kParityFragmentCount;
  if (!batch.is_decodable()) return false;
  if (batch.get_header().is_low_rate)
    return match_slices(stored).machines.size() < kLowRateDataCount + kParityFragmentCount;
  return find_worst_case_indexes(stored).count() < kDataFragmentCount;
}

// Prefers a disk that has not failed a write, then the machine with the fewest slices, then the rarest index.
std::optional<SpareWrite> choose_for_batch(const JournalEvidence& evidence, uint64_t sequence,
                                           bool includes_full_members = false) {
  IndexesByMachine stored = find_stored_indexes(evidence, sequence);
  const BatchSlices& batch = evidence.batches.at(sequence);
  const bool is_low_rate = batch.get_header().is_low_rate;
  const SliceMatching matching = match_slices(stored);
  const FragmentSet useless_indexes = is_low_rate ? matching.indexes : find_worst_case_indexes(stored);
  std::optional<SpareWrite> best;
  std::tuple<uint32_t, size_t, ptrdiff_t> best_cost;
  for (size_t lane_index = 0; lane_index < evidence.lanes.size(); ++lane_index) {
    for (size_t member_index = 0; member_index < kFragmentCount; ++member_index) {
      const MemberEvidence& member = evidence.lanes[lane_index][member_index];
      if (!member.is_fenced || member.is_removed || (member.is_full && !includes_full_members)) continue;
      const FragmentSet held = stored[member.machine];
      if (batch.is_self_contained() && (held.any() || member.is_rolled_back)) continue;
      if (is_low_rate && (matching.machines.contains(member.machine) || member.is_rolled_back)) continue;
      for (size_t index = 0; index < kFragmentCount; ++index) {
        if (held[index] || useless_indexes[index]) continue;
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

// An acknowledged batch of these kinds needs spares only after more than 4 faults, unless it has a marker.
bool is_waiting_for_space(const JournalEvidence& evidence, uint64_t sequence) {
  const auto batch = evidence.batches.find(sequence);
  if (batch == evidence.batches.end() || !(batch->second.is_self_contained() || batch->second.get_header().is_low_rate))
    return false;
  return needs_spares(evidence, sequence) && !has_known_marker(evidence, sequence) &&
         !is_unacknowledged(evidence, sequence) && !choose_for_batch(evidence, sequence) &&
         choose_for_batch(evidence, sequence, true);
}

}  // namespace

std::optional<SpareWrite> choose_spare_write(const JournalEvidence& evidence, const RecoveryDecision& decision) {
  for (uint64_t sequence = get_first_unrecorded(evidence, decision);
       sequence < std::max(decision.end_sequence, decision.min_end); ++sequence) {
    if (!needs_spares(evidence, sequence)) continue;
    if (const std::optional<SpareWrite> write = choose_for_batch(evidence, sequence)) return write;
  }
  return std::nullopt;
}

RecoveryDecision limit_min_end(const JournalEvidence& evidence, RecoveryDecision decision) {
  const uint64_t first_sequence = std::max(get_first_unrecorded(evidence, decision), decision.end_sequence);
  for (uint64_t sequence = first_sequence; sequence < decision.min_end; ++sequence) {
    if (needs_spares(evidence, sequence) && is_unacknowledged(evidence, sequence) &&
        !choose_for_batch(evidence, sequence))
      decision.min_end = sequence;
  }
  return decision;
}

RecoveryDecision defer_unprotected_batches(const JournalEvidence& evidence, RecoveryDecision decision) {
  if (evidence.allows_old_data) return decision;
  for (uint64_t sequence = get_first_unrecorded(evidence, decision);
       sequence < std::max(decision.end_sequence, decision.min_end); ++sequence) {
    if (!is_waiting_for_space(evidence, sequence)) continue;
    if (decision.is_decided) decision.undecided_end = decision.end_sequence;
    decision.is_decided = false;
    decision.min_end = sequence > decision.end_sequence ? sequence : 0;
    decision.end_sequence = std::min(decision.end_sequence, sequence);
    break;
  }
  return decision;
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
