// The checksum of all disk formats.
#pragma once

#include <cstdint>

#include "base/buffer.h"

namespace strew {

// Returns the CRC32C of bytes. Passing a result as the next seed continues the computation.
uint32_t compute_checksum(Bytes bytes, uint32_t seed = 0);

}  // namespace strew
