#include "placement/loss_risk.h"

#include <algorithm>

#include "placement/ring.h"

namespace strew {
namespace {

constexpr size_t kCountedSetsPerStep = 1024;

}  // namespace

void LossRiskEstimator::add_range(Machines machines) {
  std::ranges::sort(machines);
  uint64_t hash = 0;
  for (const MachineId machine : machines) hash = hash_pair(hash, std::to_underlying(machine));
  if (!set_hashes_.insert(hash).second) return;
  sets_.push_back(machines);
  is_machine_used_.resize(std::max(is_machine_used_.size(), std::to_underlying(machines.back()) + size_t{1}));
  for (const MachineId machine : machines) is_machine_used_[std::to_underlying(machine)] = true;
}

bool LossRiskEstimator::run_step() {
  if (next_set_index_ == sets_.size()) return false;
  if (next_set_index_ == 0) draw_samples();
  const size_t end = std::min(sets_.size(), next_set_index_ + kCountedSetsPerStep);
  while (next_set_index_ < end) count_contained_samples(sets_[next_set_index_++]);
  return true;
}

void LossRiskEstimator::draw_samples() {
  samples_by_machine_.resize(is_machine_used_.size());
  containing_set_counts_.resize(kSampleCount);
  for (size_t sample = 0; sample < kSampleCount; ++sample) {
    Machines set = sets_[hash_pair(sample, kFragmentCount) % sets_.size()];
    for (size_t index = 0; index < kFatalMachineCount; ++index) {
      std::swap(set[index], set[index + hash_pair(sample, index) % (kFragmentCount - index)]);
      samples_by_machine_[std::to_underlying(set[index])].set(sample);
    }
  }
}

void LossRiskEstimator::count_contained_samples(const Machines& set) {
  // Entry n has the samples with more than n machines in the set.
  std::array<Samples, kFatalMachineCount> matches{};
  for (const MachineId machine : set) {
    const Samples& samples = samples_by_machine_[std::to_underlying(machine)];
    for (size_t count = kFatalMachineCount - 1; count > 0; --count) matches[count] |= matches[count - 1] & samples;
    matches[0] |= samples;
  }
  if (matches.back().none()) return;
  for (size_t sample = 0; sample < kSampleCount; ++sample)
    containing_set_counts_[sample] += matches.back()[sample] ? 1 : 0;
}

size_t LossRiskEstimator::get_machine_count() const { return std::ranges::count(is_machine_used_, true); }

double LossRiskEstimator::get_loss_probability() const {
  if (sets_.empty()) return 0;
  if (get_machine_count() <= kFragmentCount) return 1;
  double probability = 0;
  for (const uint32_t count : containing_set_counts_) probability += static_cast<double>(sets_.size()) / count;
  for (size_t index = 0; index < kFatalMachineCount; ++index) {
    probability *= static_cast<double>(kFragmentCount - index) / static_cast<double>(get_machine_count() - index);
  }
  return std::min(1.0, probability / kSampleCount);
}

}  // namespace strew
