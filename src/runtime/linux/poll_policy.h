// Decides how long an event loop polls for completions before it sleeps. It does no I/O and reads no clock.
//
// A sleep costs the waker an interrupt and the sleeper two context switches, 10 to 30 us together in a VM. So the loop
// polls, but only while its idle periods are short on average. A lightly loaded loop never polls.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace strew {

class PollPolicy {
 public:
  // A max_poll_time of zero disables polling.
  explicit PollPolicy(Duration max_poll_time = {}) : max_poll_time_(max_poll_time), mean_idle_time_(max_poll_time) {}

  Duration get_poll_time(TimePoint now) const {
    return 2 * mean_idle_time_ < max_poll_time_ && now >= resume_time_ ? max_poll_time_ : Duration::zero();
  }

  // Records the time from the end of the loop's work to its next event.
  void record_idle_period(TimePoint start_time, TimePoint end_time, bool has_slept) {
    const Duration idle_time = end_time - start_time;
    mean_idle_time_ += (std::min(idle_time, 2 * max_poll_time_) - mean_idle_time_) / kAveragedPeriodCount;
    // A polling thread waits for the whole time slice of a competitor that a woken thread would preempt.
    if (!has_slept && idle_time > max_poll_time_ + kMaxSchedulingDelay) resume_time_ = end_time + kBackoff;
  }

  static constexpr Duration kMaxSchedulingDelay = 2ms;
  static constexpr Duration kBackoff = 20ms;

 private:
  static constexpr int kAveragedPeriodCount = 16;

  Duration max_poll_time_;
  Duration mean_idle_time_;
  TimePoint resume_time_ = TimePoint::min();
};

}  // namespace strew
