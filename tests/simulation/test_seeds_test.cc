#include "tests/simulation/test_seeds.h"

namespace strew {
namespace {

// Each character is the outcome of one seed: '+' meets both limits, and '1' and '2' miss that one.
void expect_verdict(const std::string& outcomes, bool is_pass_expected) {
  size_t run_count = 0;
  const bool has_passed = vote_on_limits([&](uint64_t seed, LimitChecker& limits) {
    ASSERT_EQ(seed, get_test_seed() + run_count);
    const char outcome = outcomes.at(run_count++);
    limits.check_value("first", outcome == '1' ? 11 : 10, testing::Le(10));
    limits.check_value("second", outcome == '2' ? 11 : 10, testing::Le(10));
  });
  EXPECT_EQ(has_passed, is_pass_expected) << outcomes;
  EXPECT_EQ(run_count, outcomes.size()) << outcomes;
}

TEST(LimitVoteTest, LeadOfThreeSeedsDecides) {
  expect_verdict("+++", true);
  expect_verdict("111", false);
  expect_verdict("11+++++", true);
  expect_verdict("++11111", false);
}

TEST(LimitVoteTest, SeedMustMeetAllLimits) { expect_verdict("121", false); }

TEST(LimitVoteTest, MajorityDecidesAfterFifteenSeeds) {
  expect_verdict("+1+1+1+1+1+1+1+", true);
  expect_verdict("+1+1+1+1+1+1+11", false);
}

}  // namespace
}  // namespace strew
