// Multiplies a matrix over GF(2^8) with vectors of bytes: the inner loop of all coding.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace strew {

// Sets each of 1 to 4 outputs to a linear combination of at most 8 inputs. coefficients has one row for each output and
// one column for each input. size_bytes is at most INT_MAX.
void multiply_matrix(const uint8_t* coefficients, std::span<uint8_t*> inputs, std::span<uint8_t*> outputs,
                     size_t size_bytes);

}  // namespace strew
