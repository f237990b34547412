#include "volume/volume.h"

#include <algorithm>

namespace strew {
namespace {

// Leaves sequences for the attempts that are in progress when the limit is reached.
constexpr uint32_t kMaxChunkSequence = UINT32_MAX - (1U << 20);
constexpr size_t kVolumesPerYield = 256;
constexpr size_t kMinLargeRecordExtents = 256;
// However slow the journal is, large records take 2 GB/s.
constexpr Duration kMaxCommitDelayPerExtent = 2us;

bool is_valid_transition(Volume::Phase from, Volume::Phase to) {
  using enum Volume::Phase;
  switch (to) {
    case kLoading:
      return false;
    case kRecovered:
      return from == kLoading;
    case kServing:
      return from == kLoading || from == kRecovered || from == kDraining;
    case kDraining:
      return from == kServing;
    case kReleasing:
      return from == kDraining;
    case kClosed:
      return true;
  }
  std::unreachable();
}

}  // namespace

void Volume::set_phase(Phase phase) {
  STREW_CHECK(phase_ == Phase::kClosed || is_valid_transition(phase_, phase));
  if (phase_ != Phase::kClosed) phase_ = phase;
  STREW_CHECK(phase_ != Phase::kServing || !state_.has_recovered_blocks());
  if (phase_ == Phase::kClosed) former_journal_ = nullptr;
  progress_.notify_all();
}

void Volume::install_state(VolumeState state) {
  STREW_CHECK(first_submitted_sequence_ == kNoSequence);
  state_ = std::move(state);
}

VolumeState Volume::take_state() {
  STREW_CHECK(phase_ == Phase::kClosed);
  return std::exchange(state_, {});
}

void Volume::remove_undecided_entry(JournalId former_journal) {
  state_.get_undecided().remove_entry(former_journal);
  // A replay needs the overwrites of these blocks until a root without the entry is stored.
  state_.set_index_sequence(std::min(state_.get_index_sequence(), context_->journal.get_first_unacknowledged()));
  progress_.notify_all();
}

void Volume::set_recovered_payloads(std::vector<std::pair<uint64_t, Buffer>> payloads) {
  state_.set_recovered_payloads(std::move(payloads));
  former_journal_ = nullptr;
}

void Volume::apply_loss_record(const wire::VolumeRecord& record) {
  const uint64_t retained_serial = loss_.get_recorded().retained_serial();
  loss_.apply_record(record);
  if (loss_.get_recorded().retained_serial() < retained_serial) count_chunk_change();
}

void Volume::set_unread_runs(bool has_unread_runs) {
  has_unread_runs_ = has_unread_runs;
  progress_.notify_all();
}

bool Volume::is_readable(BlockRange blocks) const {
  if (state_.get_undecided().overlaps(blocks)) return false;
  if (phase_ == Phase::kServing || phase_ == Phase::kDraining) return true;
  return (phase_ == Phase::kRecovered || has_unread_runs()) &&
         !(tentative_blocks_ && tentative_blocks_->overlaps(blocks));
}

Task<Result<>> Volume::wait_until_readable(BlockRange blocks, TimePoint deadline) {
  while (!is_readable(blocks)) {
    if (phase_ == Phase::kClosed)
      co_return make_error(ErrorCode::kNotOwner, "volume {} is no longer attached here", id_);
    if (!co_await progress_.wait(deadline)) {
      co_return make_error(ErrorCode::kUnavailable, "volume {} is waiting for disks or for a controller", id_);
    }
  }
  co_return {};
}

Task<Result<>> Volume::wait_until_writable(TimePoint deadline) {
  while (phase_ != Phase::kServing) {
    if (phase_ == Phase::kClosed)
      co_return make_error(ErrorCode::kNotOwner, "volume {} is no longer attached here", id_);
    if (!co_await progress_.wait(deadline)) {
      co_return make_error(ErrorCode::kTooFewHomes,
                           "volume {} is read-only until {} machines and a controller are reachable", id_,
                           kWriteQuorum);
    }
  }
  co_return {};
}

Result<uint64_t> Volume::append_record(Record record, std::shared_ptr<const void> pin, const BlockSet* excluded) {
  if (phase_ == Phase::kClosed) return make_error(ErrorCode::kSessionEnded, "volume {} was closed", id_);
  record.volume = id_;
  record.epoch = epoch_;
  state_.add_pending(record, std::move(pin), excluded);
  const uint64_t sequence = context_->journal.append(std::move(record));
  first_submitted_sequence_ = std::min(first_submitted_sequence_, sequence);
  return sequence;
}

Result<uint64_t> Volume::submit(Record record, std::shared_ptr<const void> pin) {
  STREW_CHECK(!record.is_rewrite && record.type != RecordType::kRelocation);
  return append_record(std::move(record), std::move(pin), nullptr);
}

Result<std::optional<uint64_t>> Volume::submit_rewrite(VolumeLayer layer, RewriteBuilder build_records,
                                                       const std::shared_ptr<const void>& pin) {
  const BlockSet pending = state_.get_pending_changes(layer);
  std::optional<uint64_t> sequence;
  for (Record& record : build_records(pending)) {
    // A relocation leaves the memtable unchanged, so only it may ignore pending writes.
    STREW_CHECK((record.type == RecordType::kRelocation) == (layer == VolumeLayer::kIndex));
    ASSIGN_OR_RETURN(sequence, append_record(std::move(record), pin, &pending));
  }
  return sequence;
}

Task<Result<bool>> Volume::commit_rewrite(VolumeLayer layer, RewriteBuilder build_records,
                                          std::shared_ptr<const void> pin) {
  CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> sequence, submit_rewrite(layer, build_records, pin));
  if (!sequence) co_return false;
  pin = nullptr;  // The pending records keep it.
  CO_RETURN_IF_ERROR(co_await context_->journal.wait_until_acknowledged(*sequence));
  co_return true;
}

