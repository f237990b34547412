// A whole map that the product's builder and planners change, and the measures of its quality.
#pragma once

#include <random>

#include "base/result.h"
#include "placement/initial_map.h"
#include "placement/loss_risk.h"
#include "placement/map_rebalance_planner.h"
#include "placement/shares.h"
#include "tests/unit/placement/rebuild_model.h"

namespace strew {

class MapModel {
 public:
  static constexpr uint64_t kDiskBytes = 8'000'000'000'000;

  struct Shape {
    uint32_t machine_count = 200;
    uint32_t disks_per_machine = 12;
    uint32_t rack_count = 10;  // 0 for no labels.
    uint32_t ranges_per_disk = 4800;
    double fill = 0.7;
    bool has_sets = true;
    bool has_mixed_weights = false;  // Each machine's disks then have 1, 1.5 or 2 times kDiskBytes.
  };
  struct Quality {
    size_t set_count = 0;
    double loss_probability = 0;
    double max_fill_error = 0;       // Of any disk's bytes, or ranges if the map is empty, against its share.
    double mean_busiest_sender = 0;  // Over all disks: the busiest sender of its rebuild over the mean sender.
    double max_busiest_sender = 0;
    size_t invalid_range_count = 0;  // With two fragments on a machine, or over the rack limit.
  };

  explicit MapModel(const Shape& shape) : shape_(shape) {
    for (uint32_t count = 0; count < shape.machine_count; ++count) add_machine();
    unsettled_disks_.clear();
    const Ring ring = make_ring();
    const uint32_t range_count = choose_range_count(ring, shape.ranges_per_disk);
    double chunk_count = 0;
    for (const RingDisk& disk : ring.get_disks()) chunk_count += shape.fill * disk.weight / kFullFragmentBytes;
    std::poisson_distribution<uint64_t> chunk_counts(std::max(1e-9, chunk_count / kFragmentCount / range_count));
    const uint32_t set_count = shape.has_sets ? choose_machine_set_count(shape.machine_count, range_count) : 0;
    for (InitialMapBuilder builder(ring, range_count, set_count); !builder.is_finished();) {
      const Range range = builder.build_next_range();
      ranges_.push_back({range.first, range.last, 1, range.layout, chunk_counts(random_) * kFullFragmentBytes});
    }
  }

  DiskId add_disk(MachineId machine) {
    const uint32_t number = std::to_underlying(machine);
    last_machine_ = std::max(last_machine_, number);
    const uint64_t weight = shape_.has_mixed_weights ? kDiskBytes / 2 * (2 + hash_pair(number, 1) % 3) : kDiskBytes;
    const RackId rack{shape_.rack_count == 0 ? 0 : number % shape_.rack_count + 1};
    disks_.push_back({DiskId{static_cast<uint32_t>(disks_.size() + 1)}, machine, weight, rack});
    unsettled_disks_.insert(disks_.back().id);
    return disks_.back().id;
  }
  void add_machine() {
    ++last_machine_;
    for (uint32_t count = 0; count < shape_.disks_per_machine; ++count) add_disk(MachineId{last_machine_});
  }
  RingDisk& get_disk(DiskId id) { return disks_[get_disk_index(id)]; }
  std::set<DiskId> list_disks(MachineId machine) const {
    std::set<DiskId> ids;
    for (const RingDisk& disk : disks_) {
      if (disk.machine == machine && !removed_disks_.contains(disk.id)) ids.insert(disk.id);
    }
    return ids;
  }
  void mark_disk(DiskId id) { unsettled_disks_.insert(id); }
  void mark_all_disks() {
    for (const RingDisk& disk : disks_) mark_disk(disk.id);
  }

  // Rebuilds or drains the disks with the repair planner. Ranges are not split.
  void remove_disks(const std::set<DiskId>& ids, bool is_drain = false) {
    removed_disks_.insert(ids.begin(), ids.end());
    const Ring ring = make_ring();
    std::vector<bool> is_removed(disks_.size());
    for (const DiskId id : ids) is_removed[get_disk_index(id)] = true;
    std::vector<MoveRequest> requests;
    std::vector<MeasuredRange*> affected_ranges;
    for (MeasuredRange& range : ranges_) {
      FragmentSet fragments;
      for (size_t index = 0; index < kFragmentCount; ++index) {
        fragments[index] = is_removed[get_disk_index(range.layout[index])];
      }
      if (fragments.none()) continue;
      requests.push_back({.range = {range.first, range.last, ++range.version, range.layout},
                          .machines = list_machines(range),
                          .fragments = fragments,
                          .is_rebalance = is_drain,
                          .stored_bytes = range.stored_bytes});
      affected_ranges.push_back(&range);
    }
    const TargetState target{.is_eligible = true, .repair_free_bytes = kDiskBytes, .rebalance_free_bytes = kDiskBytes};
    const auto plans = plan_moves(ring, std::vector(ring.get_disks().size(), target), requests);
    for (size_t index = 0; index < plans.size(); ++index) move_range(*affected_ranges[index], plans[index][0].targets);
  }

