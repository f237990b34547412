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

// Prefers a disk that has not failed a write, then the machine with the fewest slices, then the rarest index.
std::optional<SpareWrite> choose_for_batch(const JournalEvidence& evidence, uint64_t sequence) {
  IndexesByMachine stored = find_stored_indexes(evidence, sequence);
  const FragmentSet worst_case = find_worst_case_indexes(stored);
  if (worst_case.count() >= kDataFragmentCount) return std::nullopt;
  std::optional<SpareWrite> best;
  std::tuple<uint32_t, size_t, ptrdiff_t> best_cost;
  for (size_t lane_index = 0; lane_index < evidence.lanes.size(); ++lane_index) {
    for (size_t member_index = 0; member_index < kFragmentCount; ++member_index) {
      const MemberEvidence& member = evidence.lanes[lane_index][member_index];
      if (!member.is_fenced || member.is_full) continue;
      const FragmentSet held = stored[member.machine];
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
  const uint64_t first_sequence =
      std::max({decision.first_sequence, evidence.get_commit_watermark(), evidence.recorded_kept_end});
  for (uint64_t sequence = first_sequence; sequence < decision.end_sequence; ++sequence) {
    if (!evidence.batches.at(sequence).is_decodable()) continue;
    if (const std::optional<SpareWrite> write = choose_for_batch(evidence, sequence)) return write;
  }
  return std::nullopt;
}

}  // namespace strew
