// Assigns volumes to the threads of a gateway. It does no I/O and reads no clock.
#pragma once

#include <span>
#include <vector>

#include "base/units.h"

namespace strew {

class ThreadBalancer {
 public:
  explicit ThreadBalancer(size_t thread_count) : threads_(thread_count) {}

  // Returns the thread with the fewest volumes among the least busy ones, since the load of volumes that attach
  // together is not known yet. cpu_times has the total CPU time of each thread.
  size_t assign_volume(TimePoint now, std::span<const Duration> cpu_times);

 private:
  struct ThreadLoad {
    Duration cpu_time{};
    double utilization = 0;  // Between the last two samples.
    size_t volume_count = 0;
  };

  std::vector<ThreadLoad> threads_;
  TimePoint sample_time_;
};

}  // namespace strew
