#include "volume/loss/loss_rewrite.h"

#include "volume/gc/collection_pass.h"
#include "volume/index/checkpoint.h"
#include "volume/index/index_scan.h"
#include "volume/snapshot/snapshot_compaction.h"
#include "volume/snapshot/snapshot_index.h"

namespace strew {
namespace {

bool is_replaceable(const LossFindings& findings, const Chunk& chunk) {
  const auto lost = findings.chunks.find(chunk.id.get_serial());
  return lost != findings.chunks.end() && lost->second.is_replaceable();
}

// The merge reads the whole base, so it fails while any loss in it is not accepted.
bool has_replaceable_base(const LossFindings& findings) {
  return !findings.base_chunks.empty() &&
         std::ranges::all_of(findings.base_chunks, std::bind_front(is_replaceable, std::cref(findings)));
}

bool has_replaceable_data(const LossFindings& findings) {
  return std::ranges::any_of(findings.data_extents, std::bind_front(is_replaceable, std::cref(findings)),
                             &Extent::chunk);
}

// The rewrite reads the indexes of all snapshots, so it waits until every loss is accepted.
bool has_replaceable_snapshots(const LossFindings& findings) {
  return (!findings.snapshot_data_serials.empty() || !findings.damaged_snapshot_roots.empty()) &&
         !findings.has_unaccepted_loss();
}

Task<Result<>> replace_snapshot_chunks(Volume& volume, const LossFindings& findings) {
  CO_ASSIGN_OR_RETURN(const wire::SyncSnapshotsResponse listing, co_await sync_snapshots(volume));
  std::vector<ChunkUsage> victims;
  UnreadableOffsets unreadable_offsets;
  for (const auto& [serial, lost] : findings.chunks) {
    if (!findings.snapshot_data_serials.contains(serial)) continue;
    victims.push_back({lost.chunk});
    unreadable_offsets[serial] = lost.unreadable_offsets;
  }
  std::vector<int> rewritten_indexes;
  for (int index = 0; index < listing.snapshots_size(); ++index) {
    if (findings.damaged_snapshot_roots.contains(listing.snapshots(index).root())) rewritten_indexes.push_back(index);
  }
  CO_RETURN_IF_ERROR(co_await copy_snapshot_chunks(volume, listing, victims, std::move(rewritten_indexes),
                                                   std::move(unreadable_offsets)));
  volume.get_runtime().count_event("loss.snapshots_rewritten");
  co_return {};
}

// GC does not move the blocks of a shared chunk. Requires the base lock, held since the scan that found the extents.
Task<Result<>> copy_readable_blocks(Volume& volume, const LossFindings& findings, std::span<const Extent> extents) {
  std::vector<LiveExtent> readable;
  for (const Extent& extent : extents) {
    BlockSet unreadable;
    findings.visit_unreadable_blocks(extent, [&](BlockRange blocks) { unreadable.add(blocks); });
    unreadable.visit_gaps(extent.blocks, [&](BlockRange gap) { readable.push_back({extent.slice(gap)}); });
  }
  for (auto& group : split_into_groups(std::move(readable), volume.get_context().settings.chunk_blocks)) {
    CO_RETURN_IF_ERROR(co_await copy_to_own_chunk(volume, std::move(group)));
  }
  co_return {};
}

// Requires the base lock, held since the scan that found the extents.
Task<Result<>> mark_unreadable_blocks(Volume& volume, const LossFindings& findings, std::span<const Extent> extents) {
  if (volume.get_phase() != Volume::Phase::kServing) {
    co_return make_error(ErrorCode::kBusy, "volume {} is being handed off", volume.get_id());
  }
  std::vector<Relocation> relocations;
  for (const Extent& extent : extents) {
    findings.visit_unreadable_blocks(extent, [&](BlockRange blocks) {
      relocations.push_back({extent.slice(blocks), {blocks, Extent::Kind::kLost}});
    });
  }
  CO_RETURN_IF_ERROR(co_await commit_relocations(volume, relocations, nullptr));
  co_return {};
}

Task<Result<>> replace_data_chunks(std::shared_ptr<Volume> volume, const LossFindings& findings) {
  const auto locked = std::make_shared<LockedVolume>(volume, co_await volume->lock_base());
  std::map<uint64_t, std::vector<Extent>> extents_by_serial;
  CO_RETURN_IF_ERROR(co_await scan_index(*volume, [&](const Extent& extent) {
    if (is_replaceable(findings, extent.chunk)) extents_by_serial[extent.chunk.id.get_serial()].push_back(extent);
  }));
  std::vector<ChunkUsage> victims;
  for (const auto& [serial, extents] : extents_by_serial) {
    CO_RETURN_IF_ERROR(co_await mark_unreadable_blocks(*volume, findings, extents));
    if (volume->is_chunk_shared(extents.front().chunk.id)) {
      CO_RETURN_IF_ERROR(co_await copy_readable_blocks(*volume, findings, extents));
    } else {
      victims.push_back({extents.front().chunk});
    }
  }
  CO_ASSIGN_OR_RETURN(CollectionPass pass, co_await CollectionPass::start(locked, std::move(victims), false));
  while (!pass.is_finished()) {
    CollectionPass::Step step = co_await pass.take_step(CollectionPass::kMinChunksPerStep);
    co_await step.task;
  }
  volume->get_runtime().count_event("loss.data_chunks_replaced");
  co_return {};
}

}  // namespace

bool needs_rewrite(const LossFindings& findings) {
  return !findings.run_chunks.empty() || has_replaceable_base(findings) || has_replaceable_data(findings) ||
         has_replaceable_snapshots(findings);
}

Task<Result<>> rewrite_lost_chunks(std::shared_ptr<Volume> volume, SnapshotMaintainer& snapshots,
                                   const LossFindings& findings) {
  if (has_replaceable_base(findings)) {
    volume->get_bookkeeping().request_merge();
    volume->get_runtime().count_event("loss.merge_requested");
  }
  if (!findings.run_chunks.empty()) {
    CO_RETURN_IF_ERROR(co_await rewrite_checkpoint(*volume));
    volume->get_runtime().count_event("loss.runs_rewritten");
  }
  // The snapshots go first, so that they and the volume share one copy. The volume does not depend on their success.
  Result<> result;
  if (has_replaceable_snapshots(findings)) {
    result = co_await snapshots.change_snapshots(*volume, replace_snapshot_chunks(*volume, findings));
  }
  if (has_replaceable_data(findings)) CO_RETURN_IF_ERROR(co_await replace_data_chunks(volume, findings));
  co_return result;
}

}  // namespace strew
