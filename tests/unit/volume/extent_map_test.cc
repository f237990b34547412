#include "volume/index/extent_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace strew {
namespace {

constexpr uint64_t kMappedBlockCount = 8192;

// Most are short, so that leaves fill and split. A few span several leaves.
Extent generate_extent(std::mt19937& random, uint32_t sequence) {
  const uint64_t first = random() % kMappedBlockCount;
  const uint64_t end = std::min(kMappedBlockCount, first + 1 + random() % (random() % 200 == 0 ? kMaxChunkBlocks : 4));
  if (random() % 8 == 0) return {{first, end}, Extent::Kind::kZeros};
  return {{first, end}, Extent::Kind::kStored, {{.sequence = sequence}, kMaxChunkBlocks}};
}

TEST(ExtentMapTest, MatchesAnArrayThroughSplitsAndRemovalsOfLeaves) {
  std::mt19937 random(1);
  ExtentMap map;
  std::vector<Extent> expected(kMappedBlockCount);
  for (uint64_t block = 0; block < kMappedBlockCount; ++block)
    expected[block] = {{block, block + 1}, Extent::Kind::kUnknown};
  std::map<ChunkId, uint64_t> live_blocks;
  for (uint32_t sequence = 1; sequence <= 20'000; ++sequence) {
    const Extent extent = generate_extent(random, sequence);
    std::vector<uint64_t> expected_covered;
    std::vector<ChunkId> expected_unreferenced;
    for (uint64_t block = extent.blocks.first; block < extent.blocks.end; ++block) {
      const Extent old = std::exchange(expected[block], extent.slice({block, block + 1}));
      if (old.kind == Extent::Kind::kUnknown) expected_covered.push_back(block);
      if (old.kind == Extent::Kind::kStored && --live_blocks[old.chunk.id] == 0) {
        expected_unreferenced.push_back(live_blocks.extract(old.chunk.id).key());
      }
      if (extent.kind == Extent::Kind::kStored) ++live_blocks[extent.chunk.id];
    }
    std::vector<uint64_t> covered;
    const auto add_covered = [&](BlockRange range) {
      while (range.first < range.end) covered.push_back(range.first++);
    };
    ASSERT_EQ(map.assign({&extent, 1}, add_covered), expected_unreferenced);
    ASSERT_EQ(covered, expected_covered);
    ASSERT_EQ(map.get_chunk_count(), live_blocks.size());

    BlockRange range = sequence % 1000 == 0 ? BlockRange{0, kMappedBlockCount} : generate_extent(random, 0).blocks;
    map.visit_extents(range, [&](const Extent& found) {
      EXPECT_EQ(found.blocks.first, range.first);
      for (; range.first < found.blocks.end; ++range.first) {
        EXPECT_EQ(found.slice({range.first, range.first + 1}), expected[range.first]);
      }
      return true;
    });
    ASSERT_EQ(range.first, range.end);
  }
  EXPECT_GT(map.get_extent_count(), 500);
}

TEST(SerialMapTest, MatchesAnOrderedMap) {
  std::mt19937 random(1);
  const auto generate_serial = [&] { return (uint64_t{random() % 3} << 32) + random() % 700; };
  SerialMap<uint64_t> map;
  std::map<uint64_t, uint64_t> expected;
  for (uint64_t step = 0; step < 40'000; ++step) {
    const uint64_t serial = generate_serial();
    // The map alternates between nearly full and nearly empty.
    if ((step / 10'000 % 2 == 0) == (random() % 500 != 0)) {
      ASSERT_EQ(map.find_or_insert(serial, step), expected.emplace(serial, step).first->second);
    } else {
      ASSERT_EQ(map.erase(serial), expected.erase(serial) == 1);
    }
    ASSERT_EQ(map.size(), expected.size());
    const uint64_t first_serial = generate_serial();
    auto next = expected.lower_bound(first_serial);
    const uint64_t end_serial =
        map.visit_values(first_serial, kSerialLimit, 3, [&](uint64_t value) { EXPECT_EQ(value, (next++)->second); });
    ASSERT_EQ(end_serial, next == expected.end() ? kSerialLimit : next->first);
  }
}

}  // namespace
}  // namespace strew
