#include "placement/range_groups.h"

#include <algorithm>
#include <cmath>

namespace strew {
namespace {

// In units of a set's intended extent. Ranges with identical machines are a set of their own from the first, and a
// group below the second is no set.
constexpr double kMinOwnSetExtent = 0.5;
constexpr double kMinGroupExtent = 0.25;
// Identical machines of this extent are what remains of a set, and so the best start of a group.
constexpr double kMinRemainderExtent = 0.1;
// A rack's loss replaces 2 members.
constexpr size_t kMinCommonMemberCount = kFragmentCount - kMaxFragmentsPerRack;
// The part of a group's extent that a member must be in.
constexpr double kMinMemberSupport = 0.25;
// Bounds the search in a map that is partly without sets, where each range would start a group.
constexpr size_t kMaxCandidatesPerSet = 2;
constexpr size_t kHashedRangesPerStep = 4096;
constexpr size_t kMatchedRangesPerStep = 256;
constexpr size_t kGroupsPerStep = 16;

MachineSet sort_members(MachineSet set) {
  std::ranges::sort(set);
  return set;
}

// Returns the fewest common machines that a range is unlikely to have with any of set_count unrelated sets.
size_t choose_significant_common_count(size_t machine_count, size_t set_count) {
  constexpr double kMaxChance = 0.05;
  // The hypergeometric probability of common_count, from 12 down.
  double probability = 1;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    probability *= static_cast<double>(kFragmentCount - index) / static_cast<double>(machine_count - index);
  }
  size_t common_count = kFragmentCount;
  for (; common_count > 1; --common_count) {
    const auto other_count = static_cast<double>(kFragmentCount - common_count);
    probability *= static_cast<double>(common_count) *
                   (static_cast<double>(machine_count - kFragmentCount) - other_count) /
                   ((other_count + 1) * (other_count + 1));
    if (probability * static_cast<double>(set_count) > kMaxChance) break;
  }
  return common_count;
}

void add_grouped_range(RangeGroup& group, uint32_t range_index, const GroupedRange& range) {
  group.range_indexes.push_back(range_index);
  group.extent += range.extent;
}

}  // namespace

template <typename Visitor>
void SetIndex::visit_pairs(const MachineSet& set, Visitor visit) {
  const MachineSet members = sort_members(set);
  for (size_t high = 1; high < kFragmentCount && members[high] != kNoMachine; ++high) {
    const size_t row = size_t{members[high]} * (members[high] - 1) / 2;
    for (size_t low = 0; low < high; ++low) visit(set_indexes_by_pair_[row + members[low]]);
  }
}

void SetIndex::add_set(uint32_t set_index, const MachineSet& set) {
  common_pair_counts_.resize(std::max<size_t>(common_pair_counts_.size(), set_index + 1));
  visit_pairs(set, [&](std::vector<uint32_t>& indexes) { indexes.push_back(set_index); });
}

void SetIndex::remove_set(uint32_t set_index, const MachineSet& set) {
  visit_pairs(set, [&](std::vector<uint32_t>& indexes) { std::erase(indexes, set_index); });
}

SetIndex::Match SetIndex::find_closest_set(const MachineSet& machines) {
  Match match;
  size_t max_pair_count = 0;
  visit_pairs(machines, [&](const std::vector<uint32_t>& indexes) {
    for (const uint32_t index : indexes) {
      if (++common_pair_counts_[index] <= max_pair_count) continue;
      max_pair_count = common_pair_counts_[index];
      match.set_index = index;
    }
  });
  visit_pairs(machines, [&](const std::vector<uint32_t>& indexes) {
    for (const uint32_t index : indexes) common_pair_counts_[index] = 0;
  });
  while (match.common_count * (match.common_count - 1) / 2 < max_pair_count) ++match.common_count;
  return match;
}

RangeGrouper::RangeGrouper(const MachineTable& machines, const std::vector<GroupedRange>& ranges, size_t set_count)
    : machines_(machines), ranges_(ranges), set_count_(set_count), index_(machines.get_machine_count()) {}

void RangeGrouper::add_recognition(StepSequence& steps) {
  steps.add_pass(ranges_, kHashedRangesPerStep, [this](size_t index) {
    if (ranges_[index].extent > 0) extents_by_set_[sort_members(ranges_[index].machines)] += ranges_[index].extent;
  });
  steps.add_pass(ranges_, kMatchedRangesPerStep, [this](size_t index) {
    if (ranges_[index].extent == 0) return;
    const MachineSet set = sort_members(ranges_[index].machines);
    const double extent = extents_by_set_.at(set);
    if (extent < kMinRemainderExtent) return stray_indexes_.push_back(index);
    remainder_extent_ += ranges_[index].extent;
    if (extent < kMinOwnSetExtent) return stray_indexes_.push_front(index);
    const auto [entry, is_new] = group_indexes_by_set_.try_emplace(set, candidates_.size());
    if (is_new) {
      index_.add_set(entry->second, set);
      candidates_.emplace_back();
    }
    add_grouped_range(candidates_[entry->second], index, ranges_[index]);
  });
  // A map with hardly a remainder has no sets, and the search for them would take half a minute at 200 machines.
  steps.add_call([this] {
    if (remainder_extent_ >= kMinRemainderExtent * static_cast<double>(set_count_)) return;
    distant_indexes_.assign(stray_indexes_.begin(), stray_indexes_.end());
    stray_indexes_.clear();
  });
  steps.add_pass(stray_indexes_, kMatchedRangesPerStep, [this](size_t index) { assign_stray(stray_indexes_[index]); });
  steps.add_pass(candidates_, kGroupsPerStep, [this](size_t index) { accept_group(candidates_[index]); });
  steps.add_call([this] { index_ = SetIndex(machines_.get_machine_count()); });
  steps.add_pass(groups_, kMatchedRangesPerStep,
                 [this](size_t index) { index_.add_set(index, groups_[index].members); });
  // Ranges that several rebuilds have moved.
  const size_t min_common_count = choose_significant_common_count(machines_.get_machine_count(), set_count_);
  steps.add_pass(distant_indexes_, kMatchedRangesPerStep, [this, min_common_count](size_t index) {
    const uint32_t range_index = distant_indexes_[index];
    const SetIndex::Match match = index_.find_closest_set(ranges_[range_index].machines);
    if (match.common_count < min_common_count) return ungrouped_indexes_.push_back(range_index);
    add_grouped_range(groups_[match.set_index], range_index, ranges_[range_index]);
  });
}

