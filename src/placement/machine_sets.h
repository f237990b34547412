// Balanced sets of 12 machines, which all ranges share (journal/design/machine-sets.md).
//
// A stripe is lost when 5 machines of its set fail, so few sets make a loss rare. The other members of a failed disk's
// sets send its rebuild, so all pairs of machines must share about equally many sets.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "placement/ring.h"

namespace strew {

// In a smaller cluster nearly every 5 machines share a set anyway, and a rebuild needs varied layouts for its targets.
inline constexpr size_t kMinMachineCountForSets = 32;

// A machine's number in a ring (Ring::get_machine_index).
using MachineIndex = uint16_t;
inline constexpr MachineIndex kNoMachine = UINT16_MAX;
using MachineSet = std::array<MachineIndex, kFragmentCount>;

bool has_member(const MachineSet& set, MachineIndex machine);

// The cost of a pair that shares count sets, less its cost with one fewer. It rises steeply above expected_count.
float get_marginal_pair_cost(float count, float expected_count);

// Returns 0 below kMinMachineCountForSets, and otherwise a number that about divides range_count.
uint32_t choose_machine_set_count(size_t machine_count, size_t range_count);

struct SetMachine {
  RackId rack{};     // RackId{} if the rack limit does not apply.
  double share = 0;  // The fraction of all ranges that should contain it.
  double weight = 0;
  std::vector<uint32_t> disk_indexes;
};

// The machines of a ring, and how many sets each pair of them shares.
class MachineTable {
 public:
  explicit MachineTable(const Ring& ring);

  MachineIndex get_machine_count() const { return static_cast<MachineIndex>(machines_.size()); }
  const SetMachine& get_machine(MachineIndex machine) const { return machines_[machine]; }
  // Whether machine may take the slot, beside the other members of set, which may be kNoMachine.
  bool allows_member(const MachineSet& set, size_t slot, MachineIndex machine) const;

  // A negative weight removes the set.
  void add_set(const MachineSet& set, float weight);
  // Replaces a member of a set that was added with this weight. Either machine may be kNoMachine.
  void replace_member(MachineSet& set, size_t slot, MachineIndex machine, float weight);
  std::span<const float> get_pair_counts(MachineIndex machine) const {
    return std::span(pair_counts_).subspan(size_t{machine} * machines_.size(), machines_.size());
  }
  // The fraction of all sets that should contain two machines is the product of their factors.
  std::span<const float> get_pair_factors() const { return pair_factors_; }

 private:
  void add_pairs(const MachineSet& set, size_t slot, float weight);

  std::vector<SetMachine> machines_;
  std::vector<float> pair_counts_;
  std::vector<float> pair_factors_;
};

// Adds sets until there are set_count, in steps of at most a millisecond. The result depends only on its arguments.
class MachineSetBuilder {
 public:
  // existing_sets do not change, and may have vacant slots. machines has no sets, and can fill one within the rack
  // limit.
  MachineSetBuilder(MachineTable machines, std::vector<MachineSet> existing_sets, size_t set_count);

  // Returns false when the sets are complete.
  bool run_step();
  // The existing ones come first.
  const std::vector<MachineSet>& get_sets() const { return sets_; }

 private:
  void add_greedy_set();
  // Adds to costs, by machine, the rise of the cost of its pair with member if they shared one more set.
  void add_pair_costs(MachineIndex member, std::span<float> costs) const;
  // The marginal costs of the slot's pairs, with added_count more sets each.
  float sum_pair_costs(const MachineSet& set, size_t slot, float added_count) const;
  bool has_excessive_pair(const MachineSet& set, size_t slot) const;
  // Exchanges the slot's member with a member of another set, if that lowers the cost.
  void swap_member(size_t set_index, size_t slot);
  float get_expected_count(MachineIndex left, MachineIndex right) const;

  MachineTable machines_;
  std::vector<MachineSet> sets_;
  size_t existing_count_;
  size_t set_count_;
  std::vector<float> membership_counts_;            // By machine.
  std::vector<std::vector<uint32_t>> set_indexes_;  // By machine: its sets, without the existing ones.
  size_t next_set_index_;                           // Of the current pass of swaps.
  size_t attempt_count_ = 0;
  size_t pass_attempt_count_ = 0;  // At the start of the pass.
  bool is_finished_ = false;
};

}  // namespace strew
