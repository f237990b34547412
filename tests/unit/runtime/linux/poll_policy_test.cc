#include "runtime/linux/poll_policy.h"

#include <gtest/gtest.h>

namespace strew {
namespace {

class PollPolicyTest : public testing::Test {
 protected:
  void record_periods(int count, Duration idle_time, bool has_slept = true) {
    for (; count > 0; --count, now += idle_time) policy.record_idle_period(now, now + idle_time, has_slept);
  }

  TimePoint now;
  PollPolicy policy{200us};
};

TEST_F(PollPolicyTest, PollsOnlyWhileIdlePeriodsAreShort) {
  EXPECT_EQ(policy.get_poll_time(now), 0s);
  record_periods(50, 50us);
  EXPECT_EQ(policy.get_poll_time(now), 200us);
  record_periods(5, 1ms);
  EXPECT_EQ(policy.get_poll_time(now), 0s);
}

TEST_F(PollPolicyTest, BacksOffAfterLosingTheCoreWhilePolling) {
  record_periods(100, 10us);
  record_periods(1, 2 * PollPolicy::kMaxSchedulingDelay, false);
  EXPECT_EQ(policy.get_poll_time(now), 0s);
  EXPECT_EQ(policy.get_poll_time(now + PollPolicy::kBackoff), 200us);
}

TEST_F(PollPolicyTest, ZeroLimitNeverPolls) {
  policy = PollPolicy(0s);
  record_periods(100, 0s);
  EXPECT_EQ(policy.get_poll_time(now), 0s);
}

}  // namespace
}  // namespace strew
