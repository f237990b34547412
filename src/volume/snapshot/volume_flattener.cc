#include "volume/snapshot/volume_flattener.h"

#include <algorithm>

#include "volume/gc/relocation.h"
#include "volume/index/index_scan.h"
#include "volume/snapshot/index_comparison.h"
#include "volume/snapshot/snapshot_compaction.h"
#include "volume/snapshot/snapshot_index.h"

namespace strew {
namespace {

constexpr Duration kReplyTimeout = 1s;
constexpr Duration kPollInterval = 50ms;
// A step holds the base lock, which GC and merges wait for.
constexpr size_t kFlattenedExtentsPerStep = 16384;
constexpr uint64_t kFlattenedChunksPerStep = 16;
// Each step rewrites the indexes of the snapshots, and holds its extents in memory.
constexpr size_t kChunksPerSnapshotStep = 256;

using Progress = wire::FlattenVolumeResponse;

void add_copied_blocks(Progress& progress, uint64_t block_count) {
  progress.set_copied_bytes(progress.copied_bytes() + block_count * kBlockBytes);
}

bool is_inherited(const Volume& volume, const Extent& extent) {
  return extent.kind == Extent::Kind::kStored && extent.chunk.id.volume != volume.get_id();
}

Result<> check_attached(const Volume& volume) {
  if (volume.get_phase() == Volume::Phase::kServing) return {};
  return make_error(ErrorCode::kNotOwner, "volume {} is changing its owner", volume.get_id());
}

// Returns the inherited extents of one step, and advances cursor past them.
Task<Result<std::vector<LiveExtent>>> find_inherited_extents(Volume& volume, uint64_t& cursor) {
  std::vector<LiveExtent> inherited;
  uint64_t remaining_blocks = kFlattenedChunksPerStep * volume.get_context().settings.chunk_blocks;
  for (size_t visited_count = 0; visited_count < kFlattenedExtentsPerStep && cursor < kBlockAddressLimit;) {
    CO_ASSIGN_OR_RETURN(const auto extents,
                        co_await list_first_extents(volume.get_state().get_index(), {cursor, kBlockAddressLimit},
                                                    kFlattenedExtentsPerStep - visited_count));
    visited_count += extents.size();
    for (const Extent& extent : extents) {
      cursor = extent.blocks.end;
      if (!is_inherited(volume, extent)) continue;
      cursor = std::min(cursor, extent.blocks.first + remaining_blocks);
      inherited.push_back({extent.slice({extent.blocks.first, cursor})});
      remaining_blocks -= cursor - extent.blocks.first;
      if (remaining_blocks == 0) co_return inherited;
    }
  }
  co_return inherited;
}

Task<Result<>> copy_inherited_blocks(Volume& volume, Progress& progress) {
  for (uint64_t cursor = 0; cursor < kBlockAddressLimit;) {
    co_await yield_to_io();
    const Semaphore::Permit lock = co_await volume.lock_base();
    CO_ASSIGN_OR_RETURN(std::vector<LiveExtent> inherited, co_await find_inherited_extents(volume, cursor));
    for (const auto& group : split_into_groups(std::move(inherited), volume.get_context().settings.chunk_blocks)) {
      CO_RETURN_IF_ERROR(check_attached(volume));
      CO_RETURN_IF_ERROR(co_await copy_to_own_chunk(volume, group));
      for (const LiveExtent& live : group) add_copied_blocks(progress, live.extent.blocks.get_count());
    }
  }
  co_return {};
}

// A relocation skips the blocks of records that are not yet applied, so only a scan shows that none is left.
Task<Result<>> replace_inherited_blocks(Volume& volume, Progress& progress) {
  for (bool has_inherited_blocks = true; has_inherited_blocks;) {
    CO_RETURN_IF_ERROR(check_attached(volume));
    CO_RETURN_IF_ERROR(co_await copy_inherited_blocks(volume, progress));
    has_inherited_blocks = false;
    CO_RETURN_IF_ERROR(co_await scan_index(
        volume, [&](const Extent& extent) { has_inherited_blocks |= is_inherited(volume, extent); }));
  }
  co_return {};
}

// A merge that is already running may keep parts of the inherited base, so the request follows its end.
Task<Result<>> replace_inherited_index(Volume& volume) {
  const VolumeIndex& index = volume.get_state().get_index();
  for (bool is_requested = false; !is_requested || index.is_merge_requested();) {
    CO_RETURN_IF_ERROR(check_attached(volume));
    if (!index.is_merging() && !std::exchange(is_requested, true)) volume.get_bookkeeping().request_merge();
    co_await sleep_for(kPollInterval);
  }
  co_return {};
}

// Copies some of the chunks that the snapshots inherit. If there are none, it sets snapshot_revision, which is never 0
// for a clone.
Task<Result<>> take_snapshot_step(Volume& volume, Progress& progress) {
  CO_ASSIGN_OR_RETURN(const wire::SyncSnapshotsResponse listing, co_await sync_snapshots(volume));
  RetainedChunks inherited;
  std::vector<int> rewritten_indexes;
  for (int snapshot_index = 0; snapshot_index < listing.snapshots_size(); ++snapshot_index) {
    const wire::SnapshotRoot& snapshot = listing.snapshots(snapshot_index);
    VolumeIndex index;
    bool has_inherited_data = false;
    CO_ASSIGN_OR_RETURN(const auto root, co_await scan_snapshot(volume, snapshot, index, [&](const Extent& extent) {
                          if (!is_inherited(volume, extent)) return;
                          inherited.add_extents({&extent, 1}, false);
                          has_inherited_data = true;
                        }));
    CO_ASSIGN_OR_RETURN(const auto index_chunks, co_await list_index_chunks(root, index.get_base()));
    co_await index.replace_base(nullptr).free_memory();
    const bool has_inherited_index =
        std::ranges::any_of(index_chunks, [&](const Chunk& chunk) { return chunk.id.volume != volume.get_id(); });
    if (has_inherited_index) rewritten_indexes.push_back(snapshot_index);
    if (snapshot.is_cloned() && (has_inherited_data || has_inherited_index)) {
      co_return make_error(ErrorCode::kConflict, "snapshot {} has clones", snapshot.name());
    }
  }
  std::vector<ChunkUsage> victims;
  inherited.get_entries().visit_values(0, kSerialLimit, kChunksPerSnapshotStep,
                                       [&](const RetainedChunks::Entry& entry) { victims.push_back(entry.usage); });
  co_await std::move(inherited).take_entries().free_memory();
  if (victims.empty() && rewritten_indexes.empty()) {
    progress.set_snapshot_revision(listing.revision());
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await copy_snapshot_chunks(volume, listing, victims, std::move(rewritten_indexes)));
  volume.get_runtime().count_event("snapshot.inherited_chunks_copied");
  for (const ChunkUsage& victim : victims) add_copied_blocks(progress, victim.live_blocks);
  co_return {};
}

}  // namespace

Task<Result<wire::FlattenVolumeResponse>> VolumeFlattener::flatten_volume(const std::shared_ptr<Volume>& volume) {
  std::erase_if(jobs_,
                [](const auto& entry) { return entry.second->is_result_reported || entry.second->volume.expired(); });
  std::shared_ptr<Job>& job = jobs_[volume->get_id()];
  if (job == nullptr || job->volume.lock() != volume) {
    job = std::make_shared<Job>(volume);
    tasks_.spawn(run_job(job, volume));
  }
  return wait_for_job(job, volume->get_runtime().now() + kReplyTimeout);
}

// The snapshots go first, so that they and the volume share one copy.
Task<Result<>> VolumeFlattener::copy_shared_data(Volume& volume, Progress& progress) {
  const auto flatten_snapshots = [&]() -> Task<Result<>> {
    for (progress.clear_snapshot_revision(); progress.snapshot_revision() == 0;) {
      CO_RETURN_IF_ERROR(check_attached(volume));
      CO_RETURN_IF_ERROR(co_await snapshots_.change_snapshots(volume, take_snapshot_step(volume, progress)));
    }
    co_return {};
  };
  Semaphore::Permit permit = co_await copy_slots_.acquire();
  CO_RETURN_IF_ERROR(co_await flatten_snapshots());
  CO_RETURN_IF_ERROR(co_await replace_inherited_blocks(volume, progress));
  permit = {};
  CO_RETURN_IF_ERROR(co_await replace_inherited_index(volume));
  co_return co_await flatten_snapshots();  // Those that were taken meanwhile.
}

Task<> VolumeFlattener::run_job(std::shared_ptr<Job> job, std::shared_ptr<Volume> volume) {
  job->result = co_await copy_shared_data(*volume, job->progress);
  job->progress.set_is_complete(job->result.has_value());
  job->ended.set();
}

Task<Result<Progress>> VolumeFlattener::wait_for_job(std::shared_ptr<Job> job, TimePoint deadline) {
  co_await job->ended.wait(deadline);
  job->is_result_reported = job->ended.is_set();
  if (!job->result) co_return std::unexpected(job->result.error());
  co_return job->progress;
}

}  // namespace strew
