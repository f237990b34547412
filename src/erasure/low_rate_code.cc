// The generator is ISA-L's Cauchy matrix, so any 3 rows are invertible. It is part of the journal format.
#include "erasure/low_rate_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>

#include "base/result.h"
#include "erasure/matrix_kernel.h"

namespace strew {
namespace {

// Row-major, with kLowRateDataCount columns.
template <size_t kRowCount>
using LowRateMatrix = std::array<uint8_t, kRowCount * kLowRateDataCount>;

const uint8_t* get_low_rate_row(size_t index) {
  static const LowRateMatrix<kFragmentCount> generator = [] {
    LowRateMatrix<kFragmentCount> matrix{};
    gf_gen_cauchy1_matrix(matrix.data(), kFragmentCount, kLowRateDataCount);
    return matrix;
  }();
  return generator.data() + index * kLowRateDataCount;
}

}  // namespace

void compute_low_rate_fragments(const StripePointers& stripe, size_t size_bytes, FragmentSet sources,
                                FragmentSet targets) {
  STREW_CHECK(sources.count() == kLowRateDataCount && (sources & targets).none());
  std::array<uint8_t*, kLowRateDataCount> inputs{};
  LowRateMatrix<kLowRateDataCount> source_rows{};
  for (size_t index = 0, input_count = 0; index < kFragmentCount; ++index) {
    if (!sources[index]) continue;
    std::copy_n(get_low_rate_row(index), kLowRateDataCount, source_rows.data() + input_count * kLowRateDataCount);
    inputs[input_count++] = stripe[index];
  }
  LowRateMatrix<kLowRateDataCount> inverse{};
  STREW_CHECK(gf_invert_matrix(source_rows.data(), inverse.data(), kLowRateDataCount) == 0);

  std::array<uint8_t*, kFragmentCount> outputs{};
  LowRateMatrix<kFragmentCount> coefficients{};
  size_t output_count = 0;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!targets[index]) continue;
    for (size_t entry = 0; entry < inverse.size(); ++entry) {
      coefficients[output_count * kLowRateDataCount + entry % kLowRateDataCount] ^=
          gf_mul(get_low_rate_row(index)[entry / kLowRateDataCount], inverse[entry]);
    }
    outputs[output_count++] = stripe[index];
  }
  // That is the kernel's limit of outputs.
  for (size_t first = 0; first < output_count; first += kParityFragmentCount) {
    multiply_matrix(coefficients.data() + first * kLowRateDataCount, inputs,
                    std::span(outputs).subspan(first, std::min(kParityFragmentCount, output_count - first)),
                    size_bytes);
  }
}

}  // namespace strew
