// Stores an overlay as the runs of a root, and loads it from them.
#pragma once

#include "volume/index/volume_index.h"

namespace strew {

size_t get_extents_per_run(uint32_t chunk_blocks);

// Writes the extents that the map has for the blocks, and adds them to the root as runs. It commits nothing. The map
// may change meanwhile: each address is stored as of some moment during the call.
Task<Result<>> write_runs(const ExtentMap& map, const BlockSet& blocks, uint32_t chunk_blocks,
                          IndexChunkWriter write_chunk, wire::VolumeRoot& root);

// Assigns the root's runs in the index. Every address that an unreadable run may change becomes lost. Returns the error
// of such a run, unless the reader's handle_error turns it into kDataLoss.
Task<Result<>> load_runs(IndexReader reader, const wire::VolumeRoot& root, VolumeIndex& index, IndexAccess access);

}  // namespace strew
