#include "cli/thread_balancer.h"

#include <algorithm>
#include <utility>

namespace strew {
namespace {

constexpr Duration kMinSampleInterval = 1s;
constexpr double kUtilizationTolerance = 0.1;

}  // namespace

size_t ThreadBalancer::assign_volume(TimePoint now, std::span<const Duration> cpu_times) {
  if (const Duration interval = now - sample_time_; interval >= kMinSampleInterval) {
    sample_time_ = now;
    for (size_t index = 0; index < threads_.size(); ++index) {
      const Duration cpu_time = cpu_times[index] - std::exchange(threads_[index].cpu_time, cpu_times[index]);
      threads_[index].utilization = to_seconds(cpu_time) / to_seconds(interval);
    }
  }
  const double limit = std::ranges::min(threads_, {}, &ThreadLoad::utilization).utilization + kUtilizationTolerance;
  const auto chosen = std::ranges::min_element(threads_, {}, [&](const ThreadLoad& thread) {
    return std::pair(thread.utilization > limit, thread.volume_count);
  });
  ++chosen->volume_count;
  return chosen - threads_.begin();
}

}  // namespace strew
