// The seeds of scripted tests, and the judgment of limits over several of them.
//
// Any change of a message or a timer gives a seed another trace. So a limit on a measured value is judged by a majority
// of seeds, while all other assertions must hold for each. See journal/bugs/simulated-limits-depend-on-the-trace.md.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <functional>
#include <string>
#include <vector>

namespace strew {

// 1, unless --gtest_random_seed gives another.
inline uint64_t get_test_seed() { return std::max(GTEST_FLAG_GET(random_seed), 1); }

// The limits of one run.
class LimitChecker {
 public:
  // Prints the value, and records a miss unless it matches the limit.
  void check_value(const std::string& name, double value, const testing::Matcher<double>& limit);
  const std::vector<std::string>& get_misses() const { return misses_; }

 private:
  std::vector<std::string> misses_;
};

using SeededRun = std::function<void(uint64_t seed, LimitChecker& limits)>;

// Runs consecutive seeds until those that meet all limits lead by 3, or those that miss one do. The rule is symmetric:
// code that misses a limit with most seeds passes it less often than it passes a single seed.
testing::AssertionResult vote_on_limits(const SeededRun& run);

// Fails the test if the vote does. A sanitized build, which looks for other errors, runs one seed and judges no limit.
void expect_limits_met(const SeededRun& run);

}  // namespace strew
