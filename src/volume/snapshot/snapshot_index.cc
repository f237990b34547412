#include "volume/snapshot/snapshot_index.h"

#include "protocol/volume_methods.h"
#include "volume/index/index_scan.h"
#include "volume/index/volume_loader.h"

namespace strew {

Task<Result<wire::SyncSnapshotsResponse>> sync_snapshots(Volume& volume, wire::SyncSnapshotsRequest request) {
  request.set_volume(std::to_underlying(volume.get_id()));
  request.set_journal(std::to_underlying(volume.get_context().journal.get_id()));
  request.set_epoch(volume.get_epoch());
  return volume.get_context().services.controller.call(kSyncSnapshots, std::move(request));
}

Task<Result<wire::SyncSnapshotsResponse>> replace_snapshot_roots(Volume& volume,
                                                                 const wire::SyncSnapshotsRequest& request) {
  constexpr Duration kRetryDelay = 250ms;
  Result<wire::SyncSnapshotsResponse> reply = co_await sync_snapshots(volume, request);
  while (!reply && volume.get_phase() != Volume::Phase::kClosed) {
    volume.get_runtime().count_event("snapshot.replacement_retried");
    co_await sleep_for(kRetryDelay);
    reply = co_await sync_snapshots(volume, request);
  }
  co_return reply;
}

Task<Result<wire::VolumeRoot>> scan_snapshot(Volume& volume, const wire::SnapshotRoot& snapshot, VolumeIndex& index,
                                             absl::FunctionRef<void(const Extent&)> visit) {
  CO_ASSIGN_OR_RETURN(wire::VolumeRoot root, decode_root(to_bytes(snapshot.root())));
  CO_RETURN_IF_ERROR(co_await load_index(volume, root, index, make_read_error_handler(volume)));
  CO_RETURN_IF_ERROR(co_await scan_index(index, visit));
  co_return root;
}

}  // namespace strew
