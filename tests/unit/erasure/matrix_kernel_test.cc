#include "erasure/matrix_kernel.h"

#include <gtest/gtest.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <random>
#include <vector>

namespace strew {
namespace {

using Vectors = std::vector<std::vector<uint8_t>>;

std::vector<uint8_t*> list_pointers(Vectors& vectors) {
  std::vector<uint8_t*> pointers;
  for (std::vector<uint8_t>& vector : vectors) pointers.push_back(vector.data());
  return pointers;
}

TEST(MatrixKernelTest, EqualsScalarProductAndWritesNothingPastTheEnd) {
  std::mt19937 random(1);
  for (size_t size_bytes = 0; size_bytes < 300; ++size_bytes) {
    Vectors inputs(1 + random() % 8, std::vector<uint8_t>(size_bytes));
    for (std::vector<uint8_t>& input : inputs) std::ranges::generate(input, std::ref(random));
    Vectors outputs(1 + random() % 4, std::vector<uint8_t>(size_bytes + 64));
    std::vector<uint8_t> matrix(inputs.size() * outputs.size());
    std::ranges::generate(matrix, std::ref(random));
    Vectors expected = outputs;
    for (size_t index = 0; index < matrix.size(); ++index) {
      for (size_t offset = 0; offset < size_bytes; ++offset) {
        expected[index / inputs.size()][offset] ^= gf_mul(matrix[index], inputs[index % inputs.size()][offset]);
      }
    }
    std::vector<uint8_t*> input_pointers = list_pointers(inputs);
    std::vector<uint8_t*> output_pointers = list_pointers(outputs);
    multiply_matrix(matrix.data(), input_pointers, output_pointers, size_bytes);
    ASSERT_EQ(outputs, expected) << "size_bytes=" << size_bytes;
  }
}

}  // namespace
}  // namespace strew
