// Merges a snapshot of an index's overlay with its base into a new base.
#pragma once

#include <functional>

#include "volume/index/index_base.h"

namespace strew {

struct MergeSettings {
  uint32_t chunk_blocks = 0;
  uint32_t page_extents = 0;
};

struct MergedBase {
  wire::IndexBase description;        // It has no chunks if the index is empty.
  std::vector<ChunkId> unreferenced;  // The chunks of the old base that the new one does not refer to.
};

using BaseChunkWriter = std::function<Task<Result<Chunk>>(Buffer data)>;

// base may be null. changes are ascending.
Task<Result<MergedBase>> merge_index(IndexBase* base, std::vector<Extent> changes, MergeSettings settings,
                                     BaseChunkWriter write_chunk);

}  // namespace strew
