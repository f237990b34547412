// Compares two indexes without reading data.
//
// A chunk is immutable and its ID is never reused, so blocks at the same location have the same content.
#pragma once

#include "volume/allocation_extent.h"
#include "volume/index/volume_index.h"

namespace strew {

// Returns 1 to max_count extents that cover a prefix of the non-empty blocks. None is kUnknown.
Task<Result<std::vector<Extent>>> list_first_extents(const VolumeIndex& index, BlockRange blocks, size_t max_count);

// Describes a non-empty prefix of the byte range, in 1 to max_extent_count extents. is_allocated is set where the
// locations differ, and where a block is lost.
Task<Result<std::vector<AllocationExtent>>> compare_indexes(const VolumeIndex& older, const VolumeIndex& newer,
                                                            uint64_t offset, uint64_t size_bytes,
                                                            uint32_t max_extent_count);

}  // namespace strew
