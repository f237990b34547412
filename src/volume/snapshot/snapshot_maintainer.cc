#include "volume/snapshot/snapshot_maintainer.h"

#include <algorithm>

#include "volume/gc/plaintext_migrator.h"
#include "volume/gc/victim_selection.h"
#include "volume/index/index_scan.h"
#include "volume/snapshot/snapshot_compaction.h"
#include "volume/snapshot/snapshot_index.h"

namespace strew {
namespace {

constexpr Duration kIdleInterval = 1s;
constexpr Duration kCaptureDelay = 20ms;
constexpr Duration kFailureDelay = 500ms;
constexpr size_t kCandidatesPerYield = 128;
constexpr size_t kExtentsPerBatch = 128;
constexpr double kThresholdStep = 0.02;
constexpr uint64_t kMinChunksPerCompaction = 4;
// Each failure halves the next pass, down to this, so that it fits in less space and between more changes. It also
// doubles the delay before that pass.
constexpr size_t kMinVictimCount = 4;
constexpr uint32_t kMaxHalvingCount = 16;
constexpr Duration kMaxCompactionDelay = 30s;

bool contains_snapshot(const wire::SyncSnapshotsResponse& listing, const wire::SnapshotRoot& snapshot) {
  return std::ranges::any_of(listing.snapshots(), [&](const wire::SnapshotRoot& listed) {
    return listed.root() == snapshot.root() && listed.is_cloned() == snapshot.is_cloned();
  });
}

// Returns the number of extents in the snapshot's index.
Task<Result<uint64_t>> add_snapshot_chunks(Volume& volume, const wire::SnapshotRoot& snapshot,
                                           RetainedChunks& retained) {
  VolumeIndex index;
  std::vector<Extent> batch;
  const auto add_to_batch = [&](const Extent& extent) {
    if (extent.chunk.id.volume == volume.get_id()) batch.push_back(extent);
    if (batch.size() < kExtentsPerBatch) return;
    retained.add_extents(batch, snapshot.is_cloned());
    batch.clear();
  };
  CO_ASSIGN_OR_RETURN(const wire::VolumeRoot root, co_await scan_snapshot(volume, snapshot, index, add_to_batch));
  retained.add_extents(batch, snapshot.is_cloned());
  CO_ASSIGN_OR_RETURN(const std::vector<Chunk> index_chunks, co_await list_index_chunks(root, index.get_base()));
  for (const Chunk& chunk : index_chunks) {
    if (chunk.id.volume == volume.get_id()) retained.add_chunk(chunk, true);
    // A clone may have its own copy of the lost part. The newest index chunk follows all that the index refers to.
    if (snapshot.is_cloned() && index.has_lost_part()) retained.add_unlisted_chunks(chunk.id.get_serial());
  }
  const uint64_t extent_count = index.get_extent_count();
  co_await index.replace_base(nullptr).free_memory();
  co_return extent_count;
}

}  // namespace

void SnapshotMaintainer::watch_volume(const std::shared_ptr<Volume>& volume, uint64_t revision) {
  std::shared_ptr<Watch>& watch = watches_[volume->get_id()];
  if (watch == nullptr || watch->volume != volume) {
    watch = std::make_shared<Watch>(volume);
    tasks_.spawn(run_watch(watch));
  }
  watch->announced_revision = std::max(watch->announced_revision, revision);
  volume->get_loss().advance_snapshot_revision(revision);
  watch->is_notified.set();
}

Task<Result<>> SnapshotMaintainer::change_snapshots(Volume& volume, Task<Result<>> change) {
  const auto entry = watches_.find(volume.get_id());
  if (entry == watches_.end() || entry->second->volume.get() != &volume) {
    co_return make_error(ErrorCode::kNotOwner, "volume {} is no longer attached here", volume.get_id());
  }
  const std::shared_ptr<Watch> watch = entry->second;
  const Semaphore::Permit lock = co_await watch->lock.acquire();
  // The task then finds the chunks that change has retained and no snapshot refers to.
  watch->needs_full_scan = true;
  watch->is_notified.set();
  co_return co_await change;
}

void SnapshotMaintainer::stop_watching(const Volume& volume) {
  const auto entry = watches_.find(volume.get_id());
  if (entry != watches_.end() && entry->second->volume.get() == &volume) entry->second->is_stopped.set();
}

const wire::SyncSnapshotsResponse* SnapshotMaintainer::find_listing(VolumeId volume) const {
  const auto entry = watches_.find(volume);
  return entry == watches_.end() ? nullptr : &entry->second->listing;
}

Task<> SnapshotMaintainer::maintain_repeatedly(std::shared_ptr<Watch> watch) {
  Volume& volume = *watch->volume;
  co_await yield_to_io();
  while (co_await volume.wait_until_writable(kNoDeadline)) {
    watch->is_notified.reset();
    const Result<> result = co_await maintain_volume(*watch);
    if (has_error(result, ErrorCode::kBusy)) {
      co_await sleep_for(kCaptureDelay);
    } else if (!result) {
      volume.get_runtime().count_event("snapshot.maintenance_failed");
      volume.get_runtime().get_logger().debug("snapshot_maintenance_failed volume={} cause=\"{}\"", volume.get_id(),
                                              result.error().message);
      co_await sleep_for(kFailureDelay);
    } else if (!watch->needs_full_scan && volume.get_shared_chunks().is_known()) {
      co_await watch->is_notified.wait(volume.get_runtime().now() + kIdleInterval);
    }
  }
  watch->is_stopped.set();
}

Task<> SnapshotMaintainer::run_watch(std::shared_ptr<Watch> watch) {
  TaskScope maintenance(watch->volume->get_runtime());
  maintenance.spawn(maintain_repeatedly(watch));
  co_await watch->is_stopped.wait();
  const auto entry = watches_.find(watch->volume->get_id());
  if (entry != watches_.end() && entry->second == watch) watches_.erase(entry);
}

Task<Result<>> SnapshotMaintainer::maintain_volume(Watch& watch) {
  const Semaphore::Permit lock = co_await watch.lock.acquire();
  const SharedChunks& shared = watch.volume->get_shared_chunks();
  if (shared.is_capturing()) co_return make_error(ErrorCode::kBusy, "a capture is in progress");
  if (!shared.is_known() || watch.needs_full_scan || watch.announced_revision > watch.listing.revision()) {
    CO_RETURN_IF_ERROR(co_await update_retained_chunks(watch));
  }
  watch.needs_volume_scan |= watch.usage_counter.is_scan_due(*watch.volume);
  CO_RETURN_IF_ERROR(co_await delete_unreferenced_chunks(watch));
  co_await watch.usage_counter.update_counts(*watch.volume);
  if (!watch.journal_readers.empty()) {
    const Result<bool> has_written = co_await resolve_snapshots(*watch.volume, watch.listing, watch.journal_readers);
    watch.needs_full_scan = has_written.value_or(true);
    CO_RETURN_IF_ERROR(has_written);
    if (*has_written) co_return make_error(ErrorCode::kConflict, "the listing is outdated after a resolution");
  }
  CO_RETURN_IF_ERROR(co_await compact_retained_chunks(watch));
  co_return co_await migrate_retained_chunks(watch);
}

Task<Result<>> SnapshotMaintainer::update_retained_chunks(Watch& watch) {
  Volume& volume = *watch.volume;
  SharedChunks& shared = volume.get_shared_chunks();
  const uint64_t generation = shared.get_generation();
  CO_ASSIGN_OR_RETURN(wire::SyncSnapshotsResponse listing, co_await sync_snapshots(volume));
  if (listing.is_capturing()) co_return make_error(ErrorCode::kBusy, "the controller awaits a capture");
  // If snapshots were only added, only those are scanned.
  const bool is_extension =
      !watch.needs_full_scan && std::ranges::all_of(watch.listing.snapshots(), [&](const wire::SnapshotRoot& snapshot) {
        return contains_snapshot(listing, snapshot);
      });
  const Semaphore::Permit permit = co_await scan_slots_.acquire();
  RetainedChunks rescanned;
  RetainedChunks& retained = is_extension ? shared.get_retained() : rescanned;
  // An extension that fails may have retained chunks of a snapshot that no later listing shows.
  watch.needs_full_scan = true;
  uint64_t max_extent_count = is_extension ? watch.max_extent_count : 0;
  for (const wire::SnapshotRoot& snapshot : listing.snapshots()) {
    if (is_extension && contains_snapshot(watch.listing, snapshot)) continue;
    CO_ASSIGN_OR_RETURN(const uint64_t extent_count, co_await add_snapshot_chunks(volume, snapshot, retained));
    max_extent_count = std::max(max_extent_count, extent_count);
  }
  if (!is_extension) co_await shared.replace_retained(std::move(rescanned));
  shared.set_known(generation);
  if (generation != shared.get_generation()) volume.get_runtime().count_event("snapshot.listing_superseded");
  volume.count_chunk_change();
  CO_ASSIGN_OR_RETURN(watch.journal_readers, open_snapshot_journals(volume, listing, undecided_resolver_));
  watch.listing = std::move(listing);
  watch.max_extent_count = max_extent_count;
  watch.needs_full_scan = false;
  watch.needs_volume_scan = true;
  watch.examined_threshold = 0;
  watch.may_have_movable_plaintext = true;
  co_return {};
}

// As for sweep, a chunk below the watermark never gains references, so one that the scan misses is dead.
Task<Result<>> SnapshotMaintainer::delete_unreferenced_chunks(Watch& watch) {
  Volume& volume = *watch.volume;
  SharedChunks& shared = volume.get_shared_chunks();
  const std::vector<ChunkId> candidates = co_await shared.take_deletion_candidates(volume.get_sweep_watermark());
  if (candidates.empty() && !watch.needs_volume_scan) co_return {};
  const Semaphore::Permit permit = co_await scan_slots_.acquire();
  const Result<std::vector<Chunk>> index_chunks = co_await list_index_chunks(volume);
  Result<ChunkMap> data_chunks = co_await watch.usage_counter.scan_volume(volume, watch.listing.revision());
  if (!index_chunks || !data_chunks) {
    for (const ChunkId& id : candidates) shared.add_deletion_candidate(id);
    co_return std::unexpected(index_chunks ? data_chunks.error() : index_chunks.error());
  }
  SerialSet index_serials;
  for (const Chunk& chunk : *index_chunks) index_serials.insert(chunk.id.get_serial());
  size_t visited_count = 0;
  for (const ChunkId& id : candidates) {
    if (++visited_count % kCandidatesPerYield == 0) co_await yield_to_io();
    if (data_chunks->contains(id.get_serial()) || index_serials.contains(id.get_serial())) continue;
    if (!volume.is_chunk_shared(id)) volume.get_runtime().count_event("snapshot.chunk_deleted");
    volume.delete_chunks({&id, 1}, /*is_scanned=*/true);
  }
  co_await data_chunks->free_memory();
  watch.needs_volume_scan = false;
  co_return {};
}

Task<Result<>> SnapshotMaintainer::compact_retained_chunks(Watch& watch) {
  Volume& volume = *watch.volume;
  VolumeContext& context = volume.get_context();
  const double threshold = get_collection_threshold(context.services.chunks.get_free_fraction());
  if (volume.get_runtime().now() < watch.next_compaction_time ||
      threshold < watch.examined_threshold + kThresholdStep || !volume.get_shared_chunks().is_known() ||
      !context.services.chunks.check_writable(wire::TRAFFIC_GC)) {
    co_return {};
  }
  const auto& entries = volume.get_shared_chunks().get_retained().get_entries();
  const uint64_t unlisted_end_serial = volume.get_shared_chunks().get_retained().get_unlisted_end_serial();
  VictimSelector selector(kMinChunksPerCompaction, context.settings.chunk_blocks, watch.max_extent_count);
  selector.reserve_candidates(entries.size());
  co_await entries.visit_gradually([&](const RetainedChunks::Entry& entry) {
    const bool may_be_cloned = entry.is_cloned || entry.usage.chunk.id.get_serial() < unlisted_end_serial;
    // A damaged chunk would fail every pass. The rewrite of its loss replaces it.
    const ChunkId& id = entry.usage.chunk.id;
    if (volume.get_loss().is_reported(id) || volume.get_loss().is_accepted(id)) return;
    if (!entry.is_index && !may_be_cloned && get_utilization(entry.usage) <= threshold) {
      selector.add_candidate({entry.usage, get_score(entry.usage, kMaxAgeWeight)});
    }
  });
  for (size_t count = 1; selector.select_next(); ++count) {
    if (count % kCandidatesPerYield == 0) co_await yield_to_io();
  }
  std::vector<ChunkUsage> victims = selector.take_selection().victims;
  if (victims.empty()) {
    watch.examined_threshold = threshold;
    co_return {};
  }
  victims.resize(std::max(std::min(victims.size(), kMinVictimCount), victims.size() >> watch.failed_compaction_count));
  const Semaphore::Permit permit = co_await compaction_slots_.acquire();
  watch.needs_full_scan = true;
  const auto delete_replaced_indexes = [&]() -> Task<> {
    if (co_await update_retained_chunks(watch)) (void)co_await delete_unreferenced_chunks(watch);
    watch.needs_full_scan = true;
  };
  const Result<> result = co_await compact_snapshots(volume, watch.listing, victims, delete_replaced_indexes);
  volume.get_runtime().count_event(result ? "snapshot.compacted" : "snapshot.compaction_failed");
  record_compaction(watch, result.has_value());
  co_return result;
}

Task<Result<>> SnapshotMaintainer::migrate_retained_chunks(Watch& watch) {
  Volume& volume = *watch.volume;
  VolumeContext& context = volume.get_context();
  const TimePoint now = volume.get_runtime().now();
  if (!watch.may_have_movable_plaintext || watch.needs_full_scan || !volume.get_shared_chunks().is_known() ||
      !watch.journal_readers.empty() ||
      now < std::max(watch.start_time + context.settings.merge_age, watch.next_compaction_time) ||
      !context.merge_limiter.is_ready(now) || compaction_slots_.get_available() == 0 ||
      !context.services.chunks.check_writable(wire::TRAFFIC_CLIENT)) {
    co_return {};
  }
  const Semaphore::Permit permit = co_await compaction_slots_.acquire();
  const Result<bool> has_changed =
      co_await migrate_snapshot_chunks(volume, watch.listing, watch.max_extent_count, watch.failed_compaction_count);
  watch.needs_full_scan = watch.may_have_movable_plaintext = has_changed.value_or(true);
  if (watch.needs_full_scan) record_compaction(watch, has_changed.has_value());
  CO_RETURN_IF_ERROR(has_changed);
  co_return {};
}

void SnapshotMaintainer::record_compaction(Watch& watch, bool is_success) {
  const Duration delay = std::min(kFailureDelay * (1U << watch.failed_compaction_count), kMaxCompactionDelay);
  if (!is_success) watch.next_compaction_time = watch.volume->get_runtime().now() + delay;
  watch.failed_compaction_count = is_success ? 0 : std::min(watch.failed_compaction_count + 1, kMaxHalvingCount);
}

}  // namespace strew
