#include "node/repair/repair_pacer.h"

#include <algorithm>

namespace strew {
namespace {

constexpr double kGrowthPerSecond = 2;  // Of the time for which the rate was the limit.
constexpr double kShrinkFactor = 0.75;
// Starts that were missed for this long are made up, so that the pacer does not limit a bursty but slower resource.
constexpr Duration kMaxBurstTime = 20ms;
// After this long without repair, the rate starts from its floor again.
constexpr Duration kRateLifetime = 5s;

}  // namespace

Task<> RepairPacer::wait_for_admission(size_t size_bytes) {
  if (min_rate_ == 0) co_return;
  const Semaphore::Permit lock = co_await mutex_.acquire();
  const TimePoint now = runtime_.now();
  if (next_start_time_ < now - kRateLifetime) rate_ = min_rate_;
  const TimePoint start_time = std::max(next_start_time_, now);
  co_await sleep_until(start_time);
  if (runtime_.now() - start_time <= kMaxLateness) {
    rate_ *= 1 + kGrowthPerSecond * to_seconds(start_time - now);
  } else if (rate_ > min_rate_) {
    runtime_.count_event("repair.slowed_for_processor");
    rate_ = std::max(min_rate_, rate_ * kShrinkFactor);
  }
  const std::chrono::duration<double> interval(static_cast<double>(size_bytes) / rate_);
  next_start_time_ = std::max(next_start_time_, now - kMaxBurstTime) + std::chrono::duration_cast<Duration>(interval);
}

}  // namespace strew
