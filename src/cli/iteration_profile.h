// The distribution of the CPU time that an event loop's iterations take, system calls included.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/units.h"

namespace strew {

// All calls are on the loop's thread.
class IterationProfile {
 public:
  // Called once in each iteration. It costs a system call.
  void record_iteration();
  // Returns log fields for the iterations since the last call. The iteration that calls it is not counted.
  std::string take_summary();

 private:
  static constexpr Duration kBucketWidth = 5us;

  std::array<uint64_t, 2000> bucket_counts_{};  // The last has no upper bound.
  Duration max_time_{};
  std::optional<Duration> previous_cpu_time_;
};

}  // namespace strew
