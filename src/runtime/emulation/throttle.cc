#include "runtime/emulation/throttle.h"

#include <algorithm>

namespace strew {

double Throttle::advance(TimePoint now) {
  const auto bandwidth = static_cast<double>(get_bandwidth());
  now = std::max(now, update_time_);  // Another thread may have read the clock later, and taken the lock earlier.
  const double served_bytes = bandwidth * to_seconds(now - std::exchange(update_time_, now));
  backlog_bytes_ = bandwidth == 0 ? 0 : std::max(backlog_bytes_ - served_bytes, -bandwidth * to_seconds(kMaxBurst));
  return bandwidth;
}

uint64_t Throttle::enqueue(TimePoint now, uint64_t size_bytes) {
  const std::scoped_lock lock(mutex_);
  advance(now);
  backlog_bytes_ += static_cast<double>(size_bytes);
  return end_position_ += size_bytes;
}

Duration Throttle::get_delay(TimePoint now, uint64_t position) {
  const std::scoped_lock lock(mutex_);
  const double bandwidth = advance(now);
  const double remaining_bytes = backlog_bytes_ - static_cast<double>(end_position_ - position);
  if (remaining_bytes <= 0) return Duration::zero();
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(remaining_bytes / bandwidth));
}

Task<> Throttle::wait_until_served(uint64_t position) {
  Executor& executor = co_await get_executor();
  while (true) {
    const TimePoint now = executor.now();
    const Duration delay = get_delay(now, position);
    if (delay == Duration::zero()) co_return;
    co_await sleep_until(now + std::min(delay, kControlPollInterval));
  }
}

}  // namespace strew
