// The chance that 5 machines, drawn at random, hold 5 fragments of one range, which is one more than a stripe survives.
//
// The combinations of 5 machines in all sets are too many to list, and overlap. So a sample of them is drawn from the
// sets, and each counts as one over the number of sets that contain it (the estimator of Karp and Luby).
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <bitset>
#include <deque>
#include <vector>

#include "placement/range.h"

namespace strew {

inline constexpr size_t kFatalMachineCount = kParityFragmentCount + 1;

class LossRiskEstimator {
 public:
  using Machines = std::array<MachineId, kFragmentCount>;

  explicit LossRiskEstimator(size_t range_count) { set_hashes_.reserve(range_count); }
  LossRiskEstimator(const LossRiskEstimator&) = delete;
  LossRiskEstimator& operator=(const LossRiskEstimator&) = delete;

  // All ranges are added before the first step.
  void add_range(Machines machines);
  // Takes about a millisecond. Returns false when the estimate is complete.
  bool run_step();

  size_t get_set_count() const { return sets_.size(); }
  // Of those that hold a fragment.
  size_t get_machine_count() const;
  // Its standard error is under 5% of its value, and 0 if no two sets share 5 machines.
  double get_loss_probability() const;

 private:
  static constexpr size_t kSampleCount = 1024;
  using Samples = std::bitset<kSampleCount>;

  void draw_samples();
  void count_contained_samples(const Machines& set);

  absl::flat_hash_set<uint64_t> set_hashes_;
  std::deque<Machines> sets_;
  std::vector<bool> is_machine_used_;  // Both are indexed by ID.
  std::vector<Samples> samples_by_machine_;
  std::vector<uint32_t> containing_set_counts_;  // By sample.
  size_t next_set_index_ = 0;
};

}  // namespace strew
