// Builds the first placement map: ranges of equal length, with each disk in a number that matches its weight.
// A large cluster uses machine sets (set_layout_builder.h). In a small one, each range draws its own machines.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "placement/ring.h"
#include "placement/set_layout_builder.h"

namespace strew {

// Returns the number of ranges for the ring's disks, whose weights are capacities in bytes. A disk of mean capacity is
// in max_ranges_per_disk of them, or in fewer if the disks are small or the machines few.
uint32_t choose_range_count(const Ring& ring, uint32_t max_ranges_per_disk);

// Produces the ranges one at a time, so that the caller can interleave other work.
class InitialMapBuilder {
 public:
  // ring has disks on at least 12 machines, and outlives the builder. A set_count of 0 gives a map without sets.
  InitialMapBuilder(const Ring& ring, uint32_t range_count, uint32_t set_count);
  InitialMapBuilder(const Ring& ring, uint32_t range_count)
      : InitialMapBuilder(ring, range_count, choose_machine_set_count(ring.get_machine_count(), range_count)) {}

  // Does a part of the work that the first range would otherwise wait for. Returns false when none was left.
  bool run_preparation_step() { return set_layouts_ && set_layouts_->run_set_step(); }
  bool is_finished() const { return next_index_ == range_count_; }
  // The ranges come in ascending position, with versions from 1.
  Range build_next_range();

 private:
  struct DiskLoad {
    float share = 0;  // The fraction of all ranges that should contain the disk.
    uint32_t range_count = 0;
    uint32_t machine_index = 0;
  };

  Layout draw_layout();
  uint32_t choose_disk(size_t fragment_index, std::span<const uint32_t> first_candidates) const;

  const Ring& ring_;
  uint32_t range_count_;
  uint32_t next_index_ = 0;
  std::optional<SetLayoutBuilder> set_layouts_;
  std::vector<DiskLoad> loads_;                       // Parallel to the ring's disks.
  std::vector<uint32_t> last_range_indexes_;          // By machine: the last range that it was chosen for.
  std::array<MachineId, kFragmentCount> machines_{};  // Of the range that is being built.
};

}  // namespace strew
