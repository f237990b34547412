#include "volume/index/checkpoint.h"

#include <algorithm>

#include "base/scope_exit.h"
#include "protocol/conversions.h"
#include "volume/index/index_merge.h"
#include "volume/index/index_runs.h"
#include "volume/index/volume_loader.h"

namespace strew {
namespace {

constexpr size_t kExtentsPerRecord = 1024;
constexpr uint64_t kEncodedExtentBytes = 16;
constexpr uint64_t kRecordHeaderBytes = 24;
constexpr size_t kMaxShortRunCount = 16;
// A capture copies this many index changes at one instant, and waits for the rewrite of this many runs.
constexpr uint64_t kMaxCapturedExtents = 1024;
constexpr uint64_t kMaxCaptureRewriteRuns = 4;
constexpr size_t kDeletesPerStep = 128;
constexpr size_t kMergedRangesPerStep = 1024;

std::span<const Extent> take_front(std::span<const Extent>& extents, size_t max_count) {
  const std::span<const Extent> front = extents.first(std::min(extents.size(), max_count));
  extents = extents.subspan(front.size());
  return front;
}

// A checkpoint may use the GC reserve, because the journal cannot be truncated without it.
Task<Result<Chunk>> write_index_chunk(Volume& volume, BufferChain data, ChunkPins& pins) {
  Result<UncommittedChunk> written = co_await volume.write_chunk(data, wire::TRAFFIC_FLUSH);
  if (has_error(written, ErrorCode::kNoSpace)) written = co_await volume.write_chunk(data, wire::TRAFFIC_GC);
  CO_RETURN_IF_ERROR(written);
  volume.get_runtime().count_event("checkpoint.blocks_written", written->chunk.block_count);
  pins.push_back(std::move(written->pin));
  co_return written->chunk;
}

Task<Result<>> commit_root(Volume& volume, wire::VolumeRoot root, ChunkPins pins) {
  return volume.commit({.type = RecordType::kRoot,
                        .blocks = kAllBlocks,
                        .payload = volume.encode_current_root(std::move(root), Volume::RootUse::kJournal)},
                       std::make_shared<ChunkPins>(std::move(pins)));
}

bool should_rewrite_runs(Volume& volume) {
  const VolumeState& state = volume.get_state();
  uint64_t stored_count = state.get_index_changes().extent_count;
  for (const wire::VolumeRoot::Run& run : state.get_root().runs()) stored_count += run.extent_count();
  const uint64_t live_count = state.get_index().get_overlay().get_extent_count();
  // The runs that follow a merge's snapshot must hold only later changes.
  return !state.get_index().is_merging() &&
         (stored_count > 2 * live_count ||
          static_cast<size_t>(state.get_root().runs_size()) >=
              kMaxShortRunCount + 2 * live_count / get_extents_per_run(volume.get_context().settings.chunk_blocks));
}

// Takes the changes before its first suspension.
Task<Result<>> commit_runs(Volume& volume, bool is_rewrite) {
  STREW_CHECK(volume.is_checkpoint_locked());
  const VolumeState& state = volume.get_state();
  wire::VolumeRoot root = state.get_root();
  root.set_first_sequence(volume.get_context().journal.get_first_unacknowledged());
  VolumeState::IndexChanges& unstored = volume.get_bookkeeping().get_index_changes();
  VolumeState::IndexChanges changes = std::exchange(unstored, {});
  const ScopeExit restore_changes([&] {
    std::ranges::copy(changes.ranges, std::back_inserter(unstored.ranges));
    unstored.extent_count += changes.extent_count;
  });
  if (is_rewrite) root.clear_runs();
  BlockSet changed_blocks;
  for (size_t index = 0; index < changes.ranges.size() && !is_rewrite; ++index) {
    changed_blocks.add(changes.ranges[index]);
    if ((index + 1) % kMergedRangesPerStep == 0) co_await volume.wait_for_step(kMergedRangesPerStep);
  }
  ChunkPins pins;
  // The runs may show changes from after first_sequence. Those are index changes again, and replay repeats them.
  CO_RETURN_IF_ERROR(co_await append_runs(volume, state.get_index().get_overlay(),
                                          is_rewrite ? nullptr : &changed_blocks, root, pins));
  CO_RETURN_IF_ERROR(co_await commit_root(volume, root, std::move(pins)));
  changes = {};
  volume.get_bookkeeping().set_index_sequence(root.first_sequence());
  volume.get_runtime().count_event(is_rewrite ? "checkpoint.runs_rewritten" : "checkpoint.run_written");
  co_return {};
}

// Returns the records that append the changes since the checkpoint again.
std::vector<Record> build_carried_relocations(Volume& volume, const BlockSet& pending) {
  const VolumeState& state = volume.get_state();
  VolumeState::IndexChanges& unstored = volume.get_bookkeeping().get_index_changes();
  BlockSet carried;
  // Applying the records counts the extents again.
  const BlockSet changed_blocks = std::exchange(unstored, {}).merge_ranges();
  for (const auto& [first, end] : changed_blocks.get_intervals()) {
    unstored.ranges.push_back({first, end});
    pending.visit_gaps({first, end}, [&](BlockRange gap) { carried.add(gap); });
  }
  const std::vector<Extent> extents = state.get_index().get_overlay().list_extents(carried);
  std::vector<Record> records;
  for (std::span<const Extent> remaining = extents; !remaining.empty();) {
    Record record = make_extent_record(RecordType::kRelocation, take_front(remaining, kExtentsPerRecord));
    volume.get_runtime().count_event("checkpoint.bytes_carried", record.payload.size());
    records.push_back(std::move(record));
  }
  return records;
}

Task<> delete_gradually(Volume& volume, std::span<const ChunkId> ids) {
  for (; ids.size() > kDeletesPerStep; ids = ids.subspan(kDeletesPerStep)) {
    volume.delete_chunks(ids.first(kDeletesPerStep));
    co_await yield_to_io();
  }
  volume.delete_chunks(ids);
}

Result<> check_serving(const Volume& volume) {
  if (volume.get_phase() == Volume::Phase::kServing) return {};
  return make_error(ErrorCode::kBusy, "volume {} is being handed off", volume.get_id());
}

// After a failure it deletes what it has written, because each attempt may write as much as the whole index.
Task<Result<MergedBase>> write_base(Volume& volume, ChunkPins& pins) {
  const VolumeIndex& index = volume.get_state().get_index();
  std::vector<ChunkId> written_ids;
  const auto write_chunk = [&](BufferChain data) -> Task<Result<Chunk>> {
    CO_ASSIGN_OR_RETURN(const Chunk chunk, co_await write_index_chunk(volume, std::move(data), pins));
    written_ids.push_back(chunk.id);
    co_return chunk;
  };
  Result<MergedBase> merged =
      co_await merge_index(index.get_base().get(), std::bind_front(&VolumeIndex::visit_merged_changes, &index),
                           volume.get_context().settings, write_chunk, index.is_merge_requested());
  if (has_error(merged, ErrorCode::kConflict)) volume.get_bookkeeping().request_merge();
  if (!merged) co_await delete_gradually(volume, written_ids);
  co_return merged;
}

}  // namespace

Task<Result<>> append_runs(Volume& volume, const ExtentMap& map, const BlockSet* blocks, wire::VolumeRoot& root,
                           ChunkPins& pins) {
  BlockSet all_blocks;
  all_blocks.add(kAllBlocks);
  const auto write_chunk = [&](BufferChain data) { return write_index_chunk(volume, std::move(data), pins); };
  co_return co_await write_runs(map, blocks != nullptr ? *blocks : all_blocks,
                                volume.get_context().settings.chunk_blocks, write_chunk, root);
}

Task<> prepare_capture(Volume& volume) {
  const VolumeState& state = volume.get_state();
  const uint64_t max_rewritten_count =
      kMaxCaptureRewriteRuns * get_extents_per_run(volume.get_context().settings.chunk_blocks);
  // Without this, each generation of clones would add to the runs.
  const bool is_rewrite = should_rewrite_runs(volume) &&
                          std::cmp_greater_equal(state.get_root().runs_size(), kMaxShortRunCount) &&
                          state.get_index().get_overlay().get_extent_count() <= max_rewritten_count;
  if (check_serving(volume) && (is_rewrite || state.get_index_changes().extent_count > kMaxCapturedExtents)) {
    (void)co_await commit_runs(volume, is_rewrite);
  }
}

Task<Result<>> write_checkpoint(Volume& volume) {
  const Semaphore::Permit lock = co_await volume.lock_checkpoint();
  co_return co_await commit_runs(volume, should_rewrite_runs(volume));
}

Task<Result<>> rewrite_checkpoint(Volume& volume) {
  const Semaphore::Permit lock = co_await volume.lock_checkpoint();
  if (volume.get_state().get_index().is_merging() || volume.get_phase() != Volume::Phase::kServing) {
    co_return make_error(ErrorCode::kBusy, "volume {} is being merged or handed off", volume.get_id());
  }
  co_return co_await commit_runs(volume, true);
}

Task<Result<>> carry_index_forward(Volume& volume) {
  const Semaphore::Permit lock = co_await volume.lock_checkpoint();
  const VolumeState& state = volume.get_state();
  wire::VolumeRoot root = state.get_root();
  root.set_first_sequence(volume.get_context().journal.get_first_unacknowledged());
  CO_RETURN_IF_ERROR(volume.submit_rewrite(
      VolumeLayer::kIndex, [&](const BlockSet& pending) { return build_carried_relocations(volume, pending); }));
  CO_RETURN_IF_ERROR(co_await commit_root(volume, root, {}));
  volume.get_bookkeeping().set_index_sequence(root.first_sequence());
  volume.get_runtime().count_event("checkpoint.carried");
  volume.get_runtime().count_event("checkpoint.bytes_carried", root.ByteSizeLong());
  co_return {};
}

Task<Result<>> carry_index_within_window(Volume& volume) {
  // It records no measurement, because one that exceeds the window would pause all carry-forwards.
  const RequestWindow::Permit permit = co_await volume.get_context().journal_budget.get_carry_window().acquire(
      std::to_underlying(volume.get_id()), estimate_carried_change_bytes(volume) + estimate_carried_root_bytes(volume),
      Duration::max());
  co_return co_await carry_index_forward(volume);
}

uint64_t estimate_carried_change_bytes(const Volume& volume) {
  return volume.get_state().get_index_changes().extent_count * kEncodedExtentBytes * kDataFragmentCount;
}

uint64_t estimate_carried_root_bytes(const Volume& volume) {
  return (kRecordHeaderBytes + volume.get_state().get_root_bytes()) * kDataFragmentCount;
}

uint64_t estimate_retained_root_bytes(const Volume& volume) {
  const bool is_retained =
      volume.get_needed_sequence() != kNoSequence && volume.get_state().get_index_sequence() != kNoSequence;
  return is_retained ? estimate_carried_root_bytes(volume) : 0;
}

Task<Result<>> merge_overlay(Volume& volume) {
  const VolumeState& state = volume.get_state();
  Semaphore::Permit lock = co_await volume.lock_checkpoint();
  CO_RETURN_IF_ERROR(check_serving(volume));
  volume.get_bookkeeping().begin_merge();
  const ScopeExit end_merge([&] { volume.get_bookkeeping().cancel_merge(); });
  // A checkpoint at the instant of the snapshot separates the runs that the new base replaces from later ones.
  CO_RETURN_IF_ERROR(co_await commit_runs(volume, false));
  const int merged_run_count = state.get_root().runs_size();
  lock = {};

  ChunkPins pins;
  CO_ASSIGN_OR_RETURN(const MergedBase merged, co_await write_base(volume, pins));

  Semaphore::Permit base_lock = co_await volume.lock_base();
  lock = co_await volume.lock_checkpoint();
  CO_RETURN_IF_ERROR(check_serving(volume));
  wire::VolumeRoot root = state.get_root();
  const bool is_migration = !root.base().chunks().empty() && !root.base().is_segmented();
  *root.mutable_base() = merged.description;
  root.mutable_runs()->DeleteSubrange(0, merged_run_count);
  root.clear_split_end_serial();
  CO_RETURN_IF_ERROR(co_await commit_root(volume, std::move(root), std::move(pins)));
  RetiredIndex retired =
      volume.get_bookkeeping().finish_merge(open_base(volume, merged.description, make_read_error_handler(volume)));
  lock = {};
  base_lock = {};
  co_await delete_gradually(volume, merged.unreferenced);
  volume.get_runtime().count_event("checkpoint.merged");
  volume.get_runtime().count_event("index.segments_kept", merged.kept_segment_count);
  if (is_migration) volume.get_runtime().count_event("index.migrated");
  co_await retired.free_memory();
  co_return {};
}

}  // namespace strew
