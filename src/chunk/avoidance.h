// The period for which readers or writers prefer other disks to one that failed or stalled.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace strew {

class Avoidance {
 public:
  bool is_active(TimePoint now) const { return now < end_time_; }
  bool has_started() const { return length_ > 0s; }

  // Starts a period of twice the previous length, within the bounds. Returns false, and changes nothing, during one.
  bool try_start(TimePoint now, Duration min_length, Duration max_length) {
    if (is_active(now)) return false;
    length_ = std::clamp(2 * length_, min_length, max_length);
    end_time_ = now + length_;
    return true;
  }

 private:
  Duration length_{};
  TimePoint end_time_ = TimePoint::min();
};

}  // namespace strew
