// One attachment of a volume to a journal: its state, its phase, and its access to the journal and to chunks.
//
// The operations on it are in volume_reader, volume_writer, flush, checkpoint and garbage_collector. Their caller
// holds a shared pointer to the volume.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "base/scope_exit.h"
#include "journal/journal.h"
#include "journal/recovery/recovery_memory.h"
#include "volume/block_cache.h"
#include "volume/chunk_write_group.h"
#include "volume/closed_loop_detector.h"
#include "volume/gc/merge_limiter.h"
#include "volume/journal_budget.h"
#include "volume/loss/loss_state.h"
#include "volume/sequential_stream.h"
#include "volume/settings.h"
#include "volume/snapshot/shared_chunks.h"
#include "volume/snapshot/write_hold.h"
#include "volume/volume_bookkeeping.h"
#include "volume/write_pacer.h"

namespace strew {

class JournalScanner;

// What the volumes of one journal share.
struct VolumeContext {
  VolumeContext(ClusterServices cluster_services, const wire::JournalRecord& record,
                const VolumeSettings& volume_settings)
      : services(cluster_services), settings(volume_settings), journal(services, record, settings.journal) {}

  ClusterServices services;
  VolumeSettings settings;
  Journal journal;
  Semaphore load_slots{32};
  Semaphore adopted_bytes{settings.journal.max_adopted_bytes};
  std::shared_ptr<RecoveryMemory> recovery_memory =
      std::make_shared<RecoveryMemory>(settings.journal.recovery_cache_bytes);
  IndexCache index_cache{settings.index_memory_bytes};
  BlockCache block_cache{services.runtime, services.chunks, settings.cache_memory_bytes};
  WritePacer pacer;
  MergeLimiter merge_limiter{settings.merge_bytes_per_second};
  JournalBudget journal_budget;
  Condition journal_truncated;
  Condition gc_caught_up;  // Notified when the backlog of the pacer no longer delays writes.
  Semaphore flush_slots{16};
  Semaphore large_commit_lock{1};
  Buffer zeros = Buffer::allocate_zeroed(256 * kKiB);
};

// A chunk that no record refers to yet. Sweep keeps it while the pin exists.
struct UncommittedChunk {
  Chunk chunk;
  std::shared_ptr<const void> pin;
};

class Volume {
 public:
  enum class Phase : uint8_t {
    kLoading,
    kRecovered,  // Still recorded under another journal. Reads are served.
    kServing,
    kDraining,   // A handoff is being prepared. Reads are served.
    kReleasing,  // A handoff may have happened.
    kClosed,
  };

  Volume(std::shared_ptr<VolumeContext> context, VolumeId id, uint32_t epoch)
      : context_(std::move(context)), id_(id), epoch_(epoch) {}

  VolumeId get_id() const { return id_; }
  uint32_t get_epoch() const { return epoch_; }
  VolumeContext& get_context() const { return *context_; }
  Runtime& get_runtime() const { return context_->services.runtime; }
  const VolumeState& get_state() const { return state_; }
  VolumeBookkeeping get_bookkeeping() { return VolumeBookkeeping(state_); }
  // Requires that the volume has submitted no record. Afterwards the content changes only through records.
  void install_state(VolumeState state);
  // Requires a closed volume. The caller frees the state gradually.
  VolumeState take_state();
  // Ends the wait of reads for the undecided blocks of former_journal. Requires that its kept writes are applied.
  void remove_undecided_entry(JournalId former_journal);
  ChunkWriteQueue& get_chunk_writes() { return chunk_writes_; }
  SharedChunks& get_shared_chunks() { return shared_chunks_; }
  WriteHold& get_write_hold() { return write_hold_; }
  LossState& get_loss() { return loss_; }
  void apply_loss_record(const wire::VolumeRecord& record);
  // True if a snapshot or the parent may need the chunk, or a loss retains it. Moving its blocks for this volume alone
  // would free nothing.
  bool is_chunk_shared(const ChunkId& id) const {
    return shared_chunks_.contains(id) || id.get_serial() < loss_.get_recorded().retained_serial();
  }
  SequentialStream& get_read_stream() { return read_stream_; }
  ClosedLoopDetector& get_closed_loop_detector() { return closed_loop_detector_; }
  // Held while the checkpoint is rewritten or carried forward.
  auto lock_checkpoint() { return checkpoint_lock_.acquire(); }
  bool is_checkpoint_locked() const { return checkpoint_lock_.get_available() == 0; }
  // Held by a GC pass, and to replace the base of the index, which a pass relies on.
  auto lock_base() { return base_lock_.acquire(); }
  bool is_base_locked() const { return base_lock_.get_available() == 0; }
  bool has_base_lock_waiters() const { return base_lock_.has_waiters(); }
  // Notified when the phase or the undecided blocks change, and when a client write or a flush ends.
  Condition& get_progress() { return progress_; }

