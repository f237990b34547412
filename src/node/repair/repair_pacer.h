// Limits a node's repair to what its processor can do without delaying clients.
//
// The disk and link schedulers keep their own queues short. If both are fast, repair instead fills the event loop and
// the machine's cores, and client requests wait there. This pacer measures that wait as the lateness of its own timer.
// Its rate grows while the timer is on time, and shrinks when it is late, down to a floor.
#pragma once

#include "runtime/runtime.h"
#include "runtime/sync.h"

namespace strew {

class RepairPacer {
 public:
  static constexpr Duration kMaxLateness = 2ms;

  // A min_bytes_per_second of 0 disables the pacer.
  RepairPacer(Runtime& runtime, uint64_t min_bytes_per_second)
      : runtime_(runtime), min_rate_(static_cast<double>(min_bytes_per_second)) {}

  // Returns when reads of size_bytes may start. Callers are served in FIFO order.
  Task<> wait_for_admission(size_t size_bytes);

 private:
  Runtime& runtime_;
  double min_rate_;
  double rate_ = 0;  // In bytes per second.
  TimePoint next_start_time_ = TimePoint::min();
  Semaphore mutex_{1};
};

}  // namespace strew
