// GC for the chunks that snapshots retain. It moves each live block once, and points every snapshot and the volume at
// the new copy, so that they go on sharing it.
//
// Invariant: it deletes nothing. It retains every chunk that it writes, and the next full scan of the snapshots finds
// which of the old and new chunks are unreferenced, whatever the outcome was.
#pragma once

#include "protocol/volume_service.pb.h"
#include "volume/volume.h"

namespace strew {

// On a full cluster the roots are replaced in steps. This deletes the old indexes after each.
using IndexDeleter = std::function<Task<>()>;

// Requires victims that no cloned snapshot of the listing refers to. It fails if the snapshots have changed since the
// listing. When it returns, no request of its own can still change the catalog, or the volume is closed.
Task<Result<>> compact_snapshots(Volume& volume, const wire::SyncSnapshotsResponse& listing,
                                 const std::vector<ChunkUsage>& victims, IndexDeleter delete_indexes = {});

using UnreadableOffsets = std::map<uint64_t, BlockSet>;  // By the serial of a victim.

// As compact_snapshots, for victims of a parent volume or with a loss. The snapshots at rewritten_indexes, which
// ascend, get a wholly new index. The blocks at unreadable_offsets are marked as lost. It may free nothing, so it
// returns kNoSpace instead of using a reserve.
Task<Result<>> copy_snapshot_chunks(Volume& volume, const wire::SyncSnapshotsResponse& listing,
                                    const std::vector<ChunkUsage>& victims, std::vector<int> rewritten_indexes,
                                    UnreadableOffsets unreadable_offsets = {});

}  // namespace strew
