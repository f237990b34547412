#include "gateway/ownership/client_flags.h"

#include "volume/index/checkpoint.h"

namespace strew {
namespace {

constexpr Duration kDeletionPollInterval = 100ms;

// It fails only if the volume is closed or its journal is fenced. The truncator may carry the flag earlier.
Task<> commit_flag(std::shared_ptr<OwnedVolume> owned) {
  Volume& volume = owned->get_volume();
  if (co_await carry_index_forward(volume)) volume.get_runtime().count_event("client_flag.committed");
  volume.get_progress().notify_all();
}

}  // namespace

Task<Result<>> ClientFlags::set_flag(std::shared_ptr<OwnedVolume> owned, uint32_t fence_count, TimePoint deadline) {
  Volume& volume = owned->get_volume();
  while (true) {
    // Before its adoption, a volume's root may be tentative, and the next recoverer ignores its new records.
    CO_RETURN_IF_ERROR(co_await volume.wait_until_writable(deadline));
    if (get_client_flag(volume.get_state().get_root()) >= fence_count) co_return {};
    if (volume.get_client_flag() < fence_count) {
      if (owned->get_pending_deletion_count() > 0) {
        runtime_.count_event("client_flag.blocked_by_deletion");
        co_return make_error(ErrorCode::kConflict, "a deletion of volume {} may be in progress",
                             owned->get_record().name());
      }
      // A client that is refused should leave no flag.
      if (!volume.get_context().journal.get_lanes().has_reached_write_quorum()) break;
      volume.raise_client_flag(fence_count);
      tasks_.spawn(commit_flag(owned));
    }
    if (!co_await volume.get_progress().wait(deadline)) break;
  }
  co_return make_error(ErrorCode::kTooFewHomes, "the gateway of volume {} cannot write to {} machines",
                       owned->get_record().name(), kWriteQuorum);
}

Result<std::optional<uint32_t>> ClientFlags::read_flag_for_deletion(const std::shared_ptr<OwnedVolume>& owned,
                                                                    uint32_t epoch, uint64_t term) {
  const Volume& volume = owned->get_volume();
  if (volume.get_epoch() != epoch) {
    return make_error(ErrorCode::kNotOwner, "volume {} is at epoch {}", volume.get_id(), volume.get_epoch());
  }
  // An attach loads the catalog's root, which has no flag.
  const bool is_takeover = owned->get_record().epoch() != epoch;
  if (is_takeover && volume.get_phase() == Volume::Phase::kLoading && !volume.has_unread_runs()) {
    return make_error(ErrorCode::kBusy, "it is being taken over");
  }
  runtime_.count_event("client_flag.read_for_deletion");
  tasks_.spawn(block_flag_until_deletion_ends(owned, term));
  return volume.get_client_flag();
}

// The leader marks the deletion as pending before it asks, and a later leader has all that an earlier one committed.
Task<> ClientFlags::block_flag_until_deletion_ends(std::shared_ptr<OwnedVolume> owned, uint64_t term) {
  ++owned->get_pending_deletion_count();
  wire::LocateVolumeRequest request;
  request.set_volume(owned->get_record().id());
  while (true) {
    co_await sleep_for(kDeletionPollInterval);
    if (owned->is_closed()) co_return;
    const Result<wire::LocateVolumeResponse> location = co_await locate_volume_(request);
    if (has_error(location, ErrorCode::kNotFound)) co_return;
    if (location) owned->apply_record(location->volume());  // It may be in the trash by now.
    if (location && location->term() >= term && !location->is_deletion_pending()) break;
  }
  --owned->get_pending_deletion_count();
  runtime_.count_event("client_flag.unblocked");
}

}  // namespace strew
