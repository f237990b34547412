#include "volume/snapshot/snapshot_capture.h"

#include "base/scope_exit.h"
#include "protocol/conversions.h"
#include "volume/flush.h"
#include "volume/index/checkpoint.h"

namespace strew {
namespace {

// Returns the checkpoint lock. Without a checkpoint in progress, the index is exactly the root plus the index changes.
Task<Result<Semaphore::Permit>> lock_for_capture(Volume& volume, TimePoint deadline, bool is_prepared) {
  CO_RETURN_IF_ERROR(co_await volume.wait_until_writable(deadline));
  if (volume.get_state().get_undecided().overlaps(kAllBlocks)) {
    co_return make_error(ErrorCode::kBusy, "volume {} has undecided blocks: see `strew status`", volume.get_id());
  }
  Semaphore::Permit lock = co_await volume.lock_checkpoint();
  if (!is_prepared) co_await prepare_capture(volume);
  if (volume.get_phase() != Volume::Phase::kServing) {
    co_return make_error(ErrorCode::kNotOwner, "volume {} is being handed off", volume.get_id());
  }
  // The controller may have timed out on a capture that still runs.
  if (volume.get_shared_chunks().is_capturing())
    co_return make_error(ErrorCode::kBusy, "an earlier capture has not ended");
  co_return lock;
}

}  // namespace

Task<Result<>> prepare_held_capture(Volume& volume, TimePoint deadline) {
  CO_RETURN_IF_ERROR(co_await lock_for_capture(volume, deadline, /*is_prepared=*/false));
  co_return {};
}

Task<Result<Buffer>> capture_snapshot(Volume& volume, TimePoint deadline, uint64_t hold_id) {
  Result<Semaphore::Permit> lock = co_await lock_for_capture(volume, deadline, /*is_prepared=*/hold_id != 0);
  const bool is_hold_intact = hold_id == 0 || volume.get_write_hold().release(hold_id);
  if (!lock) co_return std::unexpected(lock.error());
  if (!is_hold_intact) {
    co_return make_error(ErrorCode::kBusy, "the other volumes of the group were not ready within {} ms",
                         kMaxWriteHoldDuration / 1ms);
  }
  SharedChunks& shared = volume.get_shared_chunks();
  shared.begin_capture();
  const ScopeExit end_capture([&] { shared.end_capture(volume.get_next_serial()); });
  const VolumeState& state = volume.get_state();
  wire::VolumeRoot root = state.get_root();
  ExtentMap changes;
  const auto add_changes = [&](std::span<const Extent> extents) { changes.assign(extents); };
  add_changes(state.get_index().get_overlay().list_extents(state.get_index_changes().merge_ranges()));
  *lock = {};
  CO_RETURN_IF_ERROR(co_await copy_memtable(volume, add_changes));

  const int old_run_count = root.runs_size();
  ChunkPins pins;
  const Result<> appended = co_await append_runs(volume, changes, nullptr, root, pins);
  for (int index = old_run_count; index < root.runs_size(); ++index) {
    shared.add_deletion_candidate(from_wire(root.runs(index).chunk().id()));
  }
  CO_RETURN_IF_ERROR(appended);
  volume.get_runtime().count_event("snapshot.captured");
  co_return volume.encode_current_root(std::move(root), Volume::RootUse::kSnapshot);
}

}  // namespace strew
