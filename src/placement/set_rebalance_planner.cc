#include "placement/set_rebalance_planner.h"

#include <algorithm>
#include <numeric>
#include <ranges>

namespace strew {
namespace {

// A range's size is its bytes plus its part of the writes that would fill this much of the free space. So an empty
// cluster is balanced by ring positions, and a full one by bytes.
constexpr double kProjectedFreeSpaceFraction = 0.5;
constexpr double kMinGroupedFraction = 0.5;
// Sizes and loads are in units of the mean size of a set. The first map has errors of about this much too.
constexpr double kToleratedLoadError = 1.25;
// The weight of a machine's load against that of its pairs.
constexpr double kLoadCost = 30;
constexpr size_t kMaxExaminedGroupCount = 1024;
// A large expansion examines fewer groups for each substitution, so that its time grows only with the map.
constexpr size_t kMaxExaminationsPerGroup = 768;
constexpr size_t kMinExaminedGroupCount = 32;
constexpr size_t kMaxJoiningCandidateCount = 8;
constexpr size_t kAddedRangesPerStep = 4096;
constexpr size_t kUpdatedGroupsPerStep = 16;

}  // namespace

SetRebalancePlanner::SetRebalancePlanner(const Ring& ring, const std::vector<MeasuredRange>& ranges,
                                         const std::set<DiskId>& unsettled_disks, std::vector<uint64_t> free_bytes,
                                         bool creates_sets)
    : ring_(ring),
      ranges_(ranges),
      free_bytes_(std::move(free_bytes)),
      creates_sets_(creates_sets),
      set_count_(choose_machine_set_count(ring.get_machine_count(), ranges.size())),
      table_(ring),
      machines_(ring.get_machine_count()),
      grouper_(table_, current_ranges_, set_count_) {
  double capacity_bytes = 0;
  for (uint32_t index = 0; const RingDisk& disk : ring.get_disks()) {
    unsettled_disks_.push_back(unsettled_disks.contains(disk.id));
    machines_[ring.get_machine_index(index)].is_unsettled |= unsettled_disks_.back();
    disk_indexes_[disk.id] = index++;
    capacity_bytes += static_cast<double>(disk.weight) / kFragmentCount;
  }
  current_ranges_.reserve(ranges.size());
  planned_ranges_.reserve(ranges.size());
  steps_.add_pass(ranges_, 16 * kAddedRangesPerStep,
                  [this](size_t index) { total_bytes_ += static_cast<double>(ranges_[index].stored_bytes); });
  steps_.add_call([this, capacity_bytes] {
    projected_bytes_ = std::max(1.0, kProjectedFreeSpaceFraction * (capacity_bytes - total_bytes_));
  });
  steps_.add_pass(ranges_, kAddedRangesPerStep, [this](size_t index) { add_range(index); });
  grouper_.add_recognition(steps_);
  steps_.add_call([this] { add_planning_steps(); });
}

void SetRebalancePlanner::add_range(size_t range_index) {
  const MeasuredRange& range = ranges_[range_index];
  const double ring_fraction = (static_cast<double>(range.last - range.first) + 1) / kRingPositionCount;
  const double size = (static_cast<double>(range.stored_bytes) + ring_fraction * projected_bytes_) /
                      (total_bytes_ + projected_bytes_) * static_cast<double>(set_count_);
  MachineSet machines;
  machines.fill(kNoMachine);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const auto found = disk_indexes_.find(range.layout[index]);
    if (found == disk_indexes_.end()) continue;
    const auto machine = static_cast<MachineIndex>(ring_.get_machine_index(found->second));
    if (!has_member(machines, machine)) machines[index] = machine;
    machines_[machine].load += size;
  }
  // A range with a disk that is not on the ring, or with two on one machine, is left to repair.
  const bool is_valid = !has_member(machines, kNoMachine);
  current_ranges_.push_back({machines, is_valid ? ring_fraction * static_cast<double>(set_count_) : 0});
  planned_ranges_.push_back({machines, size});
}

