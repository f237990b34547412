// Finds the live blocks of GC's victims with one scan of the index.
//
// That reads less than a lookup for each block would (journal/design/index-segments.md).
#pragma once

#include "volume/index/volume_index.h"

namespace strew {

struct ScannedVictim {
  // A pass holds millions of these.
  struct Reference {
    uint64_t first_block : 40;
    uint64_t block_count : 12;
    uint64_t chunk_offset : 12;
  };
  static_assert(kBlockAddressLimit <= uint64_t{1} << 40 && kMaxChunkBlocks < 1 << 12);

  Extent make_extent(Reference reference) const {
    const uint64_t first = reference.first_block;
    return {{first, first + reference.block_count},
            Extent::Kind::kStored,
            chunk,
            static_cast<uint32_t>(reference.chunk_offset)};
  }

  void add_reference(const Extent& extent, uint32_t live_blocks) {
    // The victims fill at the same pace, so all would otherwise grow their vectors in the same few steps.
    if (references.empty()) references.reserve(live_blocks / extent.blocks.get_count());
    references.push_back({extent.blocks.first, extent.blocks.get_count(), extent.chunk_offset});
  }

  Chunk chunk;
  std::vector<Reference> references;
};

// Returns the victims in the same order.
Task<Result<std::vector<ScannedVictim>>> scan_victims(const VolumeIndex& index, std::span<const ChunkUsage> victims);

}  // namespace strew
