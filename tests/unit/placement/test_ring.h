#pragma once

#include <algorithm>
#include <vector>

#include "base/units.h"
#include "placement/ring.h"

namespace strew {

// Disk IDs run from 1, machine by machine. get_capacity takes a disk's index.
inline Ring make_ring(
    uint32_t machine_count, uint32_t disks_per_machine,
    const std::function<uint64_t(uint32_t)>& get_capacity = [](uint32_t) { return 4 * kGiB; }) {
  std::vector<RingDisk> disks;
  disks.reserve(machine_count * disks_per_machine);
  for (uint32_t index = 0; index < machine_count * disks_per_machine; ++index) {
    disks.push_back({DiskId{index + 1}, MachineId{index / disks_per_machine + 1}, get_capacity(index)});
  }
  return Ring(std::move(disks));
}

inline uint32_t get_disk_index(DiskId disk) { return std::to_underlying(disk) - 1; }

inline std::array<MachineId, kFragmentCount> get_machines(const Ring& ring, const Layout& layout) {
  std::array<MachineId, kFragmentCount> machines{};
  for (size_t index = 0; index < kFragmentCount; ++index) {
    machines[index] = ring.get_disks()[get_disk_index(layout[index])].machine;
  }
  return machines;
}

inline bool has_distinct_machines(const Ring& ring, const Layout& layout) {
  std::array machines = get_machines(ring, layout);
  std::ranges::sort(machines);
  return std::ranges::adjacent_find(machines) == machines.end();
}

}  // namespace strew
