// A volume's limits on requests and bytes per second, as two token buckets that assign start times.
//
// Invariant: the requests whose start times lie in any interval cost no more than the interval plus kMaxBurst, plus one
// request. The buckets start empty, so a change of owner or of limits grants no burst.
#pragma once

#include "base/units.h"
#include "protocol/records.pb.h"

namespace strew {

// The timeout of the requests of a volume that waits without limit. A percentage of it does not overflow.
inline constexpr Duration kUnlimitedTimeout = std::chrono::days(730);

class IoLimiter {
 public:
  // An idle volume accumulates tokens for this long.
  static constexpr Duration kMaxBurst = 100ms;

  bool has_limits() const { return requests_.rate != 0 || bytes_.rate != 0; }
  bool waits_without_limit() const { return waits_without_limit_; }
  void set_limits(const wire::VolumeLimits& limits, TimePoint now);
  // Charges one request of size_bytes, which is below 2^32, and returns how long it must wait.
  Duration reserve_request(uint64_t size_bytes, TimePoint now);
  // How long the next request would wait.
  Duration get_backlog(TimePoint now) const;

 private:
  struct Bucket {
    void set_rate(uint64_t new_rate, TimePoint now);
    void charge_units(uint64_t unit_count, TimePoint start_time);

    uint64_t rate = 0;          // Units per second. 0 is unlimited.
    TimePoint next_start_time;  // No request starts before it.
  };

  Bucket requests_;
  Bucket bytes_;
  bool waits_without_limit_ = false;
};

}  // namespace strew
