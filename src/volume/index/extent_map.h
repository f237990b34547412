// A changeable map from block addresses to extents, with the liveness of the chunks that it refers to.
//
// Invariants: extents do not overlap, and a chunk is listed exactly while an extent refers to it.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "journal/extent.h"

namespace strew {

class ExtentMap {
 public:
  // Returns the chunks that are no longer referenced. Calls on_covered for the blocks that were not in the map before.
  std::vector<ChunkId> assign(std::span<const Extent> extents, absl::FunctionRef<void(BlockRange)> on_covered);

  // Visits extents that cover the range exactly, with kUnknown for gaps. Returns false as soon as visit does.
  bool visit_extents(BlockRange range, ExtentVisitor visit) const;
  // Returns the extents of the blocks that the map covers.
  std::vector<Extent> list_extents(const BlockSet& blocks) const;
  std::vector<Extent> list_extents() const;
  void visit_chunks(absl::FunctionRef<void(const ChunkUsage&)> visit) const;

  size_t get_extent_count() const { return entries_.size(); }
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
  uint64_t live_blocks_ = 0;
  uint64_t stored_blocks_ = 0;
};

}  // namespace strew
