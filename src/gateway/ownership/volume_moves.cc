#include "gateway/ownership/volume_moves.h"

#include "volume/flush.h"
#include "volume/index/checkpoint.h"
#include "volume/index/volume_root.h"
#include "volume/loss/loss_reports.h"

namespace strew {
namespace {

constexpr Duration kMoveRetryDelay = 100ms;
constexpr Duration kDrainTimeout = 2s;

using Move = wire::MoveVolumesRequest::Move;

Move make_move(uint32_t volume, uint64_t from_journal, uint32_t from_epoch, JournalId to_journal) {
  Move move;
  move.set_volume(volume);
  move.set_from_journal(from_journal);
  move.set_from_epoch(from_epoch);
  move.set_to_journal(std::to_underlying(to_journal));
  return move;
}

// Repeats the move until its outcome is known. Returns kNotFound for a deleted volume.
Task<Result<wire::VolumeRecord>> complete_move(VolumeContext& context,
                                               std::function<Task<Result<wire::VolumeRecord>>()> send_move) {
  while (true) {
    Result<wire::VolumeRecord> record = co_await send_move();
    if (record || record.error().code == ErrorCode::kNotFound) co_return record;
    if (record.error().code == ErrorCode::kFenced) context.journal.get_lanes().fence();
    context.services.runtime.count_event("volume.move_retried");
    co_await sleep_for(kMoveRetryDelay);
  }
}

Task<Result<>> store_in_chunks(Volume& volume) {
  const VolumeState& state = volume.get_state();
  Journal& journal = volume.get_context().journal;
  const TimePoint deadline = volume.get_runtime().now() + kDrainTimeout;
  while (volume.get_write_count() > 0) {
    if (!co_await volume.get_progress().wait(deadline)) co_return make_error(ErrorCode::kTimeout, "writes did not end");
  }
  // A write that was dropped or refused may still be in the journal.
  CO_RETURN_IF_ERROR(co_await journal.wait_until_acknowledged(journal.get_last_sequence(), deadline));
  while (!state.get_memtable().empty()) {
    // A flush that cannot reach its quorum must not hold the volume's writes beyond the deadline for long.
    if (volume.get_runtime().now() > deadline + kDrainTimeout)
      co_return make_error(ErrorCode::kTimeout, "the flush did not end");
    CO_RETURN_IF_ERROR(co_await flush_memtable(volume, kNoSequence));
    if (!state.get_memtable().empty()) co_await volume.get_progress().wait(volume.get_runtime().now() + 10ms);
  }
  // A checkpoint that is in progress has taken the changes, but has not committed them.
  // A merge does not commit once the volume is draining.
  (void)co_await volume.lock_checkpoint();
  if (!state.get_index_changes().ranges.empty()) CO_RETURN_IF_ERROR(co_await write_checkpoint(volume));
  co_return {};
}

// The size is checked here, because a release cannot be abandoned once it has been requested.
Task<Result<Buffer>> prepare_released_root(Volume& volume, const WriteOrder& order) {
  CO_RETURN_IF_ERROR(co_await store_in_chunks(volume));
  const Buffer encoded = volume.encode_current_root(volume.get_state().get_root(), Volume::RootUse::kRelease);
  CO_RETURN_IF_ERROR(check_released_root_size(volume, encoded.size()));
  // The limit is for the index. The history adds about 50 bytes.
  CO_ASSIGN_OR_RETURN(wire::VolumeRoot root, decode_root(encoded.span()));
  *root.mutable_writer_history() = order.get_history();
  root.mutable_writer_history()->set_epoch(volume.get_epoch());
  co_return encode_root(std::move(root));
}

}  // namespace

Task<Result<wire::VolumeRecord>> attach_volume(MoveBatcher& batcher, JournalId journal,
                                               const wire::VolumeRecord& record) {
  return batcher.request_move(make_move(record.id(), 0, record.epoch(), journal));
}

Result<> check_released_root_size(Volume& volume, size_t root_bytes) {
  const size_t max_bytes = volume.get_context().settings.max_released_root_bytes;
  if (root_bytes <= max_bytes) return {};
  volume.get_runtime().count_event("volume.root_too_large");
  size_t run_bytes = 0;
  for (const wire::VolumeRoot::Run& run : volume.get_state().get_root().runs()) run_bytes += run.ByteSizeLong();
  if (root_bytes <= max_bytes + run_bytes) {
    if (!volume.get_state().get_index().is_merging()) volume.get_bookkeeping().request_merge();
    return make_error(ErrorCode::kBusy, "its index root has {} bytes, and is being merged to fit the limit of {}",
                      root_bytes, max_bytes);
  }
  return make_error(ErrorCode::kConflict, "its index root has {} bytes, and the limit for a handoff is {}", root_bytes,
                    max_bytes);
}

Task<Result<>> release_volume(Volume& volume, MoveBatcher& batcher, const WriteOrder& order) {
  VolumeContext& context = volume.get_context();
  if (volume.get_phase() != Volume::Phase::kServing)
    co_return make_error(ErrorCode::kBusy, "the volume is not serving");
  // Most of the memtable is flushed before writes are stopped.
  CO_RETURN_IF_ERROR(co_await flush_memtable(volume, kNoSequence));
  if (volume.get_phase() != Volume::Phase::kServing)
    co_return make_error(ErrorCode::kBusy, "the volume is not serving");
  volume.set_phase(Volume::Phase::kDraining);
  const Result<Buffer> root = co_await prepare_released_root(volume, order);
  if (!root) {
    volume.set_phase(Volume::Phase::kServing);
    co_return std::unexpected(root.error());
  }
  volume.set_phase(Volume::Phase::kReleasing);
  Move move = make_move(std::to_underlying(volume.get_id()), std::to_underlying(context.journal.get_id()),
                        volume.get_epoch(), JournalId{});
  move.set_root(std::string(to_string_view(root->span())));
  if (const std::optional<uint32_t> flag = volume.get_client_flag()) move.set_client_flag(*flag);
  move.set_has_unchecked_chunks(volume.has_unchecked_chunks() ||
                                context.services.chunks.get_first_unchecked_serial(volume.get_id()) != UINT64_MAX);
  (void)co_await complete_move(context, [&] { return batcher.request_move(move); });
  context.services.runtime.count_event("volume.released");
  co_return {};
}

Task<Result<wire::VolumeRecord>> adopt_volume(Volume& volume, const wire::VolumeRecord& record, bool has_records,
                                              AdoptionScheduler& scheduler, MoveBatcher& batcher) {
  VolumeContext& context = volume.get_context();
  CO_RETURN_IF_ERROR(co_await report_lost_writes(volume));
  CO_RETURN_IF_ERROR(co_await report_undecided_blocks(volume, Adoption::kPending));
  const ScopeExit finish([&] { scheduler.finish_adoption(volume); });
  if (has_records) {
    // The index goes first, because the first record starts the sweep that may free the memtable's space.
    CO_RETURN_IF_ERROR(co_await carry_index_within_window(volume));
    CO_RETURN_IF_ERROR(co_await scheduler.carry_memtable(volume));
  }
  const JournalId journal = context.journal.get_id();
  const Move move = make_move(record.id(), record.journal(), record.epoch(), journal);
  CO_ASSIGN_OR_RETURN(const wire::VolumeRecord current,
                      co_await complete_move(context, [&] { return batcher.request_move(move); }));
  if (JournalId{current.journal()} != journal || current.epoch() != volume.get_epoch()) {
    co_return make_error(ErrorCode::kConflict, "volume {} is in journal {} at epoch {}", record.id(), current.journal(),
                         current.epoch());
  }
  context.services.runtime.count_event("volume.adopted");
  co_return current;
}

}  // namespace strew
