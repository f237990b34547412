// The bandwidth that a gateway's optional rewrites share: the merging of short chunks, and the migration of plaintext.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace strew {

class MergeLimiter {
 public:
  // With 0 it is never ready.
  explicit MergeLimiter(uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  bool is_ready(TimePoint now) const { return bytes_per_second_ != 0 && now >= ready_time_; }
  void charge_blocks(uint64_t block_count, TimePoint now) {
    ready_time_ = std::max(ready_time_, now - kMaxBurst) +
                  std::chrono::microseconds(block_count * kBlockBytes * 1'000'000 / bytes_per_second_);
  }

 private:
  // Unused bandwidth accumulates for this long, which covers GC's polling interval.
  static constexpr Duration kMaxBurst = 1s;

  uint64_t bytes_per_second_;
  TimePoint ready_time_ = TimePoint::min();
};

}  // namespace strew
