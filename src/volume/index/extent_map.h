// A changeable map from block addresses to extents, with the liveness of the chunks that it refers to.
//
// Invariants: extents do not overlap, and a chunk is listed exactly while an extent refers to it.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "journal/extent.h"
#include "runtime/task.h"

namespace strew {

using ChunkVisitor = absl::FunctionRef<void(const ChunkUsage&)>;

class ExtentMap {
 public:
  // Returns the chunks that are no longer referenced. Calls on_covered for the blocks that were not in the map before.
  std::vector<ChunkId> assign(
      std::span<const Extent> extents, absl::FunctionRef<void(BlockRange)> on_covered = [](BlockRange) {});
  // Empties the map without holding the event loop. Nothing else may use it meanwhile.
  Task<> free_memory();

  // Visits extents that cover the range exactly, with kUnknown for gaps. Returns false as soon as visit does.
  bool visit_extents(BlockRange range, ExtentVisitor visit) const;
  // Returns the extents of the blocks that the map covers.
  std::vector<Extent> list_extents(const BlockSet& blocks) const;
  std::vector<Extent> list_extents() const;
  // Visits up to max_count chunks from first_serial to end_serial, and returns the serial at which it stopped.
  uint64_t visit_chunks(uint64_t first_serial, uint64_t end_serial, size_t max_count, ChunkVisitor visit) const;

  size_t get_extent_count() const { return entries_.size(); }
  size_t get_chunk_count() const { return slots_by_serial_.size(); }
  uint64_t get_covered_blocks() const { return covered_blocks_; }
  uint64_t get_live_blocks() const { return live_blocks_; }
  uint64_t get_stored_blocks() const { return stored_blocks_; }
  // An estimate that allows for partly filled tree nodes.
  uint64_t get_memory_bytes() const { return 32 * entries_.size() + 56 * chunks_.size(); }

 private:
  struct Entry {
    uint64_t end;
    uint32_t slot;  // An index into chunks_, for kStored.
    uint16_t chunk_offset;
    Extent::Kind kind;
  };
  using Entries = absl::btree_map<uint64_t, Entry>;  // By first block.

  // Returns the position at which the range belongs.
  Entries::iterator erase(BlockRange range, std::vector<uint32_t>& emptied_slots,
                          absl::FunctionRef<void(BlockRange)> on_covered);
  uint32_t add_reference(const Extent& extent);
  void append_known_extents(BlockRange range, std::vector<Extent>& extents) const;

  Entries entries_;
  std::vector<ChunkUsage> chunks_;
  std::vector<uint32_t> free_slots_;
  absl::btree_map<uint64_t, uint32_t> slots_by_serial_;
  uint64_t covered_blocks_ = 0;
  uint64_t live_blocks_ = 0;
  uint64_t stored_blocks_ = 0;
};

}  // namespace strew
