#include "controller/repair/repair_assessment.h"

#include <algorithm>

namespace strew {

void DiskIndex::set_disk(const DiskEntry& disk) {
  const size_t index = std::to_underlying(disk.id);
  if (index >= disks_.size()) disks_.resize(index + 1, unknown_);
  disks_[index] = disk;
}

RangeAssessment assess_range(const Range& range, const DiskIndex& disks) {
  RangeAssessment result;
  std::array<MachineId, kFragmentCount> machines{};
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const DiskEntry& disk = disks.get_disk(range.layout[index]);
    if (disk.state == wire::DISK_FAILED) {
      result.failed.set(index);
      result.removed[index] = disk.is_removed;
      continue;
    }
    (disk.is_silent ? result.silent : result.reachable).set(index);
    if (is_impaired(disk)) result.impaired.set(index);
    if (disk.is_briefly_silent) result.briefly_silent.set(index);
    if (disk.state == wire::DISK_DRAINING) result.draining.set(index);
    if (std::ranges::count(machines, disk.machine) != 0) result.colocated.set(index);
    machines[index] = disk.machine;
  }
  FragmentSet reachable_homes;
  FragmentSet other_homes;
  for (const FormerHome& home : range.former_homes) {
    const DiskEntry& disk = disks.get_disk(home.disk);
    // The later homes of an index are targets that were replaced before they had all fragments.
    if (!result.moving[home.fragment_index] && !is_reachable(disk)) {
      result.rebuilding.set(home.fragment_index);
      result.rebuilding_silent[home.fragment_index] = disk.state != wire::DISK_FAILED;
    }
    if (!result.moving[home.fragment_index] && is_reachable(disk)) machines[home.fragment_index] = disk.machine;
    result.moving.set(home.fragment_index);
    if (is_reachable(disk)) reachable_homes.set(home.fragment_index);
    if (disk.state != wire::DISK_DRAINING && !(home.is_copy_source && is_reachable(disk)))
      other_homes.set(home.fragment_index);
  }
  for (size_t index = 1; index < kFragmentCount && result.moving.any(); ++index) {
    result.colocated_sources[index] =
        machines[index] != MachineId{} && std::count(machines.begin(), machines.begin() + index, machines[index]) != 0;
  }
  result.copying = result.moving & ~other_homes;
  result.sources = result.reachable | reachable_homes;
  return result;
}

void record_move(Range& range, size_t fragment_index, DiskId target, bool is_copy) {
  const auto index = static_cast<uint8_t>(fragment_index);
  std::erase(range.former_homes, FormerHome{index, target});
  range.former_homes.push_back({index, std::exchange(range.layout[index], target), is_copy});
}

}  // namespace strew
