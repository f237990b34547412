// Which of a volume's chunks its snapshots or its parent may need. No I/O.
//
// Invariants:
// - A chunk that a snapshot in the catalog refers to, or that a capture may yet store there, is shared. Where that is
//   not known, the chunk counts as shared.
// - A chunk of another volume is always shared: this volume is a clone, and only reads it.
#pragma once

#include <vector>

#include "journal/extent.h"
#include "volume/index/serial_map.h"
#include "volume/snapshot/shared_usage.h"

namespace strew {

// The chunks that some snapshots refer to, and the union of their references within each.
class RetainedChunks {
 public:
  struct Entry {
    ChunkUsage usage;
    bool is_index = false;
    bool is_cloned = false;          // Clones read it, so its blocks cannot move.
    std::vector<uint8_t> live_bits;  // A bit per offset. Empty if all blocks are live.
  };

  // A batch of extents is faster than one at a time, because their cache misses overlap.
  void add_extents(std::span<const Extent> extents, bool is_cloned);
  // For a chunk that is needed as a whole.
  void add_chunk(const Chunk& chunk, bool is_index);
  // For a cloned snapshot with a lost part of its index. Its clones may read any chunk below end_serial.
  void add_unlisted_chunks(uint64_t end_serial) { unlisted_end_serial_ = std::max(unlisted_end_serial_, end_serial); }

  bool contains(const ChunkId& id) const {
    return id.get_serial() < unlisted_end_serial_ || entries_.contains(id.get_serial());
  }
  // The entries may lack retained chunks below it.
  uint64_t get_unlisted_end_serial() const { return unlisted_end_serial_; }
  const SerialMap<Entry>& get_entries() const { return entries_; }
  SerialMap<Entry> take_entries() && { return std::move(entries_); }
  // The blocks of all chunks that hold data.
  uint64_t get_stored_blocks() const { return stored_blocks_; }
  // Those of them that a snapshot refers to.
  uint64_t get_live_blocks() const { return live_blocks_; }
  // Those of the live blocks whose chunks no cloned snapshot refers to. 0 while clones may read unlisted chunks.
  uint64_t get_uncloned_live_blocks() const { return unlisted_end_serial_ == 0 ? uncloned_live_blocks_ : 0; }
  bool is_cloned(const ChunkId& id);
  // Returns how many blocks of the stored extent a snapshot refers to, or nothing if its chunk has no entry.
  std::optional<uint32_t> count_live_blocks(const Extent& extent);

 private:
  void add_extent(const Extent& extent, bool is_cloned);

  SerialMap<Entry> entries_;
  uint64_t stored_blocks_ = 0;
  uint64_t live_blocks_ = 0;
  uint64_t uncloned_live_blocks_ = 0;
  uint64_t unlisted_end_serial_ = 0;
};

class SharedChunks {
 public:
  explicit SharedChunks(VolumeId volume) : volume_(volume) {}

  bool contains(const ChunkId& id) const {
    return id.volume != volume_ || is_capturing_ || id.get_serial() < unknown_end_serial_ || retained_.contains(id);
  }
  // Whether get_retained has every chunk of this volume that a snapshot needs.
  bool is_known() const { return !is_capturing_ && unknown_end_serial_ == 0; }
  const RetainedChunks& get_retained() const { return retained_; }

  // Every chunk below the serial is shared until the next set_known.
  void set_unknown(uint64_t end_serial);
  // Every chunk is shared between these two. Captures do not overlap.
  void begin_capture() { is_capturing_ = true; }
  void end_capture(uint64_t end_serial);
  bool is_capturing() const { return is_capturing_; }
  // Advances with set_unknown and end_capture.
  uint64_t get_generation() const { return generation_; }
  // For adding the chunks of further snapshots.
  RetainedChunks& get_retained() { return retained_; }
  // Requires the chunks of all listed snapshots. The chunks that this releases become deletion candidates.
  Task<> replace_retained(RetainedChunks retained);
  // Requires that the retained chunks are those of a listing that was requested in the generation and showed no
  // capture.
  void set_known(uint64_t generation);
  // Called before a snapshot is changed to refer to the chunk.
  void retain_chunk(const Chunk& chunk, bool is_index) { retained_.add_chunk(chunk, is_index); }

  // Called for a shared chunk that the volume's index does not refer to, instead of deleting it.
  void release_chunk(const ChunkId& id);
  // A candidate is a chunk that may have lost its last reference.
  void add_deletion_candidate(const ChunkId& id) { deletion_candidates_.find_or_insert(id.get_serial(), id); }
  Task<std::vector<ChunkId>> take_deletion_candidates(uint64_t end_serial);
  // For a closed volume. It does not hold the event loop, as the destructor would.
  Task<> free_memory();

  SharedUsage& get_usage() { return usage_; }

 private:
  VolumeId volume_;
  RetainedChunks retained_;
  bool is_capturing_ = false;
  uint64_t unknown_end_serial_ = 0;
  uint64_t generation_ = 0;
  SerialMap<ChunkId> deletion_candidates_;
  SharedUsage usage_;
};

}  // namespace strew
