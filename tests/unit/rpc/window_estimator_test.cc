#include "scheduling/window_estimator.h"

#include <gtest/gtest.h>

#include "scheduling/link_scheduler.h"

namespace strew {
namespace {

constexpr Duration kUnqueuedLatency = 100us;

// Returns the part of a link's window that covers busy threads. Every second piece meets no queue.
double measure_thread_delay_bytes(double bytes_per_second, Duration thread_delay) {
  constexpr size_t kPieceBytes = 32 * kKiB;
  WindowSettings settings = LinkScheduler::kDefaultSettings;
  settings.max_jitter = 0s;
  WindowEstimator estimator(settings);
  TimePoint now;
  for (int index = 0; index < 500'000; ++index) {
    now += std::chrono::duration_cast<Duration>(kPieceBytes / bytes_per_second * 1s);
    estimator.record_full_window(now);
    const Duration latency = kUnqueuedLatency + (index % 2) * 2 * thread_delay;
    estimator.record_piece(now, Operation::kRead, kPieceBytes, latency, thread_delay, /*is_probe=*/index == 0);
  }
  return static_cast<double>(estimator.get_window_bytes()) -
         bytes_per_second * to_seconds(kUnqueuedLatency + settings.target_delay);
}

TEST(WindowEstimatorTest, LinkWindowCoversAShortThreadDelayInFull) {
  EXPECT_NEAR(measure_thread_delay_bytes(400e6, 2ms), 800e3, 10e3);
}

TEST(WindowEstimatorTest, LinkWindowCoversALongThreadDelayWithOneMebibyte) {
  EXPECT_NEAR(measure_thread_delay_bytes(400e6, 15ms), kMiB, 10e3);
}

TEST(WindowEstimatorTest, BoundForTheThreadDelayGrowsWithTheRateOfAFastLink) {
  EXPECT_NEAR(measure_thread_delay_bytes(4e9, 15ms), 5e6, 50e3);
}

}  // namespace
}  // namespace strew
