// Turns changes of disks into items of the repair queue, by a pass over the map. There is no index from disks to
// ranges: it would double the memory of the map.
#pragma once

#include <set>

#include "controller/membership/rack_limit.h"
#include "controller/repair/repair_disk_markers.h"
#include "controller/repair/repair_queue.h"

namespace strew {

// What a pass found out about the ranges that have no item.
struct ScanResult {
  size_t max_silent_count = 0;
  bool has_writable_range = false;
};

class RepairScanner {
 public:
  RepairScanner(const PlacementContext& context, RepairQueue& queue, DamageLog& damage_log);

  // Loads the rollbacks and the damage records.
  Task<Result<>> load();
  void observe_disk(const DiskEntry* previous, const DiskEntry& current);

  // Whether a pass must begin.
  bool needs_scan() const;
  // Whether the queue and the result reflect every change so far.
  bool is_current() const {
    return !is_first_scan_ && !is_scanning_ && changed_disks_.empty() && !has_rack_limit_changed();
  }
  Task<> scan();

  const ScanResult& get_result() const { return result_; }
  // Called for a layout that has changed since the pass.
  void note_layout(const Range& range);
  size_t count_ranges_over_rack_limit() const { return ranges_over_rack_limit_.size(); }

 private:
  bool has_rack_limit_changed() const { return was_rack_limit_in_force_ != rack_limit_.is_in_force(); }
  void check_rack_limit(const Range& range);
  // Returns whether more members than a stripe tolerates now await the repair of a rollback.
  bool add_rollback_damage(const Range& range, const std::set<DiskId>& rolled_back_disks);

  const PlacementContext& context_;
  RepairQueue& queue_;
  DamageLog& damage_log_;
  DiskMarkers rollback_markers_;  // Rolled-back disks whose ranges are not in the damage log yet.
  std::set<DiskId> changed_disks_;
  bool is_first_scan_ = true;
  bool is_scanning_ = false;
  bool was_silence_trusted_ = false;
  RackLimit rack_limit_{context_.disk_table};
  bool was_rack_limit_in_force_ = false;
  absl::btree_set<RingPosition> ranges_over_rack_limit_;
  ScanResult result_{.has_writable_range = true};  // Only a finished pass shows that no range is writable.
};

}  // namespace strew
