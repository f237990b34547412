// Gives the ranges of the first map their machine sets in turn, and a disk of each member.
//
// A disk is drawn from its machine's virtual points, under a load bound within the set. So each disk has its share of
// every set of its machine, and the balance of the pairs of machines carries over to the senders of its rebuild.
#pragma once

#include <vector>

#include "placement/machine_sets.h"

namespace strew {

class SetLayoutBuilder {
 public:
  // ring outlives the builder. set_count is positive.
  SetLayoutBuilder(const Ring& ring, uint32_t set_count);

  // Returns false when the sets are complete.
  bool run_set_step() { return set_builder_.run_step(); }
  // Returns the layout of the next range. Completes the sets first.
  Layout build_next_layout();

 private:
  struct Machine {
    std::vector<uint32_t> disk_indexes;
    std::vector<uint32_t> points;  // Each is an index into disk_indexes.
    std::vector<float> disk_shares;
    std::vector<uint32_t> range_counts;
    uint32_t range_count = 0;
  };

  // set_counts has the ranges of each of the machine's disks in the set, which had round_index ranges so far.
  static size_t choose_disk(const Machine& machine, std::span<const uint32_t> set_counts, uint32_t round_index,
                            uint64_t key);

  const Ring& ring_;
  uint32_t set_count_;
  MachineSetBuilder set_builder_;
  std::vector<Machine> machines_;
  std::vector<uint32_t> set_range_counts_;  // By set, member and disk.
  size_t next_count_index_ = 0;
  uint32_t next_range_index_ = 0;
};

}  // namespace strew
