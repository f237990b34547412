// A run of blocks and where their content is, with its stored form.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "base/buffer.h"
#include "journal/block_set.h"
#include "protocol/chunk.h"

namespace strew {

struct Extent {
  enum class Kind : uint8_t {
    kZeros,
    kLost,
    kStored,
    kUnknown,  // Only in the result of a lookup: the map does not cover the blocks, or their page is not loaded.
  };

  BlockRange blocks;
  Kind kind = Kind::kZeros;
  Chunk chunk;  // With chunk_offset, only for kStored.
  uint32_t chunk_offset = 0;

  // Requires that range is within blocks.
  Extent slice(BlockRange range) const {
    return {range, kind, chunk,
            kind == Kind::kStored ? static_cast<uint32_t>(chunk_offset + range.first - blocks.first) : 0};
  }

  bool operator==(const Extent&) const = default;
};

using ExtentVisitor = absl::FunctionRef<bool(const Extent&)>;

struct ChunkUsage {
  Chunk chunk;
  uint32_t live_blocks = 0;
};

// Appends the extent, or extends the last one if it continues that.
void append_extent(std::vector<Extent>& extents, const Extent& extent);

// Requires ascending extents that do not overlap.
Buffer encode_extents(std::span<const Extent> extents);
Result<std::vector<Extent>> decode_extents(Bytes bytes);

}  // namespace strew
