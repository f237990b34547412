// Chooses the moves that return ranges to their machine sets, and bring machines and disks to their shares by weight.
//
// A machine's load changes only by whole slots: it joins or leaves a set with all of the set's ranges. So a rebalance
// adds no combination of machines that could lose a stripe.
//
// Invariants:
// - A machine is unsettled if one of its disks is. Each move has an unsettled machine as its source or target.
// - A fragment index moves at most once, and never to a machine that holds another index before or after the plan.
// - No move takes a range over the rack limit.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "placement/range_groups.h"
#include "placement/rebalance_planner.h"
#include "placement/set_disk_assigner.h"

namespace strew {

// The work comes in steps of about a millisecond, so that the caller can interleave other work.
class SetRebalancePlanner {
 public:
  // ring has the disks that may hold data, on at least kMinMachineCountForSets machines. ranges is the whole map. Both
  // outlive the planner. free_bytes is parallel to the ring's disks, and limits the moves to each. With creates_sets,
  // which requires that all machines are unsettled, a map that has no sets gets them.
  SetRebalancePlanner(const Ring& ring, const std::vector<MeasuredRange>& ranges,
                      const std::set<DiskId>& unsettled_disks, std::vector<uint64_t> free_bytes, bool creates_sets);
  SetRebalancePlanner(const SetRebalancePlanner&) = delete;
  SetRebalancePlanner& operator=(const SetRebalancePlanner&) = delete;

  // Returns false when the plan is complete.
  bool run_step() { return steps_.run_step(); }

  // False if most ranges are in no set, and creates_sets was false. There is no plan then.
  bool has_sets() const { return assigner_.has_value(); }
  // Requires has_sets(). The moves of a set are adjacent, so an interrupted plan leaves few sets half changed.
  RebalancePlan take_plan() { return assigner_->take_plan(); }

 private:
  struct Machine {
    double load = 0;  // The sum of the sizes of its ranges.
    bool is_unsettled = false;
    bool is_exhausted = false;  // No substitution brings it closer to its share.
  };
  struct GroupState {
    MachineSet previous_members{};
    FragmentSet enforced_slots;  // All ranges of the group get these members.
    double size = 0;             // Of its movable ranges.
  };
  struct Substitution {
    size_t group_index = 0;
    size_t slot = 0;
    double cost = 0;
  };

  void add_range(size_t range_index);
  void add_planning_steps();
  void add_group(size_t group_index);
  void fill_vacancies(size_t group_index);
  // Returns false when no unsettled machine can come closer to its share.
  bool substitute_next_member();
  // Returns the best slot for joining. leaving is the member that it replaces, or kNoMachine for any.
  std::optional<Substitution> find_substitution(MachineIndex joining, MachineIndex leaving);
  // 1 for a group of the mean extent.
  float get_pair_weight(const RangeGroup& group);
  // The marginal cost of the pair, with added_count more sets.
  double get_pair_cost(MachineIndex left, MachineIndex right, float added_count) const;
  double sum_pair_costs(const MachineSet& members, MachineIndex machine, float added_count) const;
  double get_surplus(MachineIndex machine) const;
  void set_member(size_t group_index, size_t slot, MachineIndex machine);
  // Derives the planned machines of the group's ranges from its enforced slots.
  void update_ranges(size_t group_index);
  MachineSet plan_machines(const MachineSet& current, const MachineSet& members, const GroupState& state) const;

  const Ring& ring_;
  const std::vector<MeasuredRange>& ranges_;
  std::vector<uint64_t> free_bytes_;
  bool creates_sets_;
  size_t set_count_;
  MachineTable table_;
  std::vector<Machine> machines_;
  std::vector<bool> unsettled_disks_;  // Parallel to the ring's disks.
  DiskIndexes disk_indexes_;
  double total_bytes_ = 0;                    // Of one fragment index.
  double projected_bytes_ = 0;                // The same, for future writes.
  std::vector<GroupedRange> current_ranges_;  // Both are parallel to ranges_.
  std::vector<PlannedRange> planned_ranges_;
  RangeGrouper grouper_;
  std::vector<GroupState> states_;  // Parallel to the groups.
  uint64_t search_count_ = 0;
  size_t max_examined_count_ = 0;  // The groups that one search compares.
  std::optional<SetDiskAssigner> assigner_;
  StepSequence steps_;
};

}  // namespace strew
