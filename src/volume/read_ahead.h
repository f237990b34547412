// Reads ahead of sequential readers, for the volumes of one journal.
//
// It holds parts of chunks, which are immutable, and a reader asks for one only after its own index lookup. So a write
// needs to invalidate nothing.
#pragma once

#include <map>
#include <memory>

#include "journal/cluster_services.h"
#include "journal/extent.h"
#include "runtime/task_scope.h"

namespace strew {

// Recognizes one sequential stream in the reads of a volume. It does no I/O.
class SequentialStream {
 public:
  // Returns the blocks to read ahead now, which are usually none. They end at most max_window_blocks after the read.
  BlockRange record_read(BlockRange blocks, uint64_t max_window_blocks);

 private:
  BlockRange run_;  // What the consecutive reads have covered.
  uint64_t read_count_ = 0;
  uint64_t ahead_end_ = 0;
};

class ReadAhead {
 public:
  explicit ReadAhead(ClusterServices services) : services_(services), tasks_(services.runtime) {}

  // Starts reading a stored extent, unless the memory limit is reached.
  void start_read(const Extent& extent);
  bool contains(const Extent& extent) const { return find_piece(extent.chunk.id, extent.chunk_offset) != nullptr; }
  // Reads a stored extent, as far as possible from what was read ahead.
  Task<Result<BufferChain>> read(Extent extent);

 private:
  using Key = std::pair<ChunkId, uint32_t>;  // With the offset of the first block.
  struct Piece {
    Key key;
    uint32_t block_count = 0;
    BufferChain data;  // Empty if the read failed.
    Event is_loaded;
    Event is_consumed;
  };

  std::shared_ptr<Piece> find_piece(const ChunkId& id, uint32_t chunk_offset) const;
  Task<> hold_piece(Extent extent);

  ClusterServices services_;
  std::map<Key, std::shared_ptr<Piece>> pieces_;
  uint64_t held_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace strew