  // Plans and moves as the controller's rebalancer does, and returns the moved bytes in units of kDiskBytes * fill.
  double rebalance(bool creates_sets = false) {
    if (creates_sets) mark_all_disks();
    const Ring ring = make_ring();
    double moved_bytes = 0;
    for (size_t postponed_count = SIZE_MAX; postponed_count != 0;) {
      const std::vector<double> used_bytes = sum_disk_loads(/*counts_ranges=*/false);
      std::vector<uint64_t> free_bytes;
      for (const RingDisk& disk : ring.get_disks()) {
        free_bytes.push_back(static_cast<uint64_t>(std::max(0.0, disk.weight - used_bytes[get_disk_index(disk.id)])));
      }
      MapRebalancePlanner planner(ring, ranges_, {unsettled_disks_, free_bytes, creates_sets, random_()});
      while (planner.run_step()) continue;
      const RebalancePlan plan = planner.take_plan();
      for (const auto& [index, targets] : plan.moves) moved_bytes += move_range(ranges_[index], targets);
      ++round_count_;
      postponed_count = plan.postponed_range_count < postponed_count ? plan.postponed_range_count : 0;
    }
    unsettled_disks_.clear();
    return shape_.fill == 0 ? 0 : moved_bytes / kDiskBytes / shape_.fill;
  }
  size_t get_round_count() const { return round_count_; }

  Quality measure_quality() const {
    Quality quality;
    const Ring ring = make_ring();
    LossRiskEstimator estimator(ranges_.size());
    std::vector<float> sent_sizes(disks_.size() * (last_machine_ + 1));
    for (const MeasuredRange& range : ranges_) {
      const std::array machines = list_machines(range);
      estimator.add_range(machines);
      bool is_valid = true;
      for (size_t index = 0; index < kFragmentCount; ++index) {
        const std::span previous = std::span(machines).first(index);
        is_valid &= std::ranges::count(previous, machines[index]) == 0 &&
                    ring.is_within_rack_limit(machines[index], previous) &&
                    !removed_disks_.contains(range.layout[index]);
        for (const MachineId sender : machines) {
          if (sender == machines[index]) continue;
          sent_sizes[get_disk_index(range.layout[index]) * (last_machine_ + 1) + std::to_underlying(sender)] +=
              shape_.fill == 0 ? 1 : static_cast<float>(range.stored_bytes);
        }
      }
      quality.invalid_range_count += is_valid ? 0 : 1;
    }
    while (estimator.run_step()) continue;
    quality.set_count = estimator.get_set_count();
    quality.loss_probability = estimator.get_loss_probability();

    const std::vector<double> loads = sum_disk_loads(shape_.fill == 0);
    const double total_load = std::accumulate(loads.begin(), loads.end(), 0.0) / kFragmentCount;
    const std::vector<double> shares = compute_disk_shares(ring);
    for (size_t index = 0; index < shares.size(); ++index) {
      const size_t disk_index = get_disk_index(ring.get_disks()[index].id);
      quality.max_fill_error =
          std::max(quality.max_fill_error, std::abs(loads[disk_index] / total_load / shares[index] - 1));
      const std::span senders = std::span(sent_sizes).subspan(disk_index * (last_machine_ + 1), last_machine_ + 1);
      const double ratio = std::ranges::max(senders) * static_cast<double>(ring.get_machine_count() - 1) /
                           std::accumulate(senders.begin(), senders.end(), 1e-9);
      quality.mean_busiest_sender += ratio / static_cast<double>(shares.size());
      quality.max_busiest_sender = std::max(quality.max_busiest_sender, ratio);
    }
    return quality;
  }

 private:
  Ring make_ring() const {
    std::vector<RingDisk> disks = disks_;
    std::erase_if(disks, [&](const RingDisk& disk) { return removed_disks_.contains(disk.id); });
    return Ring(std::move(disks));
  }

  std::array<MachineId, kFragmentCount> list_machines(const MeasuredRange& range) const {
    std::array<MachineId, kFragmentCount> machines{};
    std::ranges::transform(range.layout, machines.begin(),
                           [&](DiskId id) { return disks_[get_disk_index(id)].machine; });
    return machines;
  }

  std::vector<double> sum_disk_loads(bool counts_ranges) const {
    std::vector<double> loads(disks_.size());
    for (const MeasuredRange& range : ranges_) {
      for (const DiskId id : range.layout) {
        loads[get_disk_index(id)] += counts_ranges ? 1 : static_cast<double>(range.stored_bytes);
      }
    }
    return loads;
  }

  // Returns the moved bytes. The repair queue drops a move to the machine of another index.
  double move_range(MeasuredRange& range, const Layout& targets) {
    const std::array machines = list_machines(range);
    double moved_bytes = 0;
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (targets[index] == DiskId{}) continue;
      const MachineId machine = get_disk(targets[index]).machine;
      STREW_CHECK(machine == machines[index] || std::ranges::count(machines, machine) == 0);
      range.layout[index] = targets[index];
      moved_bytes += static_cast<double>(range.stored_bytes);
    }
    return moved_bytes;
  }

  Shape shape_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the model is deterministic.
  uint32_t last_machine_ = 0;
  std::vector<RingDisk> disks_;
  std::set<DiskId> removed_disks_;
  std::set<DiskId> unsettled_disks_;
  std::vector<MeasuredRange> ranges_;
  size_t round_count_ = 0;
};

}  // namespace strew
