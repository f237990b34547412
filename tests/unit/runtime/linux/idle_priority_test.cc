#include "runtime/linux/idle_priority_policy.h"

#include <gtest/gtest.h>

namespace strew {
namespace {

class IdlePriorityPolicyTest : public testing::Test {
 protected:
  // Returns the priority after the last sample.
  bool run_thread_for(Duration duration, int run_percent, int wait_percent) {
    bool is_idle = false;
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += IdlePriorityPolicy::kSampleInterval;
      times.run_time += IdlePriorityPolicy::kSampleInterval * run_percent / 100;
      times.wait_time += IdlePriorityPolicy::kSampleInterval * wait_percent / 100;
      is_idle = policy.record_sample(now, times);
    }
    return is_idle;
  }

  IdlePriorityPolicy policy;
  TimePoint now{};
  ThreadTimes times;
};

TEST_F(IdlePriorityPolicyTest, OnlyABusyThreadHasTheIdlePriority) {
  EXPECT_FALSE(run_thread_for(1s, 1, 1));
  EXPECT_TRUE(run_thread_for(10ms, 40, 40));
  EXPECT_TRUE(run_thread_for(10s, 40, 60));
}

// Its wait has not ended, so the statistics do not show it.
TEST_F(IdlePriorityPolicyTest, ThreadThatGetsNoCoreHasItsNormalPriorityAfterOneSample) {
  ASSERT_TRUE(run_thread_for(1s, 90, 0));
  EXPECT_FALSE(run_thread_for(IdlePriorityPolicy::kSampleInterval, 0, 0));
}

TEST_F(IdlePriorityPolicyTest, ThreadThatMostlyWaitsKeepsItsNormalPriorityForTheBackoff) {
  ASSERT_TRUE(run_thread_for(1s, 90, 0));
  EXPECT_FALSE(run_thread_for(IdlePriorityPolicy::kWaitPeriod, 20, 80));
  EXPECT_FALSE(run_thread_for(IdlePriorityPolicy::kBackoff - 10ms, 50, 50));
  EXPECT_TRUE(run_thread_for(10ms, 50, 50));
}

TEST(ContentionDetectorTest, HoldsAfterTheMainThreadHasWaitedForACore) {
  ContentionDetector detector;
  const TimePoint start_time(1h);
  EXPECT_FALSE(detector.record_sample(start_time, 1s));
  EXPECT_FALSE(detector.record_sample(start_time + 50ms, 1s + 1ms));
  EXPECT_TRUE(detector.record_sample(start_time + 100ms, 1s + 10ms));
  EXPECT_TRUE(detector.record_sample(start_time + ContentionDetector::kHoldTime, 1s + 10ms));
  EXPECT_FALSE(detector.record_sample(start_time + 100ms + ContentionDetector::kHoldTime, 1s + 10ms));
}

}  // namespace
}  // namespace strew
