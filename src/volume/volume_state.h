// The content of a volume in memory: memtable, index, checkpoint, and the unacknowledged records. No I/O.
//
// Invariants:
// - Readers see acknowledged records only. The memtable takes precedence over the index.
// - Recovery keeps a prefix of the journal. So a new record may rely on every record submitted before it.
// - An internal rewrite (flush, carry-forward, GC) covers only blocks that no pending record changes. That keeps it
//   from restoring old data. Volume::submit_rewrite applies this rule, and add_pending asserts it.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <variant>

#include "journal/record.h"
#include "volume/applied_writes.h"
#include "volume/index/volume_index.h"
#include "volume/index/volume_root.h"
#include "volume/loss/undecided_blocks.h"

namespace strew {

// The journal sequence of something that the journal does not need to keep.
inline constexpr uint64_t kNoSequence = UINT64_MAX;
// The journal sequence of something that was recovered from another journal, and is not in this one yet.
inline constexpr uint64_t kRecoveredSequence = 0;

struct MemtableEntry {
  Buffer data;  // One block. It is empty for a RecoveredBlock.
  uint64_t sequence = 0;
  mutable bool is_flushing = false;  // No part of the content.
  bool is_new = false;               // The index was known to store nothing at its address.
};
using Memtable = absl::btree_map<uint64_t, MemtableEntry>;

// A block of the memtable whose payload is still in the former journal. Only a volume before its adoption has any.
struct RecoveredBlock {
  uint64_t address = 0;
  RecordLocation location;
};

// The content of some blocks: in memory, described by an extent, or in the former journal.
using BlockSource = std::variant<Buffer, Extent, RecoveredBlock>;

enum class VolumeLayer : uint8_t { kMemtable, kIndex };

class VolumeState {
 public:
  // The pin is kept until the record is applied. The record must not change a block in excluded.
  void add_pending(const Record& record, std::shared_ptr<const void> pin, const BlockSet* excluded = nullptr);
  // Applies the oldest pending record. Returns the chunks that are no longer referenced.
  std::vector<ChunkId> apply_pending(uint64_t sequence);
  // Sets the checkpoint of a volume that is being loaded. Its content is added through get_index().
  void set_root(wire::VolumeRoot root) {
    undecided_ = UndecidedBlocks(root);
    applied_writes_ = AppliedWrites(root);
    root_bytes_ = root.ByteSizeLong();
    root_ = std::move(root);
  }
  // Applies a record of a recovered journal, also a lost or undecided one, after the checkpoint has been loaded.
  Result<> replay(const Record& record);
  bool has_recovered_blocks() const { return !record_locations_.empty(); }
  std::vector<RecoveredBlock> list_recovered_blocks() const;
  // Requires the address and payload of each of them.
  void set_recovered_payloads(std::vector<std::pair<uint64_t, Buffer>> payloads);

  // Visits the sources of the range in order, until visit returns false.
  void visit_sources(BlockRange range, absl::FunctionRef<bool(BlockSource)> visit) const;
  // The content that a block will have once all pending records are applied.
  BlockSource find_latest(uint64_t block) const;
  // Whether an applied or pending record has a tag with this ID, in the bits of mask.
  bool has_submitted_write(uint64_t id, uint64_t mask = UINT64_MAX) const;
  AppliedWrites& get_applied_writes() { return applied_writes_; }
  const AppliedWrites& get_applied_writes() const { return applied_writes_; }

  // The blocks that pending records change in the layer.
  BlockSet get_pending_changes(VolumeLayer layer) const;