void SetRebalancePlanner::add_planning_steps() {
  if (!creates_sets_ && grouper_.compute_grouped_fraction() < kMinGroupedFraction) return;
  if (std::ranges::all_of(machines_, &Machine::is_unsettled)) grouper_.add_completion(steps_);
  const std::vector<RangeGroup>& groups = grouper_.get_groups();
  steps_.add_pass(groups, kUpdatedGroupsPerStep, [this](size_t index) { add_group(index); });
  steps_.add_pass(groups, kUpdatedGroupsPerStep, [this](size_t index) { fill_vacancies(index); });
  steps_.add_call([this] {
    double substitution_count = 1;
    for (MachineIndex machine = 0; machine < table_.get_machine_count(); ++machine) {
      substitution_count += std::max(0.0, get_surplus(machine));
    }
    max_examined_count_ =
        std::clamp(kMaxExaminationsPerGroup * states_.size() / static_cast<size_t>(substitution_count),
                   kMinExaminedGroupCount, kMaxExaminedGroupCount);
  });
  steps_.add_loop([this] { return substitute_next_member(); });
  assigner_.emplace(SetDiskAssigner::Inputs{ring_, table_, disk_indexes_, ranges_, planned_ranges_, groups},
                    unsettled_disks_, free_bytes_);
  assigner_->add_steps(steps_);
}

// The ranges that have left an unsettled member return to it.
void SetRebalancePlanner::add_group(size_t group_index) {
  RangeGroup& group = grouper_.get_groups()[group_index];
  GroupState& state = states_.emplace_back(group.members);
  for (const uint32_t index : group.range_indexes) {
    if (ranges_[index].is_movable) state.size += planned_ranges_[index].size;
  }
  for (size_t slot = 0; slot < kFragmentCount; ++slot) {
    // The rotation spreads the loss of slots over all machines of a rack that is over the limit.
    const size_t rotated_slot = (slot + hash_pair(group_index, 0) % kFragmentCount) % kFragmentCount;
    MachineIndex& member = group.members[rotated_slot];
    if (member == kNoMachine || !machines_[member].is_unsettled) continue;
    if (!table_.allows_member(group.members, rotated_slot, member)) member = kNoMachine;
    state.enforced_slots[rotated_slot] = member != kNoMachine;
  }
  table_.add_set(group.members, get_pair_weight(group));
  update_ranges(group_index);
}

// Only a machine below its share fills a slot, unless no other machine could ever take it.
void SetRebalancePlanner::fill_vacancies(size_t group_index) {
  const MachineSet& members = grouper_.get_groups()[group_index].members;
  if (!has_member(members, kNoMachine)) return;
  const bool is_forced = std::ranges::all_of(machines_, &Machine::is_unsettled);
  for (size_t slot = 0; slot < kFragmentCount; ++slot) {
    if (members[slot] != kNoMachine) continue;
    std::pair best(HUGE_VAL, kNoMachine);
    for (MachineIndex machine = 0; machine < table_.get_machine_count(); ++machine) {
      const bool is_available = is_forced || get_surplus(machine) < kToleratedLoadError - states_[group_index].size;
      if (!machines_[machine].is_unsettled || !is_available || !table_.allows_member(members, slot, machine)) continue;
      best = std::min(best, {kLoadCost * get_surplus(machine) + sum_pair_costs(members, machine, 1), machine});
    }
    if (best.second != kNoMachine) set_member(group_index, slot, best.second);
  }
}

// A substitution lowers the sum of the squared errors, unless the rack limit keeps some of its ranges from moving.
bool SetRebalancePlanner::substitute_next_member() {
  const auto indexes = std::views::iota(MachineIndex{0}, table_.get_machine_count());
  const auto get_error = [&](MachineIndex machine) {
    return machines_[machine].is_unsettled && !machines_[machine].is_exhausted ? std::abs(get_surplus(machine)) : 0;
  };
  const MachineIndex machine = std::ranges::max(indexes, {}, get_error);
  if (get_error(machine) <= kToleratedLoadError || search_count_ > 2 * kFragmentCount * states_.size()) return false;
  const MachineIndex leaving = get_surplus(machine) > 0 ? machine : kNoMachine;
  std::vector<MachineIndex> candidates = {machine};
  if (leaving != kNoMachine) {
    candidates.resize(kMaxJoiningCandidateCount);
    const auto get_key = [&](MachineIndex candidate) { return std::pair(get_surplus(candidate), candidate); };
    std::ranges::partial_sort_copy(indexes, candidates, {}, get_key, get_key);
  }
  for (const MachineIndex joining : candidates) {
    if (const std::optional<Substitution> substitution = find_substitution(joining, leaving)) {
      const double previous_load = machines_[machine].load;
      set_member(substitution->group_index, substitution->slot, joining);
      machines_[machine].is_exhausted = std::abs(machines_[machine].load - previous_load) < 1e-9;
      return true;
    }
  }
  machines_[machine].is_exhausted = true;
  return true;
}

