#include "volume/gc/plaintext_migrator.h"

#include <algorithm>

#include "volume/gc/victim_selection.h"
#include "volume/index/checkpoint.h"
#include "volume/index/index_scan.h"
#include "volume/index/volume_loader.h"
#include "volume/snapshot/snapshot_compaction.h"

namespace strew {
namespace {

constexpr uint64_t kMinMigratedChunks = 4;
// Each pass over snapshots rewrites and scans their indexes.
constexpr uint64_t kMinMigratedSnapshotChunks = 256;

bool is_own_plaintext(const Volume& volume, const Chunk& chunk) {
  return !chunk.is_encrypted() && chunk.id.volume == volume.get_id();
}

bool has_own_plaintext(const Volume& volume, const std::vector<Chunk>& chunks) {
  return std::ranges::any_of(chunks, [&](const Chunk& chunk) { return is_own_plaintext(volume, chunk); });
}

// Returns the indexes of the snapshots without clones whose index is in plaintext chunks.
Task<Result<std::vector<int>>> find_plaintext_indexes(Volume& volume, const wire::SyncSnapshotsResponse& listing) {
  std::vector<int> indexes;
  for (int snapshot_index = 0; snapshot_index < listing.snapshots_size(); ++snapshot_index) {
    if (listing.snapshots(snapshot_index).is_cloned()) continue;
    CO_ASSIGN_OR_RETURN(const wire::VolumeRoot root, decode_root(to_bytes(listing.snapshots(snapshot_index).root())));
    VolumeIndex index;
    CO_RETURN_IF_ERROR(co_await load_index(volume, root, index, make_read_error_handler(volume)));
    CO_ASSIGN_OR_RETURN(const std::vector<Chunk> chunks, co_await list_index_chunks(root, index.get_base()));
    co_await index.replace_base(nullptr).free_memory();
    if (has_own_plaintext(volume, chunks)) indexes.push_back(snapshot_index);
  }
  co_return indexes;
}

}  // namespace

bool PlaintextMigrator::is_volume_due(Volume& volume) {
  const TimePoint now = context_.services.runtime.now();
  Progress& progress = progress_[volume.get_id()];
  if (progress.epoch != volume.get_epoch()) progress = {volume.get_epoch(), now + context_.settings.merge_age};
  return now >= progress.next_time && progress.blocked_change_count != volume.get_chunk_change_count() &&
         context_.merge_limiter.is_ready(now);
}

Task<std::vector<ChunkUsage>> PlaintextMigrator::find_victims(Volume& volume) {
  Runtime& runtime = context_.services.runtime;
  if (!context_.merge_limiter.is_ready(runtime.now())) co_return {};
  Progress& progress = progress_[volume.get_id()];
  const VolumeIndex& index = volume.get_state().get_index();
  const uint64_t pass_blocks =
      get_pass_blocks(kMinMigratedChunks, context_.settings.chunk_blocks, index.get_extent_count());
  const uint64_t change_count = volume.get_chunk_change_count();
  // The decision of a former journal may still add chunks.
  const bool is_undecided = !volume.get_state().get_undecided().get_entries().empty();
  std::vector<ChunkUsage> victims;
  uint64_t victim_blocks = 0;
  uint64_t serial = progress.next_serial;
  for (; serial != kSerialLimit && victim_blocks < pass_blocks; co_await yield_to_io()) {
    if (!index.has_chunk_table()) {
      volume.get_bookkeeping().request_resolution();
      co_return {};
    }
    serial = index.visit_chunks(serial, [&](const ChunkUsage& usage) {
      if (!is_own_plaintext(volume, usage.chunk)) return;
      progress.has_found_plaintext = true;
      if (volume.is_chunk_shared(usage.chunk.id)) return;
      victims.push_back(usage);
      victim_blocks += usage.live_blocks;
    });
  }
  if (!victims.empty()) {
    std::ranges::sort(victims, {}, [](const ChunkUsage& usage) { return usage.chunk.id.get_serial(); });
    context_.merge_limiter.charge_blocks(truncate_victims(victims, pass_blocks), runtime.now());
    progress.next_serial = victims.back().chunk.id.get_serial() + 1;
    progress.has_movable_plaintext = true;
    runtime.count_event("gc.chunks_migrated", victims.size());
    co_return victims;
  }
  const bool may_change = (co_await replace_index_chunks(volume)).value_or(true) || progress.has_movable_plaintext;
  const bool is_finished = !may_change && !progress.has_found_plaintext && !is_undecided;
  progress = {.epoch = progress.epoch,
              .next_time = is_finished ? kNoDeadline : runtime.now() + context_.settings.merge_age,
              .blocked_change_count = may_change || is_undecided ? std::nullopt : std::optional(change_count)};
  co_return {};
}

// Returns whether the index has plaintext chunks. They hold no client data, but a node cannot tell.
Task<Result<bool>> PlaintextMigrator::replace_index_chunks(Volume& volume) {
  CO_ASSIGN_OR_RETURN(const std::vector<Chunk> chunks, co_await list_index_chunks(volume));
  if (!has_own_plaintext(volume, chunks)) co_return false;
  const VolumeIndex& index = volume.get_state().get_index();
  if (!index.is_merging()) volume.get_bookkeeping().request_merge();
  context_.services.runtime.count_event("gc.index_migrated");
  co_return true;
}

void PlaintextMigrator::remove_detached_volumes(const VolumeMap& volumes) {
  std::erase_if(progress_, [&](const auto& entry) { return !volumes.contains(entry.first); });
}

Task<Result<bool>> migrate_snapshot_chunks(Volume& volume, const wire::SyncSnapshotsResponse& listing,
                                           uint64_t max_extent_count, uint32_t halving_count) {
  VolumeContext& context = volume.get_context();
  const RetainedChunks& retained = volume.get_shared_chunks().get_retained();
  const uint64_t pass_blocks =
      get_pass_blocks(kMinMigratedSnapshotChunks, context.settings.chunk_blocks, max_extent_count) >> halving_count;
  std::vector<ChunkUsage> victims;
  uint64_t victim_blocks = 0;
  bool has_plaintext_index = false;
  co_await retained.get_entries().visit_gradually([&](const RetainedChunks::Entry& entry) {
    const ChunkId& id = entry.usage.chunk.id;
    if (entry.usage.chunk.is_encrypted() || volume.get_loss().is_reported(id) || volume.get_loss().is_accepted(id)) {
      return;
    }
    has_plaintext_index |= entry.is_index;
    if (entry.is_index || entry.is_cloned || id.get_serial() < retained.get_unlisted_end_serial() ||
        victim_blocks > pass_blocks) {
      return;
    }
    victims.push_back(entry.usage);
    victim_blocks += entry.usage.live_blocks;
  });
  std::vector<int> rewritten_indexes;
  if (victims.empty() && has_plaintext_index) {
    CO_ASSIGN_OR_RETURN(rewritten_indexes, co_await find_plaintext_indexes(volume, listing));
  }
  if (victims.empty() && rewritten_indexes.empty()) co_return false;
  context.merge_limiter.charge_blocks(victim_blocks, volume.get_runtime().now());
  CO_RETURN_IF_ERROR(co_await copy_snapshot_chunks(volume, listing, victims, std::move(rewritten_indexes)));
  volume.get_runtime().count_event("snapshot.chunks_migrated", victims.size());
  co_return true;
}

}  // namespace strew
