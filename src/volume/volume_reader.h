// A client's reads of a volume. Each checks the lease after it has its result.
//
// They return kNotOwner if the volume closes, and the caller repeats the request at the new owner.
#pragma once

#include <vector>

#include "volume/allocation_extent.h"
#include "volume/volume.h"

namespace strew {

// The blocks that contain any byte of the range.
inline BlockRange get_touched_blocks(uint64_t offset, uint64_t size_bytes) {
  return {offset / kBlockBytes, divide_rounding_up(offset + size_bytes, kBlockBytes)};
}

Task<Result<BufferChain>> read_volume(Volume& volume, uint64_t offset, uint64_t size_bytes, TimePoint deadline);

// Describes a non-empty prefix of the range, in up to max_extent_count extents. 0 is no limit.
Task<Result<std::vector<AllocationExtent>>> get_volume_allocation(Volume& volume, uint64_t offset, uint64_t size_bytes,
                                                                  uint32_t max_extent_count, TimePoint deadline);

// One attempt to read an extent, with no lease check. For an unknown one, it loads its page and returns kNotFound.
Task<Result<BufferChain>> read_extent(Volume& volume, Extent extent);

// For an error of read_extent, once a repeated lookup has returned the same extent. Returns kDataLoss if the blocks are
// known to be lost, so that a retry is useless.
Error classify_read_error(Volume& volume, const Extent& extent, Error error);

}  // namespace strew
