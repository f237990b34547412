// Finds delay that is no queue in the resource, so that the window can cover it (journal/design/jitter.md). It does no
// I/O.
//
// Jitter above the target delay shrinks a delay-based window to its minimum. So does a slow or a shared resource, where
// a larger window would only lengthen the queue. The allowance therefore:
// - starts only after the minimum window has been delayed for several samples in a row,
// - lasts only while the rate is clearly higher than with that window, and
// - shrinks unless the rate grows, and is restored only when the rate collapses.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace strew {

class JitterAllowance {
 public:
  struct Sample {
    double bytes_per_second = 0;
    Duration mean_latency{};
    bool may_activate = false;  // The window is near its minimum, and an allowance could enlarge it.
  };

  explicit JitterAllowance(Duration target_delay) : min_latency_(target_delay * 5 / 4) {}

  // The latency that the window should cover, or zero.
  Duration get_latency() const { return latency_; }
  void record_sample(const Sample& sample);

 private:
  void record_inactive_sample(const Sample& sample);
  void restore_latency(double bytes_per_second);

  Duration min_latency_;  // Above the queue that the windows of other users of the resource keep.
  Duration latency_{};
  double peak_bytes_per_second_ = 0;  // Since latency_ was last restored.
  // The consecutive samples that lead to an activation, and their means.
  uint32_t sample_count_ = 0;
  double initial_bytes_per_second_ = 0;
  Duration initial_latency_{};
};

}  // namespace strew
