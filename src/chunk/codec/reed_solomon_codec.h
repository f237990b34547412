// Lays Reed-Solomon stripes over the blocks of a chunk (docs/formats/chunk.md).
#pragma once

#include "chunk/codec/chunk_codec.h"

namespace strew {

const ChunkCodec& get_reed_solomon_codec();

}  // namespace strew
