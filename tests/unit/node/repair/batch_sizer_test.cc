#include "node/repair/batch_sizer.h"

#include <gtest/gtest.h>

namespace strew {
namespace {

TEST(BatchSizer, BatchHasTheBytesOf50Milliseconds) {
  BatchSizer sizer;
  TimePoint now{};
  for (int count = 0; count < 1000; ++count) sizer.record_read(now += 1ms, 100'000);
  EXPECT_NEAR(sizer.get_batch_bytes(now), 5'000'000, 100'000);
  EXPECT_EQ(sizer.get_batch_bytes(now + 2s), 0);
}

TEST(BatchSizer, LargeBatchesShrinkOnASlowNodeAlthoughEachArrivesAtOnce) {
  constexpr size_t kBytesPerMillisecond = 10'000;
  BatchSizer sizer;
  TimePoint now{};
  size_t batch_bytes = 6 * kMiB;
  for (int count = 0; count < 10; ++count) {
    sizer.record_read(now += batch_bytes / kBytesPerMillisecond * 1ms, batch_bytes);
    batch_bytes = sizer.get_batch_bytes(now);
  }
  EXPECT_LT(batch_bytes, 100 * kBytesPerMillisecond);
}

}  // namespace
}  // namespace strew