Task<Result<>> Volume::commit(Record record, std::shared_ptr<const void> pin, TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const uint64_t sequence, submit(std::move(record), std::move(pin)));
  co_return co_await context_->journal.wait_until_acknowledged(sequence, deadline);
}

Task<> Volume::wait_for_commit_step(size_t extent_count) const {
  Semaphore::Permit lock;
  if (extent_count >= kMinLargeRecordExtents) {
    lock = co_await context_->large_commit_lock.acquire();
    const TimePoint deadline = get_runtime().now() + extent_count * kMaxCommitDelayPerExtent;
    (void)co_await context_->journal.wait_until_acknowledged(context_->journal.get_last_sequence(), deadline);
  }
  co_await wait_for_step(2 * extent_count);
}

void Volume::abandon_chunk(const Chunk& chunk) {
  delete_chunks({&chunk.id, 1});
  get_runtime().count_event("volume.chunk_abandoned");
}

void Volume::apply_acknowledged(uint64_t sequence) {
  const uint64_t stored_blocks = state_.get_index().get_stored_blocks();
  if (!state_.get_undecided().get_entries().empty()) progress_.notify_all();
  delete_chunks(state_.apply_pending(sequence));
  if (state_.get_index().get_stored_blocks() != stored_blocks) count_chunk_change();
}

void Volume::delete_chunks(std::span<const ChunkId> ids, bool is_scanned) {
  for (const ChunkId& id : ids) {
    if (shared_chunks_.contains(id)) {
      shared_chunks_.release_chunk(id);
      get_runtime().count_event("snapshot.chunk_kept");
      continue;
    }
    if (!is_scanned && state_.get_index().may_be_split(id)) {
      shared_chunks_.add_deletion_candidate(id);
      continue;
    }
    if (id.get_serial() < loss_.get_retained_serial()) {
      loss_.defer_delete(id);
      continue;
    }
    context_->services.chunks.delete_chunk(id);
    ++chunk_change_count_;
  }
}

uint64_t Volume::get_needed_sequence() const {
  return std::max(first_submitted_sequence_, get_oldest_content_sequence());
}

