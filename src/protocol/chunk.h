// The description of a chunk, as volume indexes and disk catalogs store it.
#pragma once

#include <cstdint>
#include <utility>

#include "erasure/geometry.h"
#include "placement/ids.h"

namespace strew {

// docs/formats/chunk.md describes them.
enum class ChunkFormat : uint8_t { kVersion1 = 1, kVersion2 = 2, kVersion3 = 3 };

// All that is needed to read a chunk.
struct Chunk {
  ChunkId id;
  uint16_t block_count = 0;
  Code code = Code::kReedSolomon;
  ChunkFormat format = ChunkFormat::kVersion3;

  // Catalogs, indexes and messages store the code and the format as one number, which is below kEncodingCount.
  static constexpr uint32_t kEncodingCount = 6;
  static Chunk from_encoding(const ChunkId& id, uint16_t block_count, uint8_t encoding) {
    return {id, block_count, static_cast<Code>(encoding % 2), static_cast<ChunkFormat>(encoding / 2 + 1)};
  }
  uint8_t get_encoding() const { return 2 * (std::to_underlying(format) - 1) + std::to_underlying(code); }

  bool is_encrypted() const { return format >= ChunkFormat::kVersion3; }
  uint32_t get_fragment_blocks() const { return divide_rounding_up(block_count, kDataFragmentCount); }

  bool operator==(const Chunk&) const = default;
};

}  // namespace strew
