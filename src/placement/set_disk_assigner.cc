#include "placement/set_disk_assigner.h"

#include <algorithm>
#include <cmath>

namespace strew {
namespace {

constexpr double kToleratedDiskError = 0.005;
constexpr size_t kIndexedRangesPerStep = 4096;
constexpr size_t kAssignedGroupsPerStep = 4;

}  // namespace

SetDiskAssigner::SetDiskAssigner(Inputs inputs, const std::vector<bool>& unsettled_disks,
                                 const std::vector<uint64_t>& free_bytes)
    : inputs_(inputs), machines_(inputs.machines.get_machine_count()) {
  for (uint32_t index = 0; index < free_bytes.size(); ++index) {
    const auto machine = static_cast<MachineIndex>(inputs.ring.get_machine_index(index));
    const auto weight = static_cast<double>(inputs.ring.get_disks()[index].weight);
    disks_.push_back({.machine = machine,
                      .share = weight / inputs.machines.get_machine(machine).weight,
                      .free_bytes = free_bytes[index],
                      .is_unsettled = unsettled_disks[index]});
    machines_[machine].is_unsettled |= unsettled_disks[index];
  }
  layouts_.reserve(inputs.ranges.size());
}

void SetDiskAssigner::add_steps(StepSequence& steps) {
  const auto add_group_pass = [&](std::function<void(const RangeGroup&)> visit) {
    steps.add_pass(inputs_.groups, kAssignedGroupsPerStep, [this, visit = std::move(visit)](size_t index) {
      count_group_loads(inputs_.groups[index], 1);
      visit(inputs_.groups[index]);
      count_group_loads(inputs_.groups[index], -1);
    });
  };
  steps.add_pass(inputs_.ranges, kIndexedRangesPerStep, [this](size_t index) { add_range(index); });
  add_group_pass([this](const RangeGroup& group) {
    for (const uint32_t index : group.range_indexes) assign_incoming_fragments(index);
  });
  add_group_pass([this](const RangeGroup& group) { even_out_disks(group, true); });
  add_group_pass([this](const RangeGroup& group) { even_out_disks(group, false); });
  steps.add_pass(inputs_.groups, kAssignedGroupsPerStep, [this](size_t index) { add_moves(inputs_.groups[index]); });
}

// A range with a disk that is not on the ring is in no group.
void SetDiskAssigner::add_range(size_t range_index) {
  DiskLayout& layout = layouts_.emplace_back();
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const auto found = inputs_.disk_indexes.find(inputs_.ranges[range_index].layout[index]);
    if (found == inputs_.disk_indexes.end()) continue;
    layout[index] = found->second;
    add_load(found->second, inputs_.planned_ranges[range_index].size, 0);
  }
}

void SetDiskAssigner::count_group_loads(const RangeGroup& group, double sign) {
  for (const uint32_t index : group.range_indexes) {
    for (const uint32_t disk_index : layouts_[index])
      add_load(disk_index, 0, sign * inputs_.planned_ranges[index].size);
  }
}

// A range moves wholly or not at all, because a part of its moves could exceed the rack limit.
void SetDiskAssigner::assign_incoming_fragments(size_t range_index) {
  DiskLayout targets = layouts_[range_index];
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const MachineIndex machine = inputs_.planned_ranges[range_index].machines[index];
    if (disks_[targets[index]].machine == machine) continue;
    const std::optional<uint32_t> target = find_target(machine, range_index, [](const Disk&) { return true; });
    if (!target) {
      ++plan_.postponed_range_count;
      return;
    }
    targets[index] = *target;
  }
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (targets[index] != layouts_[range_index][index]) move_fragment(range_index, index, targets[index]);
  }
}

void SetDiskAssigner::even_out_disks(const RangeGroup& group, bool keeps_group_even) {
  for (const uint32_t range_index : group.range_indexes) {
    if (!inputs_.ranges[range_index].is_movable) continue;
    const double size = inputs_.planned_ranges[range_index].size;
    for (size_t index = 0; index < kFragmentCount; ++index) {
      const Disk& source = disks_[layouts_[range_index][index]];
      if (!machines_[source.machine].is_unsettled || get_surplus(source) <= 0) continue;
      // The errors of the first map and of incoming fragments are a few ranges, and not worth a move.
      const double tolerance = std::max(size / 2, kToleratedDiskError * source.share * machines_[source.machine].load);
      const auto is_improvement = [&](const Disk& target) {
        const double group_gap = get_group_surplus(source) - get_group_surplus(target);
        return ((source.is_unsettled && get_surplus(source) > tolerance) ||
                (target.is_unsettled && -get_surplus(target) > tolerance)) &&
               get_surplus(target) < 0 && get_surplus(source) - get_surplus(target) > size &&
               (!keeps_group_even || (group_gap > size && get_group_surplus(source) > 0));
      };
      if (const auto target = find_target(source.machine, range_index, is_improvement)) {
        move_fragment(range_index, index, *target);
      }
    }
  }
}

// Between disks that are equal within the group, the load on the machine decides, so rounding errors do not add up.
template <typename Predicate>
std::optional<uint32_t> SetDiskAssigner::find_target(MachineIndex machine, size_t range_index,
                                                     Predicate is_allowed) const {
  const double size = inputs_.planned_ranges[range_index].size;
  std::optional<uint32_t> best;
  double best_cost = 0;
  for (const uint32_t index : inputs_.machines.get_machine(machine).disk_indexes) {
    const Disk& disk = disks_[index];
    if (disk.free_bytes <= inputs_.ranges[range_index].stored_bytes || !is_allowed(disk)) continue;
    const double surplus = get_surplus(disk);
    const double cost = get_group_surplus(disk) + size / 2 * surplus / (std::abs(surplus) + size);
    if (best && cost >= best_cost) continue;
    best = index;
    best_cost = cost;
  }
  return best;
}

// Space that a move vacates is free only after the plan.
void SetDiskAssigner::move_fragment(size_t range_index, size_t fragment_index, uint32_t target) {
  const uint32_t source = std::exchange(layouts_[range_index][fragment_index], target);
  const uint32_t current = get_current_disk(range_index, fragment_index);
  if (source != current) disks_[source].free_bytes += inputs_.ranges[range_index].stored_bytes;
  if (target != current) disks_[target].free_bytes -= inputs_.ranges[range_index].stored_bytes;
  const double size = inputs_.planned_ranges[range_index].size;
  add_load(source, -size, -size);
  add_load(target, size, size);
}

void SetDiskAssigner::add_load(uint32_t disk_index, double load, double group_load) {
  Disk& disk = disks_[disk_index];
  disk.load += load;
  disk.group_load += group_load;
  machines_[disk.machine].load += load;
  machines_[disk.machine].group_load += group_load;
}

uint32_t SetDiskAssigner::get_current_disk(size_t range_index, size_t fragment_index) const {
  return inputs_.disk_indexes.at(inputs_.ranges[range_index].layout[fragment_index]);
}

void SetDiskAssigner::add_moves(const RangeGroup& group) {
  for (const uint32_t range_index : group.range_indexes) {
    Layout targets{};
    for (size_t index = 0; index < kFragmentCount; ++index) {
      const DiskId disk = inputs_.ring.get_disks()[layouts_[range_index][index]].id;
      if (disk != inputs_.ranges[range_index].layout[index]) targets[index] = disk;
    }
    if (targets != Layout{}) plan_.moves.push_back({range_index, targets});
  }
}

}  // namespace strew
