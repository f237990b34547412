// What the states of its disks mean for one range. No I/O.
#pragma once

#include <vector>

#include "controller/membership/disk_table.h"
#include "placement/range.h"

namespace strew {

// From this many lost fragments, a silent disk gets no grace period. Briefly silent ones do not count.
inline constexpr size_t kUrgentLostCount = 3;

// A copy of the disk table, without used_bytes, that is quick enough for a pass over all ranges.
class DiskIndex {
 public:
  void set_disk(const DiskEntry& disk);
  // An unknown disk counts as failed.
  const DiskEntry& get_disk(DiskId id) const {
    return std::to_underlying(id) < disks_.size() ? disks_[std::to_underlying(id)] : unknown_;
  }
  size_t get_id_limit() const { return disks_.size(); }

 private:
  DiskEntry unknown_{.state = wire::DISK_FAILED};
  std::vector<DiskEntry> disks_;
};

inline bool is_reachable(const DiskEntry& disk) { return disk.state != wire::DISK_FAILED && !disk.is_silent; }
inline bool accepts_data(const DiskEntry& disk) {
  return disk.state != wire::DISK_FAILED && !disk.is_draining && disk.get_weight_bytes() != 0;
}
// Whether work that depends on the disk would take much longer than on another.
inline bool is_impaired(const DiskEntry& disk) { return disk.is_slow || disk.state == wire::DISK_SUSPECT; }

// Each set holds fragment indexes.
struct RangeAssessment {
  // No one waits for a removed disk. Its range moves although its chunks are lost, so that it takes new ones again.
  bool is_repairable() const { return (sources | removed).count() >= kDataFragmentCount; }
  FragmentSet get_required_moves() const { return failed | draining | colocated; }

  // By the disk in the layout.
  FragmentSet failed;
  FragmentSet removed;  // Failed, and never to return.
  FragmentSet silent;
  FragmentSet briefly_silent;  // A subset of silent.
  FragmentSet reachable;
  FragmentSet impaired;  // Slow or silent.
  FragmentSet draining;
  FragmentSet colocated;  // A lower index is on the same machine.
  // The same, but by the disks that have the older chunks: until its commit, that is the source of a copy.
  FragmentSet colocated_sources;

  FragmentSet moving;             // A move is recorded and not committed.
  FragmentSet copying;            // It is moving, and every former home is draining or a reachable copy source.
  FragmentSet rebuilding;         // It is moving, and the former home that held all of its fragments is unreachable.
  FragmentSet rebuilding_silent;  // It is rebuilding, and that former home has not failed.
  FragmentSet sources;            // The disk in the layout or a former home is reachable.
};

RangeAssessment assess_range(const Range& range, const DiskIndex& disks);

// Points the index at target, and keeps the previous disk as a former home.
void record_move(Range& range, size_t fragment_index, DiskId target, bool is_copy = false);

}  // namespace strew
