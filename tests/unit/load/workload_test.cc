#include "load/workload.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "load/statistics.h"

namespace strew::load {
namespace {

using namespace std::chrono_literals;

TEST(WorkloadTest, HottestBlockGetsItsZipfShare) {
  constexpr int kBlockCount = 1000;
  constexpr int kRequestCount = 100'000;
  RequestGenerator generator({.pattern = AddressPattern::kZipf}, 1);
  std::vector<int> counts(kBlockCount);
  for (int index = 0; index < kRequestCount; ++index)
    ++counts.at(generator.generate_request(kBlockCount, 0).first_block);
  double total_weight = 0;
  for (int rank = 1; rank <= kBlockCount; ++rank) total_weight += std::pow(rank, -1.1);
  EXPECT_NEAR(std::ranges::max(counts) * total_weight / kRequestCount, 1, 0.15);
  EXPECT_GT(std::ranges::min(counts), 0);
}

TEST(WorkloadTest, ArrivalsAreOrderedAndKeepEachMeanRateWithBursts) {
  for (const double burst_factor : {0, 100}) {
    ArrivalSchedule schedule({300, 100}, burst_factor, TimePoint(), 1);
    std::array<int, 2> counts{};
    for (TimePoint previous_time; schedule.get_next().time < TimePoint(1000s); schedule.advance()) {
      ASSERT_LE(std::exchange(previous_time, schedule.get_next().time), schedule.get_next().time);
      ++counts.at(schedule.get_next().volume_index);
    }
    EXPECT_NEAR(counts[0], 300'000, 15'000);
    EXPECT_NEAR(counts[1], 100'000, 5'000);
  }
}

TEST(WorkloadTest, FirstArrivalOfATinyRateIsInTheFuture) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    EXPECT_GT(ArrivalSchedule({1e-12}, 0, TimePoint(), seed).get_next().time, TimePoint(1000s)) << "seed " << seed;
  }
}

TEST(LatencyHistogramTest, NeverUnderestimatesQuantile) {
  LatencyHistogram histogram;
  for (int latency_us = 1; latency_us <= 100'000; ++latency_us) histogram.record(latency_us * 1us, 0);
  for (const double quantile : {0.0001, 0.001, 0.5, 0.99, 1.0}) {
    EXPECT_GE(histogram.get_quantile_us(quantile), quantile * 100'000);
    EXPECT_LE(histogram.get_quantile_us(quantile), quantile * 100'000 * 33 / 32);
  }
}

}  // namespace
}  // namespace strew::load
