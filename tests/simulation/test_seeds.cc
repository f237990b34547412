#include "tests/simulation/test_seeds.h"

#include <fmt/format.h>

#include <cstdlib>

namespace strew {
namespace {

constexpr int kDecidingLead = 3;
// Odd, so that a majority exists.
constexpr uint64_t kMaxVotingSeedCount = 15;

}  // namespace

void LimitChecker::check_value(const std::string& name, double value, const testing::Matcher<double>& limit) {
  const std::string description =
      fmt::format("{}={:.4g} (expected: {})", name, value, testing::DescribeMatcher<double>(limit));
  const bool is_met = limit.Matches(value);
  fmt::print("{}{}\n", description, is_met ? "" : " MISSED");
  if (!is_met) misses_.push_back(description);
}

testing::AssertionResult vote_on_limits(const SeededRun& run) {
  int lead = 0;
  std::string misses;
  for (uint64_t index = 0; index < kMaxVotingSeedCount && std::abs(lead) < kDecidingLead; ++index) {
    const uint64_t seed = get_test_seed() + index;
    SCOPED_TRACE(fmt::format("seed={}", seed));
    fmt::print("seed={}\n", seed);
    LimitChecker limits;
    run(seed, limits);
    lead += limits.get_misses().empty() ? 1 : -1;
    for (const std::string& miss : limits.get_misses()) misses += fmt::format("\nseed={} {}", seed, miss);
  }
  return lead > 0 ? testing::AssertionSuccess() : testing::AssertionFailure() << "most seeds miss a limit:" << misses;
}

void expect_limits_met(const SeededRun& run) {
#ifdef STREW_IS_SANITIZED
  LimitChecker limits;
  run(get_test_seed(), limits);
#else
  EXPECT_TRUE(vote_on_limits(run));
#endif
}

}  // namespace strew