  Phase get_phase() const { return phase_; }
  // A closed volume stays closed. Otherwise the phases advance in order, except that kRecovered is optional, any phase
  // may close, and kDraining may return to kServing.
  void set_phase(Phase phase);
  // For a volume that has replayed records which another recoverer may discard. Until the adoption makes them final,
  // reads of the blocks that they change wait, and no sweep record is published.
  void set_tentative_blocks(BlockSet blocks) { tentative_blocks_ = std::move(blocks); }
  bool has_tentative_records() const { return tentative_blocks_.has_value(); }
  // Has the payloads of the recovered blocks. It is null once they are set, or the volume is closed.
  const std::shared_ptr<JournalScanner>& get_former_journal() const { return former_journal_; }
  void set_former_journal(std::shared_ptr<JournalScanner> journal) { former_journal_ = std::move(journal); }
  // While the adoption waits to append the recovered memtable, this journal needs to keep only the volume's index.
  void set_memtable_deferred(bool is_deferred) { is_memtable_deferred_ = is_deferred; }
  bool is_memtable_deferred() const { return is_memtable_deferred_; }
  void set_recovered_payloads(std::vector<std::pair<uint64_t, Buffer>> payloads);

  // While set, the volume is loading but readable. Its index gives the addresses of the unread runs as lost.
  void set_unread_runs(bool has_unread_runs);
  bool has_unread_runs() const { return phase_ == Phase::kLoading && has_unread_runs_; }

  // Both return kNotOwner if the volume closes first.
  Task<Result<>> wait_until_readable(BlockRange blocks, TimePoint deadline);
  Task<Result<>> wait_until_writable(TimePoint deadline);
  bool is_readable(BlockRange blocks) const;

  // Counts a client write, so that a handoff can wait for it.
  auto track_write() {
    ++write_count_;
    return ScopeExit([this] {
      --write_count_;
      progress_.notify_all();
    });
  }
  size_t get_write_count() const { return write_count_; }
  void set_last_write_time(TimePoint time) { last_write_time_ = time; }
  bool is_write_idle(TimePoint now) const { return now - last_write_time_ > context_->settings.idle_timeout; }

  // Appends a record other than a rewrite to the journal, and returns its batch. Returns kSessionEnded if the volume is
  // closed.
  Result<uint64_t> submit(Record record, std::shared_ptr<const void> pin = nullptr);
  // Submits the record before its first suspension, and waits until it is applied.
  Task<Result<>> commit(Record record, std::shared_ptr<const void> pin = nullptr, TimePoint deadline = kNoDeadline);
  // The one way to store existing content again: by a flush, a carry-forward, GC, or the decision of a former journal.
  // A rewrite that covered a newer write would restore old data. So build_records compares its sources with the state,
  // and leaves out the pending blocks, which unacknowledged records change in that layer. It cannot suspend, and its
  // records are checked and submitted at once. Returns the last one's batch, or nullopt if there was none.
  using RewriteBuilder = absl::FunctionRef<std::vector<Record>(const BlockSet& pending)>;
  Result<std::optional<uint64_t>> submit_rewrite(VolumeLayer layer, RewriteBuilder build_records,
                                                 const std::shared_ptr<const void>& pin = nullptr);
  // As submit_rewrite, and waits until the records are applied. Returns whether there were any.
  Task<Result<bool>> commit_rewrite(VolumeLayer layer, RewriteBuilder build_records, std::shared_ptr<const void> pin);
  // Called before a step of background work that takes about as long as lookup_count lookups.
  Task<> wait_for_step(size_t lookup_count) const {
    return context_->index_cache.get_steps().wait_for_turn(lookup_count * kLookupTime);
  }
  // As wait_for_step, before the extents of a record are chosen. It also keeps large records in separate batches,
  // because all records of a batch are applied in one iteration.
  Task<> wait_for_commit_step(size_t extent_count) const;
  // Deletes a chunk that no record refers to.
  void abandon_chunk(const Chunk& chunk);
  // Called for each of the volume's records, in order, when it is acknowledged.
  void apply_acknowledged(uint64_t sequence);
  // For chunks that the index no longer refers to. Those that are shared or retained stay. One that may be split
  // becomes a deletion candidate, unless is_scanned says that a scan of the whole index has found no reference.
  void delete_chunks(std::span<const ChunkId> ids, bool is_scanned = false);
  // No batch below this is needed by the volume.
  uint64_t get_needed_sequence() const;
  // True from the first record of an adoption on, while the index, or a memtable that is not deferred, has content that
  // only the former journal stores.
  bool is_appending_recovered_content() const {
    return first_submitted_sequence_ != kNoSequence && get_oldest_content_sequence() == kRecoveredSequence;
  }

