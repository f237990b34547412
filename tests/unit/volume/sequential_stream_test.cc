#include "volume/sequential_stream.h"

#include <gtest/gtest.h>

namespace strew {
namespace {

constexpr uint64_t kWindowBlocks = 256;

TEST(SequentialStreamTest, ScatteredReadsStartNothing) {
  SequentialStream stream;
  for (uint64_t block = 0; block < 1000; block += 2) {
    EXPECT_EQ(stream.record_read({block, block + 1}, kWindowBlocks).get_count(), 0);
  }
}

TEST(SequentialStreamTest, EachBlockIsRequestedOnceAndBeforeItIsRead) {
  constexpr uint64_t kReadBlocks = 3;
  SequentialStream stream;
  uint64_t ahead_end = 0;
  size_t request_count = 0;
  for (uint64_t block = 100; block < 10'000; block += kReadBlocks) {
    const BlockRange ahead = stream.record_read({block, block + kReadBlocks}, kWindowBlocks);
    if (ahead.get_count() == 0) continue;
    EXPECT_EQ(ahead.first, request_count++ == 0 ? block + kReadBlocks : ahead_end);
    EXPECT_LE(ahead.end, block + kReadBlocks + kWindowBlocks);
    ahead_end = ahead.end;
  }
  EXPECT_GT(ahead_end, 10'000);
  EXPECT_LT(request_count, 100);
}

}  // namespace
}  // namespace strew
