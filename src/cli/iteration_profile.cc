#include "cli/iteration_profile.h"

#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <numeric>
#include <utility>

namespace strew {

void IterationProfile::record_iteration() {
  timespec clock{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &clock);
  const Duration cpu_time = std::chrono::seconds(clock.tv_sec) + Duration(clock.tv_nsec);
  const std::optional<Duration> start_time = std::exchange(previous_cpu_time_, cpu_time);
  if (!start_time) return;
  const Duration time = cpu_time - *start_time;
  ++bucket_counts_[std::min<size_t>(time / kBucketWidth, bucket_counts_.size() - 1)];
  max_time_ = std::max(max_time_, time);
}

std::string IterationProfile::take_summary() {
  previous_cpu_time_.reset();
  auto cumulative_counts = std::exchange(bucket_counts_, {});
  std::partial_sum(cumulative_counts.begin(), cumulative_counts.end(), cumulative_counts.begin());
  const uint64_t count = cumulative_counts.back();
  const Duration max_time = std::exchange(max_time_, {});
  const auto get_upper_bound_us = [&](uint64_t rank) {
    const auto end_index = 1 + std::ranges::lower_bound(cumulative_counts, rank) - cumulative_counts.begin();
    return (end_index == std::ssize(cumulative_counts) ? max_time : std::min(max_time, end_index * kBucketWidth)) / 1us;
  };
  return fmt::format("count={} p50_us={} p999_us={} max_us={}", count, get_upper_bound_us(count - count / 2),
                     get_upper_bound_us(count - count / 1000), max_time / 1us);
}

}  // namespace strew
