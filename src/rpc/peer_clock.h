// Detects that this process's clock has stood still, as in a suspended VM, from the clock in a peer's responses.
//
// A peer reads its clock after the request was sent and before the response is received. So it cannot advance between
// two responses by more than the time from the first request to the second response, whatever the delays.
#pragma once

#include <algorithm>
#include <optional>

#include "runtime/executor.h"

namespace strew {

class PeerClock {
 public:
  // A stop of three ticks is detected, and a takeover waits longer than that beyond a lease.
  static constexpr Duration kTick = 32ms;

  static uint16_t get_tick_count(TimePoint time) { return static_cast<uint16_t>(time.time_since_epoch() / kTick); }

  // Takes the responses of one connection in order. Returns false if the local clock may have stopped since the
  // previous one, and for the first one.
  bool check_response(Executor& executor, TimePoint request_time, uint16_t tick_count) {
    const auto elapsed_tick_count = static_cast<uint16_t>(tick_count - std::exchange(tick_count_, tick_count));
    const bool is_consistent = request_time_ && (elapsed_tick_count == 0 ||
                                                 (elapsed_tick_count - 2) * kTick <= executor.now() - *request_time_);
    request_time_ = std::max(request_time_.value_or(request_time), request_time);
    return is_consistent;
  }

 private:
  uint16_t tick_count_ = 0;
  std::optional<TimePoint> request_time_;  // The latest of the answered requests.
};

}  // namespace strew
