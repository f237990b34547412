// Keeps each volume's shared chunks consistent with its snapshots in the catalog, and frees the space that they
// release.
//
// Invariants:
// - One task per volume does all of this under its lock. A volume that never had a snapshot or a parent has no task.
// - A chunk is deleted only if the catalog, while it showed this attachment, listed no snapshot that refers to it, and
//   the volume did not refer to it after that. Nothing can refer to it again: a new snapshot copies the volume, and a
//   rollback or a clone copies a snapshot.
#pragma once

#include <map>

#include "volume/snapshot/snapshot_resolution.h"
#include "volume/snapshot/usage_counter.h"
#include "volume/volume.h"

namespace strew {

class SnapshotMaintainer {
 public:
  explicit SnapshotMaintainer(Runtime& runtime) : tasks_(runtime) {}

  // Called with each snapshot_revision that the catalog shows for the volume, and with 0 before a capture.
  void watch_volume(const std::shared_ptr<Volume>& volume, uint64_t revision);
  // Runs change between two steps of the volume's task. It may compact the snapshots. Requires a watched volume.
  Task<Result<>> change_snapshots(Volume& volume, Task<Result<>> change);
  // Cancels the work for a closed volume, whose scans could take minutes.
  void stop_watching(const Volume& volume);
  // The latest listing whose chunks are retained, or null.
  const wire::SyncSnapshotsResponse* find_listing(VolumeId volume) const;

 private:
  struct Watch {
    std::shared_ptr<Volume> volume;
    Event is_notified;
    Event is_stopped;
    Semaphore lock{1};
    uint64_t announced_revision = 0;
    wire::SyncSnapshotsResponse listing;  // The snapshots that the retained chunks were found from.
    uint64_t max_extent_count = 0;        // Of their indexes.
    JournalReaders journal_readers;       // For their undecided blocks.
    bool needs_full_scan = true;
    bool needs_volume_scan = false;
    UsageCounter usage_counter;
    double examined_threshold = 0;  // At which the retained chunks had no victims.
    uint32_t failed_compaction_count = 0;
    TimePoint next_compaction_time = TimePoint::min();
    bool may_have_movable_plaintext = true;
    TimePoint start_time = volume->get_runtime().now();
  };

  Task<> maintain_repeatedly(std::shared_ptr<Watch> watch);
  Task<> run_watch(std::shared_ptr<Watch> watch);
  Task<Result<>> maintain_volume(Watch& watch);
  Task<Result<>> update_retained_chunks(Watch& watch);
  Task<Result<>> delete_unreferenced_chunks(Watch& watch);
  Task<Result<>> compact_retained_chunks(Watch& watch);
  Task<Result<>> migrate_retained_chunks(Watch& watch);
  static void record_compaction(Watch& watch, bool is_success);

  UndecidedResolver undecided_resolver_;
  std::map<VolumeId, std::shared_ptr<Watch>> watches_;
  Semaphore scan_slots_{8};
  Semaphore compaction_slots_{2};
  TaskScope tasks_;
};

}  // namespace strew
