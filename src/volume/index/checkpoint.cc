#include "volume/index/checkpoint.h"

#include <algorithm>

#include "base/scope_exit.h"
#include "protocol/conversions.h"
#include "volume/index/index_merge.h"
#include "volume/index/volume_loader.h"

namespace strew {
namespace {

// An extent and its chunk encode to under 64 bytes.
constexpr size_t kExtentsPerBlock = kBlockBytes / 64;
constexpr size_t kExtentsPerRecord = 1024;
constexpr size_t kMaxShortRunCount = 16;

size_t get_extents_per_run(Volume& volume) { return volume.get_context().settings.chunk_blocks * kExtentsPerBlock; }

std::span<const Extent> take_front(std::span<const Extent>& extents, size_t max_count) {
  const std::span<const Extent> front = extents.first(std::min(extents.size(), max_count));
  extents = extents.subspan(front.size());
  return front;
}

// A checkpoint may use the GC reserve, because the journal cannot be truncated without it.
Task<Result<Chunk>> write_index_chunk(Volume& volume, Buffer data, ChunkPins& pins) {
  Result<UncommittedChunk> written = co_await volume.write_chunk({data}, wire::TRAFFIC_FLUSH);
  if (has_error(written, ErrorCode::kNoSpace)) written = co_await volume.write_chunk({data}, wire::TRAFFIC_GC);
  CO_RETURN_IF_ERROR(written);
  volume.get_runtime().count_event("checkpoint.blocks_written", written->chunk.block_count);
  pins.push_back(std::move(written->pin));
  co_return written->chunk;
}

Task<Result<>> commit_root(Volume& volume, wire::VolumeRoot root, ChunkPins pins) {
  root.set_settled_serial(volume.get_settled_serial());
  return volume.commit({.type = RecordType::kRoot, .blocks = kAllBlocks, .payload = encode_root(std::move(root))},
                       std::make_shared<ChunkPins>(std::move(pins)));
}

bool should_rewrite_runs(Volume& volume) {
  VolumeState& state = volume.get_state();
  uint64_t stored_count = state.get_index_changes().extent_count;
  for (const wire::VolumeRoot::Run& run : state.get_root().runs()) stored_count += run.extent_count();
  const uint64_t live_count = state.get_index().get_overlay().get_extent_count();
  // The runs that follow a merge's snapshot must hold only later changes.
  return !state.get_index().is_merging() &&
         (stored_count > 2 * live_count || static_cast<size_t>(state.get_root().runs_size()) >=
                                               kMaxShortRunCount + 2 * live_count / get_extents_per_run(volume));
}

// Requires the checkpoint lock. Takes the changes before its first suspension.
Task<Result<>> write_runs(Volume& volume, bool is_rewrite) {
  VolumeState& state = volume.get_state();
  wire::VolumeRoot root = state.get_root();
  root.set_first_sequence(volume.get_context().journal.get_first_unacknowledged());
  VolumeState::IndexChanges changes = std::exchange(state.get_index_changes(), {});
  const ScopeExit restore_changes([&] {
    for (const auto& [first, end] : changes.blocks.get_intervals()) state.get_index_changes().blocks.add({first, end});
    state.get_index_changes().extent_count += changes.extent_count;
  });
  if (is_rewrite) root.clear_runs();
  const ExtentMap& overlay = state.get_index().get_overlay();
  const std::vector<Extent> extents = is_rewrite ? overlay.list_extents() : overlay.list_extents(changes.blocks);
  ChunkPins pins;
  CO_RETURN_IF_ERROR(co_await append_runs(volume, extents, root, pins));
  CO_RETURN_IF_ERROR(co_await commit_root(volume, root, std::move(pins)));
  changes = {};
  state.set_index_sequence(root.first_sequence());
  volume.get_runtime().count_event(is_rewrite ? "checkpoint.runs_rewritten" : "checkpoint.run_written");
  co_return {};
}

}  // namespace

Task<Result<>> append_runs(Volume& volume, std::span<const Extent> extents, wire::VolumeRoot& root, ChunkPins& pins) {
  for (std::span<const Extent> remaining = extents; !remaining.empty();) {
    const std::span<const Extent> part = take_front(remaining, get_extents_per_run(volume));
    const Buffer encoded = encode_extents(part);
    const Buffer padded = Buffer::allocate_zeroed(round_up(encoded.size(), kBlockBytes));
    std::ranges::copy(encoded, padded.data());
    CO_ASSIGN_OR_RETURN(const Chunk chunk, co_await write_index_chunk(volume, padded, pins));
    wire::VolumeRoot::Run& run = *root.add_runs();
    *run.mutable_chunk() = to_wire(chunk);
    run.set_size_bytes(encoded.size());
    run.set_extent_count(part.size());
    run.set_first_block(part.front().blocks.first);
    run.set_end_block(part.back().blocks.end);
  }
  co_return {};
}

Task<Result<>> write_checkpoint(Volume& volume) {
  const Semaphore::Permit lock = co_await volume.get_checkpoint_lock().acquire();
  co_return co_await write_runs(volume, should_rewrite_runs(volume));
}

Task<Result<>> rewrite_checkpoint(Volume& volume) {
  const Semaphore::Permit lock = co_await volume.get_checkpoint_lock().acquire();
  if (volume.get_state().get_index().is_merging() || volume.get_phase() != Volume::Phase::kServing) {
    co_return make_error(ErrorCode::kBusy, "volume {} is being merged or handed off", volume.get_id());
  }
  co_return co_await write_runs(volume, true);
}

Task<Result<>> carry_index_forward(Volume& volume) {
  const Semaphore::Permit lock = co_await volume.get_checkpoint_lock().acquire();
  VolumeState& state = volume.get_state();
  wire::VolumeRoot root = state.get_root();
  root.set_first_sequence(volume.get_context().journal.get_first_unacknowledged());
  const BlockSet pending = state.get_pending_index_changes();
  BlockSet carried;
  for (const auto& [first, end] : state.get_index_changes().blocks.get_intervals()) {
    pending.visit_gaps({first, end}, [&](BlockRange gap) { carried.add(gap); });
  }
  state.get_index_changes().extent_count = 0;  // Applying the records counts the extents again.
  const std::vector<Extent> extents = state.get_index().get_overlay().list_extents(carried);
  for (std::span<const Extent> remaining = extents; !remaining.empty();) {
    Record record = make_extent_record(RecordType::kRelocation, take_front(remaining, kExtentsPerRecord));
    volume.get_runtime().count_event("checkpoint.bytes_carried", record.payload.size());
    CO_RETURN_IF_ERROR(volume.submit(std::move(record)));
  }
  CO_RETURN_IF_ERROR(co_await commit_root(volume, root, {}));
  state.set_index_sequence(root.first_sequence());
  volume.get_runtime().count_event("checkpoint.carried");
  volume.get_runtime().count_event("checkpoint.bytes_carried", root.ByteSizeLong());
  co_return {};
}

Task<Result<>> merge_overlay(Volume& volume) {
  VolumeState& state = volume.get_state();
  const VolumeSettings& settings = volume.get_context().settings;
  const auto check_serving = [&]() -> Result<> {
    if (volume.get_phase() == Volume::Phase::kServing) return {};
    return make_error(ErrorCode::kBusy, "volume {} is being handed off", volume.get_id());
  };
  Semaphore::Permit lock = co_await volume.get_checkpoint_lock().acquire();
  CO_RETURN_IF_ERROR(check_serving());
  std::vector<Extent> snapshot = state.get_index().begin_merge();
  const ScopeExit end_merge([&] { state.get_index().cancel_merge(); });
  // A checkpoint at the instant of the snapshot separates the runs that the new base replaces from later ones.
  CO_RETURN_IF_ERROR(co_await write_runs(volume, false));
  const int merged_run_count = state.get_root().runs_size();
  lock = {};

  ChunkPins pins;
  const std::shared_ptr<IndexBase> old_base = state.get_index().get_base();
  CO_ASSIGN_OR_RETURN(
      const MergedBase merged,
      co_await merge_index(old_base.get(), std::move(snapshot), {settings.chunk_blocks, settings.index_page_extents},
                           [&](Buffer data) { return write_index_chunk(volume, std::move(data), pins); }));

  const Semaphore::Permit base_lock = co_await volume.get_base_lock().acquire();
  lock = co_await volume.get_checkpoint_lock().acquire();
  CO_RETURN_IF_ERROR(check_serving());
  wire::VolumeRoot root = state.get_root();
  *root.mutable_base() = merged.description;
  root.mutable_runs()->DeleteSubrange(0, merged_run_count);
  CO_RETURN_IF_ERROR(co_await commit_root(volume, std::move(root), std::move(pins)));
  state.get_index().replace_base(open_base(volume, merged.description, make_read_error_handler(volume)));
  volume.delete_chunks(merged.unreferenced);
  volume.get_runtime().count_event("checkpoint.merged");
  co_return {};
}

}  // namespace strew
