// Multiplies a matrix over GF(2^8) with vectors of bytes: the inner loop of all coding.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace strew {

// ISA-L expands each coefficient into a lookup table of this size, which starts with the products of 0 and 1.
inline constexpr size_t kCoefficientTableBytes = 32;

// Sets each of 1 to 4 outputs to a linear combination of at most 8 inputs. tables is the result of ISA-L's
// ec_init_tables, with one row for each output. size_bytes is at most INT_MAX.
void multiply_matrix(const uint8_t* tables, std::span<uint8_t*> inputs, std::span<uint8_t*> outputs, size_t size_bytes);

}  // namespace strew
