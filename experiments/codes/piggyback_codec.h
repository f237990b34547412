// A piggybacked Reed-Solomon code (Hitchhiker-XOR; Rashmi et al., SIGCOMM 2014), the rival of the Clay code.
//
// Both halves of the fragments are Reed-Solomon stripes. The second halves of parity fragments 9, 10 and 11 also carry
// the XOR of the first halves of 3, 3 and 2 data fragments. It needs an even number of blocks per fragment, and of the
// partial reads it serves only those that involve no piggyback.
#pragma once

#include "chunk/codec/chunk_codec.h"

namespace strew {

const ChunkCodec& get_piggyback_codec();

}  // namespace strew
