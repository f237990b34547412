// Recognizes the machine sets in the layouts of a map. They are not stored: the ranges of a set are evidence enough.
//
// A range that a rebuild has moved still shares 10 or 11 machines with its set, and far fewer with any other. A machine
// that few ranges of a group contain is no member of its set, so a lost machine leaves a vacant slot.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "placement/machine_sets.h"
#include "placement/step_sequence.h"

namespace strew {

struct GroupedRange {
  MachineSet machines{};
  double extent = 0;  // Its part of the ring, times the intended number of sets. 0 excludes it from all groups.
};

struct RangeGroup {
  MachineSet members{};  // kNoMachine is a vacant slot.
  std::vector<uint32_t> range_indexes;
  double extent = 0;
};

// Finds the set that has the most machines in common with a layout, in a time that the cluster's size does not affect.
class SetIndex {
 public:
  struct Match {
    uint32_t set_index = 0;
    size_t common_count = 0;  // 0 if no set has 2 of the machines.
  };

  explicit SetIndex(size_t machine_count) : set_indexes_by_pair_(machine_count * machine_count / 2) {}

  void add_set(uint32_t set_index, const MachineSet& set);
  void remove_set(uint32_t set_index, const MachineSet& set);
  Match find_closest_set(const MachineSet& machines);

 private:
  template <typename Visitor>
  void visit_pairs(const MachineSet& set, Visitor visit);

  std::vector<std::vector<uint32_t>> set_indexes_by_pair_;
  std::vector<uint8_t> common_pair_counts_;  // By set. All 0 between calls.
};

class RangeGrouper {
 public:
  // machines and ranges outlive the grouper. The extents of ranges total at most set_count.
  RangeGrouper(const MachineTable& machines, const std::vector<GroupedRange>& ranges, size_t set_count);

  // Appends the steps that find the groups, each of about one set's extent.
  void add_recognition(StepSequence& steps);
  // Appends the steps that build new sets for the ranges without a group, and give each range the closest one.
  void add_completion(StepSequence& steps);

  std::vector<RangeGroup>& get_groups() { return groups_; }
  // The part of the ring that belongs to a group.
  double compute_grouped_fraction() const;

 private:
  void assign_stray(uint32_t range_index);
  void accept_group(RangeGroup& group);
  MachineSet find_members(const RangeGroup& group) const;
  void start_set_builder();
  void assign_ungrouped_range(uint32_t range_index);

  const MachineTable& machines_;
  const std::vector<GroupedRange>& ranges_;
  size_t set_count_;
  absl::flat_hash_map<MachineSet, double> extents_by_set_;  // Never iterated.
  absl::flat_hash_map<MachineSet, uint32_t> group_indexes_by_set_;
  std::deque<uint32_t> stray_indexes_;     // The ranges whose exact machines few others share.
  std::vector<uint32_t> distant_indexes_;  // The strays that are close to no set.
  std::vector<uint32_t> ungrouped_indexes_;
  double remainder_extent_ = 0;  // Of the ranges whose exact machines many others share.
  SetIndex index_;
  std::vector<RangeGroup> candidates_;
  std::vector<RangeGroup> groups_;
  std::optional<MachineSetBuilder> builder_;
  size_t first_open_index_ = 0;  // No earlier group takes an ungrouped range.
  double max_new_extent_ = 0;
};

}  // namespace strew
