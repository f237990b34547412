// A changeable map from block addresses to extents, with the liveness of the chunks that it refers to.
//
// The extents are in sorted arrays under a small B-tree, so a lookup waits for memory once, for one prefetched array.
//
// Invariants: extents do not overlap, and a chunk is listed exactly while an extent refers to it. No leaf is empty.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <memory>
#include <vector>

#include "journal/extent.h"
#include "volume/index/serial_map.h"

namespace strew {

using ChunkVisitor = absl::FunctionRef<void(const ChunkUsage&)>;

class ExtentMap {
 public:
  static constexpr size_t kPrefetchDistance = 2;

  // Returns the chunks that are no longer referenced. Calls on_covered for the blocks that were not in the map before.
  std::vector<ChunkId> assign(
      std::span<const Extent> extents, absl::FunctionRef<void(BlockRange)> on_covered = [](BlockRange) {});
  // Empties the map without holding the event loop. Nothing else may use it meanwhile.
  Task<> free_memory();

  // Visits extents that cover the range exactly, with kUnknown for gaps. Returns false as soon as visit does.
  bool visit_extents(BlockRange range, ExtentVisitor visit) const;
  // A loop over scattered blocks calls this kPrefetchDistance blocks ahead, so that their cache misses overlap.
  void prefetch_block(uint64_t block) const;
  // Returns the extents of the blocks that the map covers.
  std::vector<Extent> list_extents(const BlockSet& blocks) const;
  std::vector<Extent> list_extents() const;
  // Visits up to max_count chunks from first_serial to end_serial, and returns the serial at which it stopped.
  uint64_t visit_chunks(uint64_t first_serial, uint64_t end_serial, size_t max_count, ChunkVisitor visit) const;

  size_t get_extent_count() const { return entry_count_; }
  size_t get_chunk_count() const { return slots_by_serial_.size(); }
  uint64_t get_covered_blocks() const { return covered_blocks_; }
  uint64_t get_live_blocks() const { return live_blocks_; }
  uint64_t get_stored_blocks() const { return stored_blocks_; }
  uint64_t get_memory_bytes() const { return sizeof(Leaf) * leaves_.size() + 40 * chunks_.size(); }

 private:
  struct Entry {
    uint64_t get_first() const { return first_block; }
    uint64_t get_end() const { return end_block; }

    __uint128_t first_block : 40;
    __uint128_t chunk_offset : 13;
    __uint128_t kind : 2;
    __uint128_t slot : 32;  // An index into chunks_, for kStored.
    __uint128_t end_block : 41;
  };
  struct Leaf {
    static constexpr size_t kCapacity = 63;

    std::span<const Entry> get_entries() const { return std::span(entries).first(size); }
    // Returns the index of the first entry that ends after block.
    size_t find_entry(uint64_t block) const;
    void prefetch_entries() const;

    size_t size = 0;
    std::array<Entry, kCapacity> entries;
  };
  // By an address that no entry of the leaf exceeds, and that none of the next is below. The last is
  // kBlockAddressLimit.
  using Leaves = absl::btree_map<uint64_t, std::unique_ptr<Leaf>>;
  // What the replacement of a range has found so far.
  struct Replacement {
    absl::FunctionRef<void(BlockRange)> on_covered;
    uint64_t cursor = 0;
    std::vector<uint32_t> emptied_slots;
  };

  void assign_extent(const Extent& extent, Replacement& replacement);
  size_t erase_range(Leaf& leaf, BlockRange range, Replacement& replacement);
  void cover_gap(uint64_t end_block, Replacement& replacement);
  void insert_entry(Leaf& leaf, size_t index, Entry entry);
  void split_leaf(Leaf& leaf, size_t lower_count);
  uint32_t add_reference(const Extent& extent);
  void append_known_extents(BlockRange range, std::vector<Extent>& extents) const;

  Leaves leaves_;
  size_t entry_count_ = 0;
  std::vector<ChunkUsage> chunks_;
  std::vector<uint32_t> free_slots_;
  SerialMap<uint32_t> slots_by_serial_;
  uint64_t covered_blocks_ = 0;
  uint64_t live_blocks_ = 0;
  uint64_t stored_blocks_ = 0;
};

}  // namespace strew