  Memtable& get_memtable() { return memtable_; }
  const Memtable& get_memtable() const { return memtable_; }
  // Each block that enters the memtable takes the next write position.
  uint64_t get_next_write_position() const { return first_write_position_ + writes_.size(); }
  // Returns the oldest entry from write_position on that is not being flushed, and advances write_position to it.
  Memtable::iterator find_unflushed_block(uint64_t& write_position);
  // Until end_memtable_snapshot, visit_memtable_snapshot shows the memtable as of this call, which takes constant time.
  void begin_memtable_snapshot() { replaced_blocks_.emplace(); }
  void end_memtable_snapshot() { replaced_blocks_.reset(); }
  // Visits the blocks from first_block on in address order, until visit returns false.
  void visit_memtable_snapshot(uint64_t first_block, absl::FunctionRef<bool(uint64_t, const Buffer&)> visit) const;
  uint64_t get_new_block_count() const { return new_block_count_; }
  VolumeIndex& get_index() { return index_; }
  const VolumeIndex& get_index() const { return index_; }
  const wire::VolumeRoot& get_root() const { return root_; }
  uint64_t get_root_bytes() const { return root_bytes_; }
  UndecidedBlocks& get_undecided() { return undecided_; }
  const UndecidedBlocks& get_undecided() const { return undecided_; }

  // The blocks whose extents differ from the checkpoint, and an upper bound on the number of those extents.
  struct IndexChanges {
    BlockSet merge_ranges() const;

    std::deque<BlockRange> ranges;  // In no order, and perhaps overlapping.
    uint64_t extent_count = 0;
  };
  IndexChanges& get_index_changes() { return index_changes_; }
  const IndexChanges& get_index_changes() const { return index_changes_; }

  // Lower bounds on the batches that the memtable and the index need.
  uint64_t get_memtable_sequence() const { return memtable_sequence_; }
  uint64_t get_index_sequence() const { return index_sequence_; }
  void update_memtable_sequence();
  void set_index_sequence(uint64_t sequence) { index_sequence_ = sequence; }
  // The batch of get_root(), unless it was loaded.
  std::optional<uint64_t> get_root_sequence() const { return root_sequence_; }
  // True if get_root() has such a batch, lacks the effect of no applied record but data, and has no undecided blocks.
  bool is_root_self_contained() const;

 private:
  struct PendingRecord {
    Record record;
    std::vector<Extent> extents;
    std::shared_ptr<const void> pin;
  };
  struct BlockWrite {
    uint64_t address;
    uint64_t sequence;
  };

  void remove_overwritten_undecided(const Record& record, std::span<const Extent> extents, uint64_t sequence);
  // For a record whose effect the journal must keep until a root has it.
  void retain_until_next_root(uint64_t sequence);
  void apply_tags(const Record& record, uint64_t sequence);
  void apply_data(const Record& record, uint64_t sequence);
  std::vector<ChunkId> apply_extents(RecordType type, std::span<const Extent> extents, uint64_t sequence);
  std::vector<ChunkId> apply_root(wire::VolumeRoot root, uint64_t sequence);
  void erase_from_memtable(std::span<const Extent> extents);

  Memtable memtable_;
  absl::btree_map<uint64_t, RecordLocation> record_locations_;  // By address. Valid for the entries without data.
  std::deque<BlockWrite> writes_;  // In journal order: those of all memtable entries, and some that were replaced.
  uint64_t first_write_position_ = 0;
  // What the snapshot has at the addresses that have changed since. An empty buffer stands for no entry.
  std::optional<absl::btree_map<uint64_t, Buffer>> replaced_blocks_;
  uint64_t new_block_count_ = 0;  // The memtable entries with is_new.
  VolumeIndex index_;
  wire::VolumeRoot root_;
  uint64_t root_bytes_ = 0;       // Its encoded size.
  UndecidedBlocks undecided_;     // Those of root_ may be outdated.
  AppliedWrites applied_writes_;  // Likewise.
  IndexChanges index_changes_;
  std::deque<PendingRecord> pending_;
  uint64_t memtable_sequence_ = kNoSequence;
  uint64_t index_sequence_ = kNoSequence;
  std::optional<uint64_t> root_sequence_;
  uint64_t last_retained_sequence_ = 0;  // The last argument of retain_until_next_root.
};

}  // namespace strew
