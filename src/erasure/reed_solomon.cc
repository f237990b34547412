// The generator is ISA-L's Cauchy matrix, so any 8 rows are invertible. It is part of the disk format.
//
// All 495 source sets are solved once, into an immutable table, so a decode costs only its vector kernel.
#include "erasure/reed_solomon.h"

#include <isa-l/erasure_code.h>

#include <limits>
#include <vector>

#include "base/result.h"
#include "erasure/matrix_kernel.h"

namespace strew {
namespace {

constexpr size_t kSourceMaskCount = size_t{1} << kFragmentCount;

// Expresses one fragment as a combination of 8 others.
using Row = std::array<uint8_t, kDataFragmentCount>;
// How to compute the 4 other fragments, in index order, from one set of 8 sources.
using Solution = std::array<Row, kParityFragmentCount>;

template <size_t kRowCount>
uint8_t* get_matrix_data(std::array<Row, kRowCount>& rows) {
  return reinterpret_cast<uint8_t*>(&rows);
}

Row multiply_row(const Row& row, const std::array<Row, kDataFragmentCount>& matrix) {
  Row product{};
  for (size_t term = 0; term < kDataFragmentCount; ++term) {
    for (size_t column = 0; column < kDataFragmentCount; ++column) {
      product[column] ^= gf_mul(row[term], matrix[term][column]);
    }
  }
  return product;
}

Solution solve_sources(const std::array<Row, kFragmentCount>& generator, FragmentSet sources) {
  std::array<Row, kDataFragmentCount> source_rows{};
  for (size_t index = 0, rank = 0; index < kFragmentCount; ++index) {
    if (sources[index]) source_rows[rank++] = generator[index];
  }
  std::array<Row, kDataFragmentCount> inverse{};
  STREW_CHECK(gf_invert_matrix(get_matrix_data(source_rows), get_matrix_data(inverse), kDataFragmentCount) == 0);

  Solution solution{};
  for (size_t index = 0, rank = 0; index < kFragmentCount; ++index) {
    if (!sources[index]) solution[rank++] = multiply_row(generator[index], inverse);
  }
  return solution;
}

class SolutionTable {
 public:
  SolutionTable() {
    std::array<Row, kFragmentCount> generator{};
    gf_gen_cauchy1_matrix(get_matrix_data(generator), kFragmentCount, kDataFragmentCount);
    for (size_t mask = 0; mask < kSourceMaskCount; ++mask) {
      if (FragmentSet(mask).count() != kDataFragmentCount) continue;
      index_by_mask_[mask] = static_cast<uint16_t>(solutions_.size());
      solutions_.push_back(solve_sources(generator, mask));
    }
  }

  const Solution& get_solution(FragmentSet sources) const { return solutions_[index_by_mask_[sources.to_ulong()]]; }

 private:
  std::array<uint16_t, kSourceMaskCount> index_by_mask_{};
  std::vector<Solution> solutions_;
};

const Solution& get_solution(FragmentSet sources) {
  static const SolutionTable table;
  return table.get_solution(sources);
}

}  // namespace

uint8_t get_decode_factor(FragmentSet sources, size_t source, size_t target) {
  STREW_CHECK(sources.count() == kDataFragmentCount && sources[source] && !sources[target]);
  return get_solution(
      sources)[(~sources << (kFragmentCount - target)).count()][(sources << (kFragmentCount - source)).count()];
}

void encode_reed_solomon(const StripePointers& stripe, size_t size_bytes) {
  decode_reed_solomon(stripe, size_bytes, kDataFragments, ~kDataFragments);
}

void decode_reed_solomon(const StripePointers& stripe, size_t size_bytes, FragmentSet sources, FragmentSet targets) {
  STREW_CHECK(sources.count() >= kDataFragmentCount && (sources & targets).none());
  STREW_CHECK(size_bytes <= std::numeric_limits<int>::max());
  if (targets.none() || size_bytes == 0) return;

  std::array<uint8_t*, kDataFragmentCount> inputs{};
  std::array<uint8_t*, kParityFragmentCount> outputs{};
  std::array<size_t, kParityFragmentCount> output_ranks{};
  size_t input_count = 0;
  size_t output_count = 0;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (sources[index] && input_count < kDataFragmentCount) {
      inputs[input_count++] = stripe[index];
      continue;
    }
    sources.reset(index);
    if (!targets[index]) continue;
    output_ranks[output_count] = index - input_count;
    outputs[output_count++] = stripe[index];
  }

  const Solution& solution = get_solution(sources);
  Solution rows{};
  for (size_t output = 0; output < output_count; ++output) rows[output] = solution[output_ranks[output]];
  multiply_matrix(get_matrix_data(rows), inputs, std::span(outputs).first(output_count), size_bytes);
}

}  // namespace strew
