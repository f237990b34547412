// Chooses the moves that bring disks to their shares by weight, and ranges within the rack limit.
//
// Invariants:
// - A move that is not needed for the rack limit has an unsettled disk as its source or target, and brings that disk
//   closer to its share. So a new disk receives no more than its share plus half a range, and nothing else moves.
// - A fragment index moves at most once, and never to a machine that holds another index before or after the plan.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <optional>
#include <set>
#include <vector>

#include "placement/ring.h"

namespace strew {

struct MeasuredRange {
  RingPosition first = 0;
  RingPosition last = 0;
  uint64_t version = 0;
  Layout layout{};
  uint64_t stored_bytes = 0;  // Of one fragment index.
  bool is_movable = true;
};

struct RebalancePlan {
  struct Move {
    size_t range_index = 0;
    Layout targets{};  // DiskId{} where a fragment index stays.
  };

  std::vector<Move> moves;           // In the order of execution.
  size_t postponed_range_count = 0;  // Their targets lack space, which the moves may free.
};

// The work comes in small steps, so that the caller can interleave other work.
class RebalancePlanner {
 public:
  // ring has the disks that may hold data, on at least 12 machines, and outlives the planner.
  RebalancePlanner(const Ring& ring, const std::set<DiskId>& unsettled_disks, uint64_t seed);

  // All ranges of the map are added before the first step. One with a disk that is not on the ring does not move.
  void add_range(MeasuredRange range);
  // The moves to the disk total less than free_bytes. Without this call there is no limit.
  void set_free_bytes(DiskId disk, uint64_t free_bytes) { disks_[disk_indexes_.at(disk)].free_bytes = free_bytes; }
  // Examines one range. Returns false when the plan is complete.
  bool run_step();

  const MeasuredRange& get_range(size_t range_index) const { return ranges_[range_index]; }
  // By the order in which ranges were added. DiskId{} where a fragment index stays.
  const absl::btree_map<size_t, Layout>& get_targets() const { return targets_; }

 private:
  // Empty ranges cost nothing to move, and give a disk its share of future writes.
  enum class Phase : uint8_t { kNotStarted, kRacks, kBytes, kEmptyRanges, kFinished };
  struct Disk {
    double share = 0;
    double bytes = 0;
    double position_count = 0;
    bool is_unsettled = false;
    uint64_t free_bytes = UINT64_MAX;
  };
  using DisksByLoad = absl::btree_set<std::pair<double, uint32_t>>;

  void begin_phase(Phase phase);
  // Both are in the unit of the phase: bytes, or ring positions.
  double get_size(const MeasuredRange& range) const;
  double get_surplus(uint32_t disk_index) const;
  double get_relative_surplus(uint32_t disk_index) const { return get_surplus(disk_index) / disks_[disk_index].share; }
  void index_disk(uint32_t disk_index, bool is_added);
  void add_load(uint32_t disk_index, const MeasuredRange& range, double sign);
  bool is_improvement(uint32_t source, uint32_t target, double size) const;
  bool move_one_fragment(size_t range_index);
  std::optional<uint32_t> find_target(const MeasuredRange& range, const Layout& planned, size_t fragment_index) const;
  const RingDisk& get_ring_disk(DiskId id) const { return ring_.get_disks()[disk_indexes_.at(id)]; }
  // Whether the rack limit allows machine to hold fragment_index, beside the other indexes of layout.
  bool is_within_rack_limit(const Layout& layout, size_t fragment_index, MachineId machine) const;

  const Ring& ring_;
  uint64_t seed_;
  std::vector<Disk> disks_;  // Parallel to the ring's disks.
  absl::btree_map<DiskId, uint32_t> disk_indexes_;
  std::vector<MeasuredRange> ranges_;
  double total_bytes_ = 0;  // Of one fragment index.
  DisksByLoad disks_by_load_;
  DisksByLoad unsettled_disks_by_load_;
  absl::btree_map<size_t, Layout> targets_;

  Phase phase_ = Phase::kNotStarted;
  size_t stride_ = 1;
  size_t step_index_ = 0;
  bool has_pass_moved_ = false;
  bool is_relaxed_ = false;  // The passes that end a phase.
};

}  // namespace strew
