// ISA-L 2.30 multiplies with two table lookups and three more instructions. GFNI needs one, so it is used where the
// processor has it.
#include "erasure/matrix_kernel.h"

#include <isa-l/erasure_code.h>

#include <array>

#include "erasure/geometry.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace strew {
namespace {

constexpr size_t kTableBytesPerCoefficient = 32;

#ifdef __x86_64__

constexpr size_t kVectorBytes = 64;
constexpr unsigned kFieldPolynomial = 0x11d;

// The multiplication by each coefficient as a matrix of 8 x 8 bits, in which byte 7 - i computes bit i of the product.
constexpr std::array<uint64_t, 256> kBitMatrices = [] {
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

template <size_t kOutputCount>
[[gnu::target("gfni,avx512f,avx512bw")]] void multiply_with_gfni(const uint8_t* coefficients,
                                                                 std::span<uint8_t*> inputs,
                                                                 std::span<uint8_t*> outputs, size_t size_bytes) {
  std::array<std::array<int64_t, kOutputCount>, kDataFragmentCount> matrices{};
  for (size_t input = 0; input < inputs.size(); ++input) {
    for (size_t output = 0; output < kOutputCount; ++output) {
      const uint8_t coefficient = coefficients[output * inputs.size() + input];
      matrices[input][output] = static_cast<int64_t>(kBitMatrices[coefficient]);
    }
  }
  for (size_t offset = 0; offset < size_bytes; offset += kVectorBytes) {
    const size_t remaining_bytes = size_bytes - offset;
    const __mmask64 mask = remaining_bytes < kVectorBytes ? (uint64_t{1} << remaining_bytes) - 1 : UINT64_MAX;
    std::array<__m512i, kOutputCount> sums{};
    for (size_t input = 0; input < inputs.size(); ++input) {
      const __m512i bytes = _mm512_maskz_loadu_epi8(mask, inputs[input] + offset);
#pragma unroll
      for (size_t output = 0; output < kOutputCount; ++output) {
        __m512i matrix = _mm512_set1_epi64(matrices[input][output]);
        // Keeps the matrix in a register. clang 19 encodes a wrong displacement for a broadcast memory operand.
        asm("" : "+v"(matrix));
        sums[output] ^= _mm512_gf2p8affine_epi64_epi8(bytes, matrix, 0);
      }
    }
#pragma unroll
    for (size_t output = 0; output < kOutputCount; ++output) {
      _mm512_mask_storeu_epi8(outputs[output] + offset, mask, sums[output]);
    }
  }
}

#endif

}  // namespace

void multiply_matrix(const uint8_t* coefficients, std::span<uint8_t*> inputs, std::span<uint8_t*> outputs,
                     size_t size_bytes) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("gfni") && __builtin_cpu_supports("avx512bw")) {
    constexpr std::array kKernels{multiply_with_gfni<1>, multiply_with_gfni<2>, multiply_with_gfni<3>,
                                  multiply_with_gfni<4>};
    return kKernels[outputs.size() - 1](coefficients, inputs, outputs, size_bytes);
  }
#endif
  // The layout of the tables differs between versions of ISA-L, so only ISA-L reads them.
  std::array<uint8_t, kDataFragmentCount * kParityFragmentCount * kTableBytesPerCoefficient> tables;
  ec_init_tables(static_cast<int>(inputs.size()), static_cast<int>(outputs.size()), const_cast<uint8_t*>(coefficients),
                 tables.data());
  ec_encode_data(static_cast<int>(size_bytes), static_cast<int>(inputs.size()), static_cast<int>(outputs.size()),
                 tables.data(), inputs.data(), outputs.data());
}

}  // namespace strew
