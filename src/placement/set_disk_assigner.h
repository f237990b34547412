// Chooses the disks for the machines that SetRebalancePlanner has planned, and evens out the disks of each machine.
//
// Each disk gets its share of every set of its machine. Otherwise few machines would send its rebuild.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "placement/range_groups.h"
#include "placement/rebalance_planner.h"

namespace strew {

using DiskIndexes = absl::flat_hash_map<DiskId, uint32_t>;  // Into the disks of a ring. Never iterated.

struct PlannedRange {
  MachineSet machines{};  // By fragment index.
  double size = 0;
};

class SetDiskAssigner {
 public:
  // All of these outlive the assigner. planned_ranges is parallel to ranges.
  struct Inputs {
    const Ring& ring;
    const MachineTable& machines;
    const DiskIndexes& disk_indexes;
    const std::vector<MeasuredRange>& ranges;
    const std::vector<PlannedRange>& planned_ranges;
    const std::vector<RangeGroup>& groups;
  };

  // Both vectors are parallel to the ring's disks. A move within a machine has an unsettled source or target.
  SetDiskAssigner(Inputs inputs, const std::vector<bool>& unsettled_disks, const std::vector<uint64_t>& free_bytes);

  void add_steps(StepSequence& steps);
  RebalancePlan take_plan() { return std::move(plan_); }

 private:
  using DiskLayout = std::array<uint32_t, kFragmentCount>;  // Indexes into the ring's disks.
  struct Disk {
    MachineIndex machine = 0;
    double share = 0;  // Of its machine.
    double load = 0;
    double group_load = 0;  // Within the current group.
    uint64_t free_bytes = 0;
    bool is_unsettled = false;
  };
  struct Machine {
    double load = 0;
    double group_load = 0;
    bool is_unsettled = false;
  };

  void add_range(size_t range_index);
  void count_group_loads(const RangeGroup& group, double sign);
  void assign_incoming_fragments(size_t range_index);
  // Moves fragments within their unsettled machines. With keeps_group_even, only those that also even out the group.
  void even_out_disks(const RangeGroup& group, bool keeps_group_even);
  // Returns the disk of the machine that is furthest below its share of the group, and has free space for the range.
  template <typename Predicate>
  std::optional<uint32_t> find_target(MachineIndex machine, size_t range_index, Predicate is_allowed) const;
  void move_fragment(size_t range_index, size_t fragment_index, uint32_t target);
  void add_load(uint32_t disk_index, double load, double group_load);
  double get_surplus(const Disk& disk) const { return disk.load - disk.share * machines_[disk.machine].load; }
  double get_group_surplus(const Disk& disk) const {
    return disk.group_load - disk.share * machines_[disk.machine].group_load;
  }
  uint32_t get_current_disk(size_t range_index, size_t fragment_index) const;
  void add_moves(const RangeGroup& group);

  Inputs inputs_;
  std::vector<Disk> disks_;
  std::vector<Machine> machines_;
  std::vector<DiskLayout> layouts_;  // Parallel to the ranges.
  RebalancePlan plan_;
};

}  // namespace strew
