// Chooses how many bytes one batch of chunks reads, from the rate of a node's recent repair reads. It reads no clock.
//
// A batch costs each source one transfer, so large ones save processor time. But progress counts only whole replies,
// and a batch reads from only 11 disks, so a slow node needs small ones. See journal/design/repair-processor-cost.md.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/units.h"

namespace strew {

class BatchSizer {
 public:
  void record_read(TimePoint now, size_t size_bytes) {
    recent_bytes_ = get_recent_bytes(now) + static_cast<double>(size_bytes);
    update_time_ = std::max(update_time_, now);
  }

  // About the bytes of the last 50 ms. It is less than recent_bytes_, or the replies of one batch would confirm any
  // size.
  size_t get_batch_bytes(TimePoint now) const { return static_cast<size_t>(get_recent_bytes(now) / 2); }

 private:
  static constexpr Duration kDecayTime = 100ms;

  double get_recent_bytes(TimePoint now) const {
    return recent_bytes_ * std::exp(-to_seconds(now - std::min(now, update_time_)) / to_seconds(kDecayTime));
  }

  double recent_bytes_ = 0;
  TimePoint update_time_{};
};

}  // namespace strew
