#include "volume/gc/short_chunk_merger.h"

#include <gtest/gtest.h>

#include "chunk/codec/chunk_codec.h"

namespace strew {
namespace {

// Returns the number of victims among wholly live chunks of the given sizes.
size_t count_merged_chunks(const std::vector<uint16_t>& block_counts, uint64_t volume_blocks = 0,
                           Code code = Code::kClay) {
  std::vector<ChunkUsage> usages;
  for (const uint16_t block_count : block_counts) {
    Chunk chunk{.block_count = block_count};
    chunk.code = choose_code(code, chunk);
    usages.push_back({chunk, block_count});
  }
  return select_merged_chunks(usages, code, kMaxChunkBlocks, uint64_t{4} * kMaxChunkBlocks, volume_blocks).size();
}

TEST(ShortChunkMergerTest, MergesShortChunksUpToThePassLimit) {
  EXPECT_EQ(count_merged_chunks({100, 100, 100}), 3);
  EXPECT_EQ(count_merged_chunks(std::vector<uint16_t>(40, 256)), 16);
}

TEST(ShortChunkMergerTest, KeepsChunksThatAlreadyRepairOptimally) {
  EXPECT_EQ(count_merged_chunks({512, 512, 1020, 1024}), 0);
  EXPECT_EQ(count_merged_chunks({512, 64, 64, 1024}), 2);
}

TEST(ShortChunkMergerTest, DoesNotRewriteALargeChunkToAddAFewBlocks) {
  for (uint16_t block_count = 1; block_count <= kMaxChunkBlocks; ++block_count) {
    EXPECT_EQ(count_merged_chunks({block_count}), 0) << block_count;
  }
  EXPECT_EQ(count_merged_chunks({900, 16}), 0);
}

TEST(ShortChunkMergerTest, IgnoresANegligiblePartOfAVolume) {
  EXPECT_EQ(count_merged_chunks({100, 100, 100}, 10'000), 3);
  EXPECT_EQ(count_merged_chunks({100, 100, 100}, 100'000), 0);
}

TEST(ShortChunkMergerTest, ReedSolomonGainsNothing) {
  EXPECT_EQ(count_merged_chunks({256, 256, 256, 256}, 0, Code::kReedSolomon), 0);
}

}  // namespace
}  // namespace strew
