// The failure of a disk of the initial map, and the best balance that any choice of targets can reach for it.
#pragma once

#include <cmath>

#include "placement/initial_map.h"
#include "tests/unit/placement/rebuild_model.h"

namespace strew {

enum class Weights : uint8_t { kEqual, kAlternating, kRandom };

// Mixed weights are 1 and 2. They give equal machines if they alternate and disks_per_machine is even.
inline Ring make_weighted_ring(uint32_t machine_count, uint32_t disks_per_machine, Weights weights, uint64_t seed) {
  return make_ring(machine_count, disks_per_machine, [&](uint32_t index) {
    const uint64_t selector = weights == Weights::kRandom ? hash_pair(index, seed) : index;
    return (weights == Weights::kEqual ? 1 : 1 + selector % 2) * 64 * kGiB;
  });
}

class DiskFailure {
 public:
  // The disk has fragment_count full fragments at random positions. ring has few machines, and outlives this object.
  DiskFailure(const Ring& ring, uint64_t fragment_count, uint64_t seed) : ring_(ring) {
    std::mt19937_64 random(seed);
    failed_disk_ = ring.get_disks()[random() % ring.get_disks().size()].id;
    for (InitialMapBuilder builder(ring, choose_range_count(ring, 4800)); !builder.is_finished();) {
      const Range range = builder.build_next_range();
      const auto* const member = std::ranges::find(range.layout, failed_disk_);
      if (member == range.layout.end()) continue;
      requests_.push_back({.range = range, .machines = get_machines(ring, range.layout)});
      requests_.back().fragments.set(member - range.layout.begin());
    }
    for (uint64_t count = 0; count < fragment_count; ++count) {
      MoveRequest& request = requests_[random() % requests_.size()];
      const auto offset = static_cast<RingPosition>(random() % (request.range.last - request.range.first));
      request.chunks.push_back({request.range.first + offset, kFullFragmentBytes});
      request.stored_bytes += kFullFragmentBytes;
    }
    count_confined_fragments();
    compute_fair_shares(fragment_count);
  }

  const std::vector<MoveRequest>& get_requests() const { return requests_; }
  std::vector<std::vector<PlannedPiece>> plan_rebuild() const {
    return plan_moves(ring_, make_targets(ring_, failed_disk_), requests_);
  }

  // Returns the highest multiple of its fair share that a disk receives.
  double compute_max_ratio(const std::vector<std::vector<PlannedPiece>>& plans) const {
    const std::vector<double> bytes = sum_bytes_by_disk(ring_, plans);
    double max_ratio = 0;
    for (size_t index = 0; index < bytes.size(); ++index) {
      if (bytes[index] > 0) max_ratio = std::max(max_ratio, bytes[index] / kFullFragmentBytes / fair_shares_[index]);
    }
    return max_ratio;
  }

  // By Hall's theorem, an assignment exists if every set of machines can take the fragments that are confined to it.
  bool is_ratio_feasible(double ratio) const {
    std::vector<double> capacities(confined_counts_.size());
    for (uint32_t index = 0; index < fair_shares_.size(); ++index) {
      capacities[1U << ring_.get_machine_index(index)] += std::floor(ratio * fair_shares_[index]);
    }
    sum_over_subsets(capacities);
    return std::ranges::equal(confined_counts_, capacities, std::less_equal());
  }

 private:
  // values is indexed by a bit mask of machines.
  static void sum_over_subsets(std::vector<double>& values) {
    for (size_t bit = 1; bit < values.size(); bit *= 2) {
      for (size_t mask = 0; mask < values.size(); ++mask) values[mask] += (mask & bit) != 0 ? values[mask ^ bit] : 0;
    }
  }

  void count_confined_fragments() {
    confined_counts_.resize(size_t{1} << ring_.get_machine_count());
    for (const MoveRequest& request : requests_) {
      size_t mask = confined_counts_.size() - 1;
      for (const DiskId disk : request.range.layout) {
        if (disk != failed_disk_) mask &= ~(size_t{1} << ring_.get_machine_index(get_disk_index(disk)));
      }
      confined_counts_[mask] += static_cast<double>(request.chunks.size());
      if (!request.chunks.empty()) eligible_machines_ |= mask;
    }
    sum_over_subsets(confined_counts_);
  }

  void compute_fair_shares(uint64_t fragment_count) {
    for (uint32_t index = 0; const RingDisk& disk : ring_.get_disks()) {
      const bool is_eligible = (eligible_machines_ >> ring_.get_machine_index(index++) & 1) != 0;
      fair_shares_.push_back(is_eligible && disk.id != failed_disk_ ? static_cast<double>(disk.weight) : 0);
    }
    const double total_weight = std::accumulate(fair_shares_.begin(), fair_shares_.end(), 0.0);
    for (double& share : fair_shares_) {
      if (share > 0) share = std::max(1.0, static_cast<double>(fragment_count) * share / total_weight);
    }
  }

  const Ring& ring_;
  DiskId failed_disk_{};
  std::vector<MoveRequest> requests_;
  std::vector<double> confined_counts_;  // By set of machines: the fragments that no other machine can take.
  size_t eligible_machines_ = 0;
  std::vector<double> fair_shares_;  // In fragments, by disk index.
};

}  // namespace strew
