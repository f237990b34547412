#include "volume/extent_group.h"

#include <gtest/gtest.h>

namespace strew {
namespace {

struct Part {
  Extent extent;
};

Part make_part(uint32_t sequence, uint32_t chunk_offset, uint32_t block_count) {
  return {{{100, 100 + block_count}, Extent::Kind::kStored, {.id = {.sequence = sequence}}, chunk_offset}};
}

TEST(ExtentGroupTest, GroupEndsAtALargeGapAnOverlapOrAnotherChunk) {
  std::vector parts{make_part(1, 0, 2), make_part(1, 6, 1), make_part(1, 12, 2), make_part(1, 13, 1),
                    make_part(2, 14, 1)};
  const std::vector<std::span<Part>> groups = group_adjacent_parts(std::span(parts), 4);
  ASSERT_EQ(groups.size(), 4);
  EXPECT_EQ(groups.front().size(), 2);
  EXPECT_EQ(get_covering_extent(groups.front()).blocks.get_count(), 7);
}

TEST(ExtentGroupTest, EachPartGetsItsBlocksAcrossPieceBoundaries) {
  std::vector parts{make_part(1, 10, 1), make_part(1, 12, 2)};
  const Buffer blocks = Buffer::allocate_zeroed(4 * kBlockBytes);
  for (uint8_t index = 0; index < 4; ++index) blocks.data()[index * kBlockBytes] = index;
  std::vector<uint8_t> block_indexes;
  distribute_covering_data(std::span(parts),
                           {blocks.slice(0, 3 * kBlockBytes), blocks.slice(3 * kBlockBytes, kBlockBytes)},
                           [&](const Part& part, const BufferChain& data) {
                             const Buffer flattened = flatten(data);
                             ASSERT_EQ(flattened.size(), part.extent.blocks.get_count() * kBlockBytes);
                             for (size_t offset = 0; offset < flattened.size(); offset += kBlockBytes) {
                               block_indexes.push_back(flattened.data()[offset]);
                             }
                           });
  EXPECT_EQ(block_indexes, (std::vector<uint8_t>{0, 2, 3}));
}

}  // namespace
}  // namespace strew
