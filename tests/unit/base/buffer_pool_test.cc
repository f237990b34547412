#include "base/buffer_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

#include "base/buffer.h"
#include "base/units.h"

namespace strew {
namespace {

TEST(BufferPoolTest, BuffersNeverOverlapAlsoWhenThePoolIsExhausted) {
  enable_buffer_pool(8 * kMiB, 0);
  void* block = allocate_pooled_block(100 * kKiB);
  ASSERT_TRUE(free_pooled_block(block, 100 * kKiB));
  EXPECT_EQ(allocate_pooled_block(100 * kKiB), block);

  std::mt19937 random(1);
  std::vector<Buffer> buffers(64);
  for (size_t step = 0; step < 500; ++step) {
    const auto index = static_cast<uint8_t>(random() % buffers.size());
    ASSERT_EQ(std::ranges::count(buffers[index], index), buffers[index].size());
    buffers[index] = Buffer::allocate(random() % (1100 * kKiB));
    std::ranges::fill(buffers[index], index);
  }
}

}  // namespace
}  // namespace strew