uint64_t Volume::get_oldest_content_sequence() const {
  if (is_memtable_deferred_) return state_.get_index_sequence();
  return std::min(state_.get_memtable_sequence(), state_.get_index_sequence());
}

Task<Result<UncommittedChunk>> Volume::write_chunk(BufferChain data, wire::TrafficClass traffic_class,
                                                   TimePoint deadline) {
  // Only an epoch that the controller has recorded makes chunk IDs unique.
  if (phase_ != Phase::kServing && phase_ != Phase::kDraining) {
    co_return make_error(ErrorCode::kSessionEnded, "volume {} is not attached here", id_);
  }
  if (next_chunk_sequence_ > kMaxChunkSequence) {
    // The takeover gives every volume a new epoch.
    context_->journal.get_lanes().fence();
    co_return make_error(ErrorCode::kSessionEnded, "volume {} has used all chunk IDs of epoch {}", id_, epoch_);
  }
  drop_expired_pins();
  const auto pin = std::make_shared<const uint32_t>(next_chunk_sequence_);
  pins_.push_back(pin);
  ++chunk_change_count_;
  context_->pacer.record_chunk(get_total_size(data) / kBlockBytes, traffic_class == wire::TRAFFIC_GC);
  const auto allocate_id = [this] {
    return ChunkId{.volume = id_, .epoch = epoch_, .sequence = next_chunk_sequence_++};
  };
  CO_ASSIGN_OR_RETURN(const Chunk chunk, co_await context_->services.chunks.write_chunk(std::move(data), traffic_class,
                                                                                        allocate_id, deadline));
  co_return UncommittedChunk{chunk, pin};
}

uint64_t Volume::get_settled_serial() {
  if (has_unchecked_chunks_) return state_.get_root().settled_serial();
  const uint64_t unsettled_serial =
      std::min(get_sweep_watermark(), context_->services.chunks.get_first_unchecked_serial(id_));
  return std::max(state_.get_root().settled_serial(), unsettled_serial);
}

void Volume::raise_client_flag(uint32_t fence_count) {
  // A release may already have encoded its root, and a recoverer may have answered a deletion's query.
  STREW_CHECK(phase_ == Phase::kServing && get_client_flag() < fence_count);
  raised_client_flag_ = fence_count;
}

Buffer Volume::encode_current_root(wire::VolumeRoot root, RootUse use) {
  root.clear_client_flag();
  if (const std::optional<uint32_t> flag = get_client_flag(); flag && use == RootUse::kJournal)
    root.set_client_flag(*flag);
  root.set_settled_serial(get_settled_serial());
  state_.get_undecided().store_in_root(root);
  const AppliedWrites no_writes;
  (use == RootUse::kSnapshot ? no_writes : state_.get_applied_writes()).store_in_root(root);
  return encode_root(std::move(root));
}

void Volume::check_inherited_chunks(std::span<const Chunk> chunks) {
  if (!std::exchange(has_unchecked_chunks_, false)) return;
  for (const Chunk& chunk : chunks) {
    if (chunk.id.epoch < epoch_ && chunk.id.get_serial() >= state_.get_root().settled_serial()) {
      context_->services.chunks.request_check(chunk.id);
    }
  }
}

void Volume::drop_expired_pins() {
  while (!pins_.empty() && pins_.front().expired()) pins_.pop_front();
}

uint64_t Volume::get_sweep_watermark() {
  drop_expired_pins();
  const uint32_t sequence = pins_.empty() ? next_chunk_sequence_ : *pins_.front().lock();
  return ChunkId{.epoch = epoch_, .sequence = sequence}.get_serial();
}

Task<> visit_volumes(const VolumeMap& volumes, absl::FunctionRef<void(const std::shared_ptr<Volume>&)> visit) {
  size_t visited_count = 0;
  for (auto next = volumes.begin(); next != volumes.end();) {
    visit((next++)->second);
    if (++visited_count % kVolumesPerYield != 0 || next == volumes.end()) continue;
    const VolumeId next_id = next->first;
    co_await yield_to_io();
    next = volumes.lower_bound(next_id);
  }
}

}  // namespace strew
