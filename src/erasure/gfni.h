// Multiplication over GF(2^8) with the affine instruction of GFNI, which accepts any field polynomial.
#pragma once

#include <array>
#include <cstdint>

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace strew {

inline constexpr unsigned kFieldPolynomial = 0x11d;

// The multiplication by each coefficient as a matrix of 8 x 8 bits, in which byte 7 - i computes bit i of the product.
inline constexpr std::array<uint64_t, 256> kBitMatrices = [] {
  std::array<uint64_t, 256> matrices{};
  for (unsigned coefficient = 0; coefficient < matrices.size(); ++coefficient) {
    unsigned product = coefficient;
    for (unsigned input_bit = 0; input_bit < 8; ++input_bit) {
      for (unsigned output_bit = 0; output_bit < 8; ++output_bit) {
        matrices[coefficient] |= uint64_t{product >> output_bit & 1} << (8 * (7 - output_bit) + input_bit);
      }
      product = product << 1 ^ (product >> 7) * kFieldPolynomial;
    }
  }
  return matrices;
}();

#ifdef __x86_64__

inline bool has_gfni() { return __builtin_cpu_supports("gfni") && __builtin_cpu_supports("avx512bw"); }

[[gnu::target("gfni,avx512f,avx512bw")]] inline __m512i multiply_by_bit_matrix(__m512i bytes, uint64_t bit_matrix) {
  __m512i matrix = _mm512_set1_epi64(static_cast<int64_t>(bit_matrix));
  // Keeps the matrix in a register. clang 19 encodes a wrong displacement for a broadcast memory operand.
  asm("" : "+v"(matrix));
  return _mm512_gf2p8affine_epi64_epi8(bytes, matrix, 0);
}

#endif

}  // namespace strew
