#include "volume/loss/loss_rewrite.h"

#include "volume/gc/collection_pass.h"
#include "volume/index/checkpoint.h"
#include "volume/index/index_scan.h"

namespace strew {
namespace {

bool can_discard_chunk(Volume& volume, const LossFindings& findings, const ChunkId& id) {
  return findings.is_readable(id) || volume.get_loss().is_accepted(id);
}

// The merge reads the whole base, so it fails while any loss in it is not accepted.
bool has_replaceable_base(Volume& volume, const LossFindings& findings) {
  return !findings.base_chunks.empty() && std::ranges::all_of(findings.base_chunks, [&](const Chunk& chunk) {
    return can_discard_chunk(volume, findings, chunk.id);
  });
}

// A shared chunk stays as it is, because GC does not move its blocks.
bool can_replace_chunk(Volume& volume, const LossFindings& findings, const ChunkId& id) {
  return can_discard_chunk(volume, findings, id) && !volume.is_chunk_shared(id);
}

bool has_replaceable_data(Volume& volume, const LossFindings& findings) {
  return std::ranges::any_of(findings.data_extents, [&](const Extent& extent) {
    return can_replace_chunk(volume, findings, extent.chunk.id);
  });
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
  const auto locked = std::make_shared<LockedVolume>(volume, co_await volume->get_base_lock().acquire());
  std::map<uint64_t, std::vector<Extent>> extents_by_serial;
  CO_RETURN_IF_ERROR(co_await scan_index(*volume, [&](const Extent& extent) {
    const uint64_t serial = extent.chunk.id.get_serial();
    if (findings.chunks.contains(serial) && can_replace_chunk(*volume, findings, extent.chunk.id)) {
      extents_by_serial[serial].push_back(extent);
    }
  }));
  std::vector<ChunkUsage> victims;
  for (const auto& [serial, extents] : extents_by_serial) {
    CO_RETURN_IF_ERROR(co_await mark_unreadable_blocks(*volume, findings, extents));
    victims.push_back({extents.front().chunk});
  }
  CO_ASSIGN_OR_RETURN(CollectionPass pass, co_await CollectionPass::start(locked, std::move(victims), false));
  while (!pass.is_finished()) {
    CollectionPass::Step step = co_await pass.take_step();
    co_await step.task;
  }
  volume->get_runtime().count_event("loss.data_chunks_replaced");
  co_return {};
}

}  // namespace

bool needs_rewrite(Volume& volume, const LossFindings& findings) {
  return !findings.run_chunks.empty() || has_replaceable_base(volume, findings) ||
         has_replaceable_data(volume, findings);
}

Task<Result<>> rewrite_lost_chunks(std::shared_ptr<Volume> volume, const LossFindings& findings) {
  if (has_replaceable_base(*volume, findings)) {
    volume->get_state().get_index().request_merge();
    volume->get_runtime().count_event("loss.merge_requested");
  }
  if (!findings.run_chunks.empty()) {
    CO_RETURN_IF_ERROR(co_await rewrite_checkpoint(*volume));
    volume->get_runtime().count_event("loss.runs_rewritten");
  }
  if (has_replaceable_data(*volume, findings)) CO_RETURN_IF_ERROR(co_await replace_data_chunks(volume, findings));
  co_return {};
}

}  // namespace strew
