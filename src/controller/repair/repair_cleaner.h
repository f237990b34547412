// Drops the fragments that moves have left on former homes.
//
// No list of fragments is kept. A disk is marked before its first move is recorded, and the cleaner asks it what it
// holds outside its ranges. So the work survives a change of leader and any absence of the disk.
//
// One scan of the map serves all disks that are due, since after a power loss they all are. A move that follows the
// start of the scan makes its former home due again, and each drop is based on the current range.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "controller/repair/placement_context.h"
#include "controller/repair/repair_disk_markers.h"

namespace strew {

class RepairCleaner {
 public:
  explicit RepairCleaner(const PlacementContext& context);

  Task<Result<>> load();
  Task<> run();

  // Called when a move from the disk is recorded, again when it is committed, and after a rollback.
  void mark_former_home(DiskId disk);

 private:
  struct MapScan;

  void queue_periodic_cleanup();
  Task<MapScan> scan_map(const std::vector<DiskId>& disks);
  Task<Result<>> clean_disk(DiskId disk, const MapScan& scan);
  Task<Result<>> clean_interval(DiskId disk, Interval interval);
  Task<Result<>> clean_own_ranges(DiskId disk, const MapScan& scan);
  Task<Result<>> drop_fragments(DiskId disk, std::span<const Range> ranges);

  const PlacementContext& context_;
  DiskMarkers markers_;
  std::set<DiskId> due_disks_;
  TimePoint last_periodic_time_;
  uint64_t periodic_index_;  // Starts at random, so that short terms do not all clean the same disks.
};

}  // namespace strew