// The first range of a set that has lost a member starts a group for the others.
void RangeGrouper::assign_stray(uint32_t range_index) {
  const GroupedRange& range = ranges_[range_index];
  SetIndex::Match match = index_.find_closest_set(range.machines);
  if (match.common_count < kMinCommonMemberCount) {
    if (candidates_.size() >= kMaxCandidatesPerSet * set_count_) return distant_indexes_.push_back(range_index);
    match.set_index = static_cast<uint32_t>(candidates_.size());
    index_.add_set(match.set_index, range.machines);
    candidates_.emplace_back();
  }
  add_grouped_range(candidates_[match.set_index], range_index, range);
}

// A cluster that has grown needs more sets, so a large group is split. Its parts diverge as they get new members.
void RangeGrouper::accept_group(RangeGroup& group) {
  if (group.extent < kMinGroupExtent) {
    distant_indexes_.insert(distant_indexes_.end(), group.range_indexes.begin(), group.range_indexes.end());
    return;
  }
  const size_t first_index = groups_.size();
  const size_t part_count = std::clamp<size_t>(std::lround(group.extent), 1, group.range_indexes.size());
  groups_.resize(first_index + part_count, {.members = find_members(group)});
  // Consecutive ranges of a set are spread evenly over each member's disks.
  std::ranges::sort(group.range_indexes);
  for (size_t count = 0; const uint32_t range_index : group.range_indexes) {
    const size_t part_index = count++ * part_count / group.range_indexes.size();
    add_grouped_range(groups_[first_index + part_index], range_index, ranges_[range_index]);
  }
}

MachineSet RangeGrouper::find_members(const RangeGroup& group) const {
  std::vector<double> extents(machines_.get_machine_count());
  for (const uint32_t index : group.range_indexes) {
    for (const MachineIndex machine : ranges_[index].machines) extents[machine] += ranges_[index].extent;
  }
  MachineSet members;
  for (MachineIndex& member : members) {
    const auto largest = std::ranges::max_element(extents);
    const bool is_member = std::exchange(*largest, 0) >= kMinMemberSupport * group.extent;
    member = is_member ? static_cast<MachineIndex>(largest - extents.begin()) : kNoMachine;
  }
  return members;
}

double RangeGrouper::compute_grouped_fraction() const {
  double extent = 0;
  for (const RangeGroup& group : groups_) extent += group.extent;
  return extent / static_cast<double>(set_count_);
}

void RangeGrouper::add_completion(StepSequence& steps) {
  steps.add_call([this] { start_set_builder(); });
  steps.add_loop([this] { return builder_->run_step(); });
  steps.add_call([this] {
    first_open_index_ = builder_->get_sets().size() > groups_.size() ? groups_.size() : 0;
    groups_.resize(builder_->get_sets().size());
    index_ = SetIndex(machines_.get_machine_count());
  });
  steps.add_pass(groups_, kMatchedRangesPerStep, [this](size_t index) {
    groups_[index].members = builder_->get_sets()[index];
    if (index >= first_open_index_) index_.add_set(index, groups_[index].members);
  });
  steps.add_pass(ungrouped_indexes_, kMatchedRangesPerStep,
                 [this](size_t index) { assign_ungrouped_range(ungrouped_indexes_[index]); });
}

// Ranges that do not fill a new set join the existing ones, without a limit.
void RangeGrouper::start_set_builder() {
  double extent = 0;
  for (const uint32_t index : ungrouped_indexes_) extent += ranges_[index].extent;
  const size_t new_count = std::max<size_t>(std::lround(extent), groups_.empty() ? 1 : 0);
  max_new_extent_ = new_count == 0 ? HUGE_VAL : extent / static_cast<double>(new_count);
  std::vector<MachineSet> sets;
  sets.reserve(groups_.size() + new_count);
  for (const RangeGroup& group : groups_) sets.push_back(group.members);
  builder_.emplace(machines_, std::move(sets), groups_.size() + new_count);
}

void RangeGrouper::assign_ungrouped_range(uint32_t range_index) {
  const GroupedRange& range = ranges_[range_index];
  const auto is_full = [&](size_t index) { return groups_[index].extent + range.extent / 2 >= max_new_extent_; };
  while (first_open_index_ < groups_.size() && is_full(first_open_index_)) ++first_open_index_;
  const SetIndex::Match match = index_.find_closest_set(range.machines);
  size_t group_index = match.common_count != 0 ? match.set_index : first_open_index_;
  // Rounding has filled all new sets.
  if (group_index == groups_.size()) group_index = hash_pair(range_index, 0) % groups_.size();
  add_grouped_range(groups_[group_index], range_index, range);
  if (is_full(group_index)) index_.remove_set(group_index, groups_[group_index].members);
}

}  // namespace strew
