#include "placement/set_layout_builder.h"

#include <algorithm>
#include <limits>

namespace strew {

SetLayoutBuilder::SetLayoutBuilder(const Ring& ring, uint32_t set_count)
    : ring_(ring),
      set_count_(set_count),
      set_builder_(MachineTable(ring), {}, set_count),
      machines_(ring.get_machine_count()) {
  std::vector<uint32_t> offsets;
  for (uint32_t index = 0; index < ring.get_disks().size(); ++index) {
    Machine& machine = machines_[ring.get_machine_index(index)];
    offsets.push_back(static_cast<uint32_t>(machine.disk_indexes.size()));
    machine.disk_indexes.push_back(index);
    machine.range_counts.push_back(0);
  }
  for (const Ring::Point& point : ring.get_points()) {
    machines_[ring.get_machine_index(point.disk_index)].points.push_back(offsets[point.disk_index]);
  }
  for (Machine& machine : machines_) {
    double weight = 0;
    for (const uint32_t index : machine.disk_indexes) weight += static_cast<double>(ring.get_disks()[index].weight);
    for (const uint32_t index : machine.disk_indexes) {
      machine.disk_shares.push_back(static_cast<float>(static_cast<double>(ring.get_disks()[index].weight) / weight));
    }
  }
}

// Adjacent ranges have different sets, so that a pass in ring order, such as scrub, uses all machines.
Layout SetLayoutBuilder::build_next_layout() {
  while (set_builder_.run_step()) continue;
  const uint32_t set_index = next_range_index_ % set_count_;
  const uint32_t round_index = next_range_index_ / set_count_;
  if (set_index == 0) next_count_index_ = 0;
  const uint64_t key = hash_pair(next_range_index_++, 0);
  Layout layout;
  for (size_t slot = 0; slot < kFragmentCount; ++slot) {
    Machine& machine = machines_[set_builder_.get_sets()[set_index][slot]];
    if (round_index == 0) set_range_counts_.resize(next_count_index_ + machine.disk_indexes.size());
    const std::span set_counts = std::span(set_range_counts_).subspan(next_count_index_, machine.disk_indexes.size());
    next_count_index_ += set_counts.size();
    const size_t offset = choose_disk(machine, set_counts, round_index, hash_pair(key, slot));
    ++set_counts[offset];
    ++machine.range_counts[offset];
    ++machine.range_count;
    // The rotation spreads each member over data and parity fragments.
    layout[(slot + key % kFragmentCount) % kFragmentCount] = ring_.get_disks()[machine.disk_indexes[offset]].id;
  }
  return layout;
}

// From the disk of a random point on, returns the first that is within its share of the set and of the machine.
size_t SetLayoutBuilder::choose_disk(const Machine& machine, std::span<const uint32_t> set_counts, uint32_t round_index,
                                     uint64_t key) {
  // A disk that is this many ranges ahead on its machine is passed over, even for one that is ahead in the set.
  constexpr float kSetExcessCost = 4;
  size_t offset = machine.points[(key >> 32) * machine.points.size() >> 32];
  size_t best_offset = offset;
  float best_cost = std::numeric_limits<float>::infinity();
  for (size_t count = 0; count < set_counts.size() && best_cost > 0; ++count) {
    const float share = machine.disk_shares[offset];
    const float set_excess = static_cast<float>(set_counts[offset]) - share * static_cast<float>(round_index + 1);
    const float excess =
        static_cast<float>(machine.range_counts[offset]) - share * static_cast<float>(machine.range_count + 1);
    const float cost = std::max(excess, 0.0F) + (set_excess < 0 ? 0 : kSetExcessCost * (1 + set_excess));
    if (cost < best_cost) {
      best_cost = cost;
      best_offset = offset;
    }
    if (++offset == set_counts.size()) offset = 0;
  }
  return best_offset;
}

}  // namespace strew
