// ISA-L 2.30 multiplies with two table lookups and three more instructions. GFNI needs one, so it is used where the
// processor has it.
#include "erasure/matrix_kernel.h"

#include <isa-l/erasure_code.h>

#include <array>

#include "erasure/geometry.h"
#include "erasure/gfni.h"

namespace strew {
namespace {

constexpr size_t kTableBytesPerCoefficient = 32;

#ifdef __x86_64__

constexpr size_t kVectorBytes = 64;

template <size_t kOutputCount>
[[gnu::target("gfni,avx512f,avx512bw")]] void multiply_with_gfni(const uint8_t* coefficients,
                                                                 std::span<uint8_t*> inputs,
                                                                 std::span<uint8_t*> outputs, size_t size_bytes) {
  std::array<std::array<uint64_t, kOutputCount>, kDataFragmentCount> matrices{};
  for (size_t input = 0; input < inputs.size(); ++input) {
    for (size_t output = 0; output < kOutputCount; ++output) {
      const uint8_t coefficient = coefficients[output * inputs.size() + input];
      matrices[input][output] = kBitMatrices[coefficient];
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
        sums[output] ^= multiply_by_bit_matrix(bytes, matrices[input][output]);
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
  if (has_gfni()) {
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
