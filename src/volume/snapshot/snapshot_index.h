// A volume's snapshots as its owner sees them: their roots in the catalog, and their indexes.
#pragma once

#include "protocol/volume_service.pb.h"
#include "volume/volume.h"

namespace strew {

// Lists the snapshots, after one attempt to apply the request's replacements. Returns kNotOwner unless the catalog
// still shows this attachment of the volume.
Task<Result<wire::SyncSnapshotsResponse>> sync_snapshots(Volume& volume, wire::SyncSnapshotsRequest request = {});

// Repeats the request until a reply ends its revision, after which no attempt can take effect, or the volume is closed.
Task<Result<wire::SyncSnapshotsResponse>> replace_snapshot_roots(Volume& volume,
                                                                 const wire::SyncSnapshotsRequest& request);

// Loads a snapshot into the empty index, visits its stored extents in address order, and returns its root.
Task<Result<wire::VolumeRoot>> scan_snapshot(Volume& volume, const wire::SnapshotRoot& snapshot, VolumeIndex& index,
                                             absl::FunctionRef<void(const Extent&)> visit);

}  // namespace strew
