// Lays Clay codewords over the blocks of a chunk (docs/formats/chunk.md).
#pragma once

#include "chunk/codec/chunk_codec.h"

namespace strew {

// A smaller codeword would need nearly every block for a repair, because blocks are read and verified whole.
inline constexpr uint32_t kMinClayFragmentBlocks = 16;

const ChunkCodec& get_clay_codec();

}  // namespace strew
