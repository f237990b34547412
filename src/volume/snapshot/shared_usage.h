// How much of its retained and inherited chunks a volume's index refers to. It serves only the usage figures. No I/O.
//
// A scan of the index gives exact counts. After it, the index can only lose references to these chunks, so their live
// block counts keep the result exact. The exception is a chunk for which that count does not show whether the lost
// references were to retained blocks, which requires another scan.
#pragma once

#include <optional>

#include "journal/extent.h"
#include "volume/index/serial_map.h"

namespace strew {

class SharedUsage {
 public:
  // A scan passes each stored extent of a retained or inherited chunk to one of the two add functions.
  Task<> begin_scan();
  // retained_count of the extent's blocks are in a snapshot. is_split is VolumeIndex::may_be_split, and is_cloned is
  // RetainedChunks::is_cloned.
  void add_retained_extent(const Extent& extent, uint32_t retained_count, bool is_split, bool is_cloned);
  void add_inherited_extent(const Extent& extent);
  Task<> end_scan();

  // Called when the index has no reference to the chunk left.
  void release_chunk(const ChunkId& id);
  // usage.live_blocks is an upper bound on the index's references.
  void update_chunk(const ChunkUsage& usage);
  bool needs_scan() const { return counts_.needs_scan; }

  // The whole size of the retained chunks that the index refers to, and of the inherited ones.
  uint64_t get_retained_chunk_blocks() const { return counts_.retained_chunk_blocks; }
  uint64_t get_inherited_chunk_blocks() const { return counts_.inherited_chunk_blocks; }
  // An upper bound on the blocks of inherited chunks that the index refers to.
  uint64_t get_inherited_live_blocks() const { return counts_.inherited_live_blocks; }
  // The blocks that both the index and a snapshot refer to.
  uint64_t get_common_blocks() const { return counts_.common_blocks; }
  // Those of them in chunks that no cloned snapshot refers to.
  uint64_t get_uncloned_common_blocks() const { return counts_.uncloned_common_blocks; }

  // The blocks that only snapshots refer to, as last counted. Empty from the attachment of a volume with snapshots or a
  // parent until the first count.
  std::optional<uint64_t> get_snapshot_only_blocks() const { return snapshot_only_blocks_; }
  void set_snapshot_only_blocks(std::optional<uint64_t> block_count) { snapshot_only_blocks_ = block_count; }
  // Those of them in chunks that no cloned snapshot refers to.
  uint64_t get_uncloned_snapshot_only_blocks() const { return uncloned_snapshot_only_blocks_; }
  void set_uncloned_snapshot_only_blocks(uint64_t block_count) { uncloned_snapshot_only_blocks_ = block_count; }
  // Of the listing for which the blocks were counted.
  uint64_t get_snapshot_revision() const { return snapshot_revision_; }
  void set_snapshot_revision(uint64_t revision) { snapshot_revision_ = revision; }

  Task<> free_memory();

 private:
  struct Entry {
    uint32_t chunk_blocks = 0;
    bool is_inherited = false;
    bool is_split = false;
    bool is_cloned = false;
    uint32_t live_blocks = 0;
    uint32_t common_blocks = 0;  // Fewer than live_blocks only after a rollback to a snapshot that was then deleted.
  };
  struct Counts {
    uint64_t& get_chunk_blocks(const Entry& entry) {
      return entry.is_inherited ? inherited_chunk_blocks : retained_chunk_blocks;
    }
    Entry& find_or_insert(const Chunk& chunk, bool is_inherited);
    void release_chunk(const ChunkId& id);

    SerialMap<Entry> entries;
    uint64_t retained_chunk_blocks = 0;
    uint64_t inherited_chunk_blocks = 0;
    uint64_t inherited_live_blocks = 0;
    uint64_t common_blocks = 0;
    uint64_t uncloned_common_blocks = 0;
    bool needs_scan = false;
  };

  Counts counts_;
  Counts scanned_counts_;  // Of the scan in progress.
  std::optional<uint64_t> snapshot_only_blocks_ = 0;
  uint64_t uncloned_snapshot_only_blocks_ = 0;
  uint64_t snapshot_revision_ = 0;
};

}  // namespace strew
