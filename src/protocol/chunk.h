// The description of a chunk, as volume indexes and disk catalogs store it.
#pragma once

#include <cstdint>

#include "erasure/geometry.h"
#include "placement/ids.h"

namespace strew {

// All that is needed to read a chunk.
struct Chunk {
  ChunkId id;
  uint16_t block_count = 0;
  Code code = Code::kReedSolomon;

  uint32_t get_fragment_blocks() const { return divide_rounding_up(block_count, kDataFragmentCount); }

  bool operator==(const Chunk&) const = default;
};

}  // namespace strew
