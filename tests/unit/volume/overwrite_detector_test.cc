#include "volume/gc/overwrite_detector.h"

#include <gtest/gtest.h>

#include <random>

namespace strew {
namespace {

class OverwriteDetectorTest : public testing::Test {
 protected:
  static constexpr uint64_t kVolumeMib = 4096;

  void write_mib(uint64_t offset_mib) {
    now += 1ms;
    detector.record_write({offset_mib * kMiB / kBlockBytes, (offset_mib + 1) * kMiB / kBlockBytes}, now);
  }
  bool is_overwriting() const { return detector.is_overwriting(kVolumeMib * kMiB / kBlockBytes, now); }

  OverwriteDetector detector;
  TimePoint now{};
  std::mt19937_64 random{1};
};

TEST_F(OverwriteDetectorTest, RunCountsFromAThirtySecondOfTheVolumeUntilItPauses) {
  for (uint64_t index = 0; index < kVolumeMib / 32; ++index) {
    EXPECT_FALSE(is_overwriting());
    write_mib(1000 + index);
  }
  EXPECT_TRUE(is_overwriting());
  now += 1s;
  EXPECT_FALSE(is_overwriting());
}

TEST_F(OverwriteDetectorTest, RunMayBeReorderedAndMixedWithFewerOtherWrites) {
  for (uint64_t index = 0; index < 1000; ++index) {
    write_mib(index ^ 3);
    if (index % 4 == 0) write_mib(random() % kVolumeMib);
  }
  EXPECT_TRUE(is_overwriting());
}

TEST_F(OverwriteDetectorTest, RandomWritesAndASmallCircularLogAreNoRun) {
  for (uint64_t index = 0; index < 30'000; ++index) {
    const uint64_t phase = index / 10'000;
    write_mib(phase == 0 ? random() % kVolumeMib : index % (phase == 1 ? 4 : 100));
    ASSERT_FALSE(is_overwriting()) << index;
  }
}

TEST_F(OverwriteDetectorTest, RunEndsWhenItStopsAdvancing) {
  for (uint64_t index = 0; index < 1000; ++index) write_mib(index);
  for (uint64_t index = 0; index < 1000; ++index) write_mib(999);
  EXPECT_FALSE(is_overwriting());
}

}  // namespace
}  // namespace strew
