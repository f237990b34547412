// Keeps a volume's SharedUsage current. journal/bugs/snapshot-usage-by-block.md compares the alternatives.
//
// The caller holds the lock of the volume's snapshot maintenance, so the retained chunks do not change during a call.
#pragma once

#include <tuple>

#include "volume/index/index_scan.h"

namespace strew {

class UsageCounter {
 public:
  // Counts by a scan of the whole index, and returns what list_data_chunks would. The retained chunks are those of
  // snapshot_revision.
  Task<Result<ChunkMap>> scan_volume(Volume& volume, uint64_t snapshot_revision);
  bool is_scan_due(Volume& volume) const;
  // Applies the changes since the last count. Its cost grows with the number of chunks, and not with that of extents.
  Task<> update_counts(Volume& volume);

 private:
  // Differs after any change of the live blocks of a chunk.
  using IndexVersion = std::tuple<uint64_t, uint64_t, uint64_t>;

  static IndexVersion get_index_version(Volume& volume);

  IndexVersion counted_version_;
  TimePoint next_update_time_ = TimePoint::min();
  TimePoint next_scan_time_ = TimePoint::min();
};

}  // namespace strew