std::optional<SetRebalancePlanner::Substitution> SetRebalancePlanner::find_substitution(MachineIndex joining,
                                                                                        MachineIndex leaving) {
  const std::vector<RangeGroup>& groups = grouper_.get_groups();
  const size_t offset = hash_pair(++search_count_, 0) % groups.size();
  const double deficit = -get_surplus(joining);
  std::optional<Substitution> best;
  size_t examined_count = 0;
  for (size_t count = 0; count < groups.size() && (!best || examined_count < max_examined_count_); ++count) {
    const size_t group_index = (offset + count) % groups.size();
    const MachineSet& members = groups[group_index].members;
    const double size = states_[group_index].size;
    if ((leaving != kNoMachine && !has_member(members, leaving)) || has_member(members, joining) || size == 0) continue;
    ++examined_count;
    const double joining_cost = sum_pair_costs(members, joining, 1);
    for (size_t slot = 0; slot < kFragmentCount; ++slot) {
      if (members[slot] == kNoMachine || (leaving != kNoMachine && members[slot] != leaving)) continue;
      const double surplus = get_surplus(members[slot]);
      if (surplus <= 0 || surplus + deficit <= size) continue;
      const double cost = joining_cost - get_pair_cost(joining, members[slot], 1) -
                          sum_pair_costs(members, members[slot], 0) - kLoadCost * surplus;
      if ((!best || cost < best->cost) && table_.allows_member(members, slot, joining))
        best = {group_index, slot, cost};
    }
  }
  return best;
}

float SetRebalancePlanner::get_pair_weight(const RangeGroup& group) {
  return static_cast<float>(group.extent * static_cast<double>(grouper_.get_groups().size()) /
                            static_cast<double>(set_count_));
}

double SetRebalancePlanner::get_pair_cost(MachineIndex left, MachineIndex right, float added_count) const {
  const std::span<const float> factors = table_.get_pair_factors();
  return get_marginal_pair_cost(table_.get_pair_counts(left)[right] + added_count,
                                factors[left] * factors[right] * static_cast<float>(states_.size()));
}

double SetRebalancePlanner::sum_pair_costs(const MachineSet& members, MachineIndex machine, float added_count) const {
  double cost = 0;
  for (const MachineIndex member : members) {
    if (member != kNoMachine && member != machine) cost += get_pair_cost(machine, member, added_count);
  }
  return cost;
}

double SetRebalancePlanner::get_surplus(MachineIndex machine) const {
  return machines_[machine].load - table_.get_machine(machine).share * static_cast<double>(set_count_);
}

void SetRebalancePlanner::set_member(size_t group_index, size_t slot, MachineIndex machine) {
  RangeGroup& group = grouper_.get_groups()[group_index];
  table_.replace_member(group.members, slot, machine, get_pair_weight(group));
  states_[group_index].enforced_slots.set(slot);
  update_ranges(group_index);
}

void SetRebalancePlanner::update_ranges(size_t group_index) {
  const RangeGroup& group = grouper_.get_groups()[group_index];
  if (states_[group_index].enforced_slots.none()) return;
  for (const uint32_t index : group.range_indexes) {
    if (!ranges_[index].is_movable) continue;
    PlannedRange& range = planned_ranges_[index];
    for (const MachineIndex machine : range.machines) machines_[machine].load -= range.size;
    range.machines = plan_machines(current_ranges_[index].machines, group.members, states_[group_index]);
    for (const MachineIndex machine : range.machines) machines_[machine].load += range.size;
  }
}

// An enforced member replaces a machine that is no member: the one that had its slot, or else one of its rack, or any.
MachineSet SetRebalancePlanner::plan_machines(const MachineSet& current, const MachineSet& members,
                                              const GroupState& state) const {
  MachineSet planned = current;
  for (size_t slot = 0; slot < kFragmentCount; ++slot) {
    const MachineIndex joining = members[slot];
    if (!state.enforced_slots[slot] || has_member(planned, joining)) continue;
    *std::ranges::max_element(planned, {}, [&](MachineIndex machine) {
      return std::tuple(!has_member(members, machine), machine == state.previous_members[slot],
                        table_.get_machine(machine).rack == table_.get_machine(joining).rack);
    }) = joining;
  }
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (planned[index] != current[index] && !table_.allows_member(planned, index, planned[index])) return current;
  }
  return planned;
}

}  // namespace strew
