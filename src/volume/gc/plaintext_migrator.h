// Rewrites the chunks of releases up to 0.2.0, which are not encrypted. journal/design/plaintext-migration.md
//
// GC moves the blocks that only a volume refers to, and a compaction moves those of its snapshots. The chunks of a
// snapshot that has clones cannot move, and stay until the clones are flattened or deleted.
#pragma once

#include <map>
#include <vector>

#include "protocol/volume_service.pb.h"
#include "volume/volume.h"

namespace strew {

class PlaintextMigrator {
 public:
  explicit PlaintextMigrator(VolumeContext& context) : context_(context) {}

  // Returns whether find_victims has anything to examine now.
  bool is_volume_due(Volume& volume);
  // Charges the result to the bandwidth limit. Once no victim is left, it has the index rewritten.
  Task<std::vector<ChunkUsage>> find_victims(Volume& volume);
  void remove_detached_volumes(const VolumeMap& volumes);

 private:
  struct Progress {
    uint32_t epoch = 0;
    TimePoint next_time;  // kNoDeadline once the volume has no plaintext of its own.
    uint64_t next_serial = 0;
    bool has_found_plaintext = false;              // In this round over the serials.
    std::optional<uint64_t> blocked_change_count;  // At which all of its plaintext was shared.
    bool has_movable_plaintext = false;
  };

  Task<Result<bool>> replace_index_chunks(Volume& volume);

  VolumeContext& context_;
  std::map<VolumeId, Progress> progress_;
};

// Encrypts some of the chunks that the listed snapshots retain. Returns false, without a change, if none can move.
// Requires the lock of the volume's SnapshotMaintainer, and the listing that the retained chunks were found from.
Task<Result<bool>> migrate_snapshot_chunks(Volume& volume, const wire::SyncSnapshotsResponse& listing,
                                           uint64_t max_extent_count, uint32_t halving_count);

}  // namespace strew