  Task<Result<UncommittedChunk>> write_chunk(BufferChain data, wire::TrafficClass traffic_class,
                                             TimePoint deadline = kNoDeadline);
  uint64_t get_next_serial() const { return ChunkId{.epoch = epoch_, .sequence = next_chunk_sequence_}.get_serial(); }
  // Every chunk below this serial that the volume and its snapshots do not refer to is unreferenced for ever.
  uint64_t get_sweep_watermark();
  // A former owner may have died before it reported that a chunk lacks fragments. So the chunks from the root's settled
  // serial on are checked after an attach, and the serial advances only after that.
  uint64_t get_settled_serial();
  // The client_flag that each later root gets. It is durable only once get_state().get_root() has it.
  std::optional<uint32_t> get_client_flag() const {
    return std::max(raised_client_flag_, strew::get_client_flag(state_.get_root()));
  }
  void raise_client_flag(uint32_t fence_count);
  enum class RootUse : uint8_t { kJournal, kRelease, kSnapshot };
  // Adds the settled serial, the undecided blocks and, except for a snapshot, the write tags to the root. Only a root
  // in the journal gets the client flag: snapshots and clones copy those of the catalog.
  Buffer encode_current_root(wire::VolumeRoot root, RootUse use);
  void check_inherited_chunks(std::span<const Chunk> chunks);
  void set_inherited_chunks_checked() { has_unchecked_chunks_ = false; }
  bool has_unchecked_chunks() const { return has_unchecked_chunks_; }
  // Counts up when a chunk is written or deleted, or stops being shared.
  void count_chunk_change() { ++chunk_change_count_; }
  uint64_t get_chunk_change_count() const { return chunk_change_count_; }
  bool has_uncommitted_chunks() { return static_cast<uint32_t>(get_sweep_watermark()) != next_chunk_sequence_; }

 private:
  // Returns the record's batch. It must not change a block in excluded.
  Result<uint64_t> append_record(Record record, std::shared_ptr<const void> pin, const BlockSet* excluded);
  uint64_t get_oldest_content_sequence() const;
  void drop_expired_pins();

  std::shared_ptr<VolumeContext> context_;
  VolumeId id_;
  uint32_t epoch_;
  Phase phase_ = Phase::kLoading;
  Condition progress_;
  VolumeState state_;
  SharedChunks shared_chunks_{id_};
  WriteHold write_hold_{get_runtime()};
  LossState loss_;
  ChunkWriteQueue chunk_writes_;
  SequentialStream read_stream_;
  ClosedLoopDetector closed_loop_detector_;
  std::optional<BlockSet> tentative_blocks_;
  std::shared_ptr<JournalScanner> former_journal_;
  std::optional<uint32_t> raised_client_flag_;
  Semaphore checkpoint_lock_{1};
  Semaphore base_lock_{1};
  size_t write_count_ = 0;
  TimePoint last_write_time_ = get_runtime().now();
  uint64_t first_submitted_sequence_ = kNoSequence;
  bool is_memtable_deferred_ = false;
  bool has_unread_runs_ = false;
  bool has_unchecked_chunks_ = true;
  uint32_t next_chunk_sequence_ = 0;
  std::deque<std::weak_ptr<const uint32_t>> pins_;  // Each holds next_chunk_sequence_ as of its creation.
  uint64_t chunk_change_count_ = 0;
};

using VolumeMap = std::map<VolumeId, std::shared_ptr<Volume>>;

// Visits the volumes in order, and lets I/O run in between. visit must not change the map.
Task<> visit_volumes(const VolumeMap& volumes, absl::FunctionRef<void(const std::shared_ptr<Volume>&)> visit);

}  // namespace strew
