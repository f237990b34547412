// Measures the thread's CPU time during a task, and the steps for which the task holds the event loop.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <ctime>

#include "runtime/task_scope.h"

namespace strew {

struct StepStatistics {
  static constexpr double kLimitMs = 2;

  void add_step(double duration_ms) {
    ++count;
    long_count += duration_ms > kLimitMs ? 1 : 0;
    max_ms = std::max(max_ms, duration_ms);
  }
  std::string format_summary() const {
    return fmt::format("{} of {} steps over {} ms, longest {:.1f} ms", long_count, count, kLimitMs, max_ms);
  }

  uint64_t count = 0;
  uint64_t long_count = 0;
  double max_ms = 0;
};

class CpuMeter {
 public:
  CpuMeter(Executor& executor, StepStatistics& steps) : steps_(steps), tasks_(executor) {
    tasks_.spawn(record_steps());
  }

  // Returns the CPU time since the construction.
  double end_step() {
    const double now_ms = get_cpu_ms();
    steps_.add_step(now_ms - std::exchange(step_start_ms_, now_ms));
    return now_ms - start_ms_;
  }

 private:
  static double get_cpu_ms() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return 1e3 * static_cast<double>(time.tv_sec) + 1e-6 * static_cast<double>(time.tv_nsec);
  }

  Task<> record_steps() {
    while (true) {
      co_await yield_to_io();
      end_step();
    }
  }

  double start_ms_ = get_cpu_ms();
  double step_start_ms_ = start_ms_;
  StepStatistics& steps_;
  TaskScope tasks_;
};

}  // namespace strew
