// Reads many stored extents for a client with the fewest requests.
#pragma once

#include "chunk/chunk_store.h"
#include "journal/extent.h"

namespace strew {

// Makes one attempt. Returns the data of each extent, which is empty if the attempt failed.
Task<std::vector<BufferChain>> read_stored_extents(ChunkStore& store, std::span<const Extent> extents);

}  // namespace strew
