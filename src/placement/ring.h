// The ring of weighted virtual points that proposes disks. Its answers depend only on its disks and on the arguments.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "placement/range.h"

namespace strew {

// Two failed fragments leave the write quorum, so the loss of a rack stops neither reads nor writes.
inline constexpr size_t kMaxFragmentsPerRack = kFragmentCount - kWriteQuorum;

struct RingDisk {
  DiskId id{};
  MachineId machine{};
  uint64_t weight = 0;  // In any unit, such as capacity bytes. Positive.
  RackId rack{};        // The same for all disks of a machine.

  bool operator==(const RingDisk&) const = default;
};

// A hash of two integers that is the same in every process.
constexpr uint64_t hash_pair(uint64_t left, uint64_t right) {
  uint64_t value = left * 0x9e3779b97f4a7c15 + right * 0xd1b54a32d192ed03 + 1;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Whether there are rack labels, and enough racks for 12 fragments with at most kMaxFragmentsPerRack in each.
bool can_meet_rack_limit(std::span<const RingDisk> disks);

class Ring {
 public:
  struct Point {
    RingPosition position;
    uint32_t disk_index;
  };

  Ring() = default;
  // Takes about 30 ms for 12,000 disks, so callers keep the ring until the set of disks changes.
  explicit Ring(std::vector<RingDisk> disks);

  const std::vector<RingDisk>& get_disks() const { return disks_; }
  const std::vector<Point>& get_points() const { return points_; }
  size_t get_machine_count() const { return machine_count_; }
  // Numbers the machines from 0. disk_index is an index into get_disks().
  uint32_t get_machine_index(uint32_t disk_index) const { return machine_indexes_[disk_index]; }
  bool has_rack_limit() const { return has_rack_limit_; }
  // Whether the rack limit allows a fragment on machine beside those on other_machines.
  bool is_within_rack_limit(MachineId machine, std::span<const MachineId> other_machines,
                            size_t limit = kMaxFragmentsPerRack) const;

  // Returns an index into get_disks(), which must not be empty. Each attempt hashes to an independent position.
  uint32_t probe_disk(uint64_t key, size_t fragment_index, uint32_t attempt) const;

  static constexpr uint32_t kBatchedProbeCount = 4;
  using ProbeBatch = std::array<std::array<uint32_t, kBatchedProbeCount>, kFragmentCount>;
  // Returns probe_disk for the first attempts of every fragment index. It is faster, because the cache misses overlap.
  ProbeBatch probe_disks(uint64_t key) const;

  // Returns 12 disks on 12 machines, as many of them preferred as possible, or nothing with fewer than 12 machines.
  std::optional<Layout> draw_layout(uint64_t key, const std::function<bool(DiskId)>& is_preferred) const;

 private:
  RackId get_rack(MachineId machine) const;
  uint32_t find_successor_disk(RingPosition position) const;

  std::vector<RingDisk> disks_;
  std::vector<uint32_t> machine_indexes_;
  size_t machine_count_ = 0;
  std::vector<RackId> racks_;  // By machine ID, up to the last machine with a label.
  bool has_rack_limit_ = false;
  std::vector<Point> points_;             // Ascending by position.
  std::vector<uint32_t> bucket_offsets_;  // The first point of each of points_.size() equal intervals of the ring.
};

}  // namespace strew
