// Decides when a bulk thread runs under SCHED_IDLE (journal/design/idle-bulk-threads.md). It does no I/O and reads no
// clock.
//
// Linux wakes a thread on a core that runs only such threads, and preempts them at once. But beside a busy thread they
// get almost no time. So a thread has the idle priority only while it is seen to run:
// - After one sample in which it has hardly run, for lack of work or of a core, it has its normal priority again.
// - If it has mostly waited for a core, it keeps the normal priority for kBackoff.
#pragma once

#include <utility>

#include "base/units.h"

namespace strew {

// Since the start of a thread.
struct ThreadTimes {
  Duration run_time{};
  Duration wait_time{};  // For a core. A wait counts when it ends.
};

// A host with spare cores needs no priorities.
class ContentionDetector {
 public:
  static constexpr Duration kHoldTime = 10s;

  // wait_time is the main thread's. Returns whether it has waited for a core within kHoldTime.
  bool record_sample(TimePoint now, Duration wait_time) {
    if (kMinWaitDivisor * (wait_time - std::exchange(last_wait_time_, wait_time)) >= now - last_sample_time_) {
      end_time_ = now + kHoldTime;
    }
    last_sample_time_ = now;
    return now < end_time_;
  }

 private:
  static constexpr int kMinWaitDivisor = 20;

  TimePoint last_sample_time_{};
  Duration last_wait_time_{};
  TimePoint end_time_{};
};

class IdlePriorityPolicy {
 public:
  static constexpr Duration kSampleInterval = 10ms;  // While the priority is idle.
  static constexpr Duration kWaitPeriod = 200ms;
  static constexpr Duration kBackoff = 2s;

  // Returns whether the thread has the idle priority until the next sample.
  bool record_sample(TimePoint now, ThreadTimes times) {
    if (now - period_start_.time >= kWaitPeriod) {
      const Sample start = std::exchange(period_start_, {now, times});
      const Duration wait_time = times.wait_time - start.times.wait_time;
      if (kMinWaitDivisor * wait_time > now - start.time &&
          wait_time > kMaxWaitPerRunTime * (times.run_time - start.times.run_time)) {
        backoff_end_time_ = now + kBackoff;
      }
    }
    const Sample previous = std::exchange(last_sample_, {now, times});
    return now >= backoff_end_time_ &&
           kMinRunDivisor * (times.run_time - previous.times.run_time) >= now - previous.time;
  }

 private:
  // A thread is active if it runs for this fraction of a sample.
  static constexpr int kMinRunDivisor = 20;
  // It is starved if it waits for this fraction of a period, and for that many times as long as it runs.
  static constexpr int kMinWaitDivisor = 2;
  static constexpr int kMaxWaitPerRunTime = 3;

  struct Sample {
    TimePoint time{};
    ThreadTimes times;
  };

  Sample last_sample_;
  Sample period_start_;
  TimePoint backoff_end_time_{};
};

}  // namespace strew
