#include "placement/ring.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

namespace strew {
namespace {

// The points of a disk of mean weight. The load bounds correct the remaining variance of arc lengths.
constexpr double kPointsPerDisk = 48;
constexpr uint32_t kRingProbeCount = 64;

size_t get_bucket(RingPosition position, size_t bucket_count) { return (uint64_t{position} * bucket_count) >> 32; }

RingPosition hash_probe(uint64_t key, size_t fragment_index, uint32_t attempt) {
  return static_cast<RingPosition>(hash_pair(hash_pair(key, fragment_index), attempt));
}

}  // namespace

bool can_meet_rack_limit(std::span<const RingDisk> disks) {
  absl::btree_map<MachineId, RackId> racks;
  for (const RingDisk& disk : disks) racks[disk.machine] = std::max(racks[disk.machine], disk.rack);
  size_t max_fragment_count = racks.size();
  std::map<RackId, size_t> machine_counts;
  for (const auto& [machine, rack] : racks) {
    if (rack != RackId{} && ++machine_counts[rack] > kMaxFragmentsPerRack) --max_fragment_count;
  }
  return !machine_counts.empty() && max_fragment_count >= kFragmentCount;
}

Ring::Ring(std::vector<RingDisk> disks) : disks_(std::move(disks)) {
  double mean_weight = 0;
  for (const RingDisk& disk : disks_) mean_weight += static_cast<double>(disk.weight);
  mean_weight = std::max(1.0, mean_weight / static_cast<double>(std::max<size_t>(1, disks_.size())));

  std::map<MachineId, uint32_t> machines;
  for (uint32_t index = 0; index < disks_.size(); ++index) {
    const RingDisk& disk = disks_[index];
    machine_indexes_.push_back(machines.try_emplace(disk.machine, machines.size()).first->second);
    if (disk.rack != RackId{}) {
      racks_.resize(std::max<size_t>(racks_.size(), std::to_underlying(disk.machine) + size_t{1}));
      racks_[std::to_underlying(disk.machine)] = disk.rack;
    }
    const auto point_count = std::max(1L, std::lround(kPointsPerDisk * static_cast<double>(disk.weight) / mean_weight));
    for (int64_t point = 0; point < point_count; ++point) {
      points_.push_back({static_cast<RingPosition>(hash_pair(std::to_underlying(disk.id), point)), index});
    }
  }
  machine_count_ = machines.size();
  has_rack_limit_ = can_meet_rack_limit(disks_);
  std::ranges::sort(points_, {}, [](const Point& point) { return uint64_t{point.position} << 32 | point.disk_index; });
  bucket_offsets_.assign(points_.size() + 1, 0);
  for (const Point& point : points_) ++bucket_offsets_[get_bucket(point.position, points_.size()) + 1];
  std::partial_sum(bucket_offsets_.begin(), bucket_offsets_.end(), bucket_offsets_.begin());
}

bool Ring::is_within_rack_limit(MachineId machine, std::span<const MachineId> other_machines, size_t limit) const {
  const RackId rack = get_rack(machine);
  if (!has_rack_limit_ || rack == RackId{}) return true;
  return std::cmp_less(std::ranges::count(other_machines, rack, std::bind_front(&Ring::get_rack, this)), limit);
}

RackId Ring::get_rack(MachineId machine) const {
  return std::to_underlying(machine) < racks_.size() ? racks_[std::to_underlying(machine)] : RackId{};
}

uint32_t Ring::probe_disk(uint64_t key, size_t fragment_index, uint32_t attempt) const {
  return find_successor_disk(hash_probe(key, fragment_index, attempt));
}

Ring::ProbeBatch Ring::probe_disks(uint64_t key) const {
  ProbeBatch batch;  // Holds the positions, and then the disk indexes.
  for (size_t fragment_index = 0; fragment_index < kFragmentCount; ++fragment_index) {
    for (uint32_t attempt = 0; attempt < kBatchedProbeCount; ++attempt) {
      batch[fragment_index][attempt] = hash_probe(key, fragment_index, attempt);
    }
  }
  for (const auto& positions : batch) {
    for (const RingPosition position : positions) {
      __builtin_prefetch(points_.data() + bucket_offsets_[get_bucket(position, points_.size())]);
    }
  }
  for (auto& positions : batch) {
    for (uint32_t& value : positions) value = find_successor_disk(value);
  }
  return batch;
}

uint32_t Ring::find_successor_disk(RingPosition position) const {
  size_t index = bucket_offsets_[get_bucket(position, points_.size())];
  while (index < points_.size() && points_[index].position < position) ++index;
  return points_[index == points_.size() ? 0 : index].disk_index;
}

std::optional<Layout> Ring::draw_layout(uint64_t key, const std::function<bool(DiskId)>& is_preferred) const {
  if (disks_.empty()) return std::nullopt;
  Layout layout{};
  std::vector<MachineId> machines;
  const auto add_member = [&](const RingDisk& disk, bool requires_preference) {
    if (machines.size() == kFragmentCount || std::ranges::count(machines, disk.machine) != 0) return;
    if (requires_preference && !is_preferred(disk.id)) return;
    layout[machines.size()] = disk.id;
    machines.push_back(disk.machine);
  };
  for (const bool requires_preference : {true, false}) {
    for (uint32_t attempt = 0; attempt < kRingProbeCount * kFragmentCount && machines.size() < kFragmentCount;
         ++attempt) {
      add_member(disks_[probe_disk(key, machines.size(), attempt)], requires_preference);
    }
    // Probes can miss a rare candidate.
    for (size_t offset = 0; offset < disks_.size() && machines.size() < kFragmentCount; ++offset) {
      add_member(disks_[(key + offset) % disks_.size()], requires_preference);
    }
  }
  if (machines.size() < kFragmentCount) return std::nullopt;
  return layout;
}

}  // namespace strew
