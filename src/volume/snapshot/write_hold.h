// Delays the start of a volume's client writes, while the volumes of a group snapshot are brought to one instant.
//
// Invariants:
// - release(id) returns true only if no write that arrived after begin() returned id has started.
// - A write waits for at most one hold, and so for at most kMaxWriteHoldDuration.
#pragma once

#include "protocol/volume_constants.h"
#include "runtime/runtime.h"
#include "runtime/sync.h"

namespace strew {

class WriteHold {
 public:
  explicit WriteHold(Runtime& runtime) : runtime_(runtime) {}

  // Ends an earlier hold, and returns the new one's ID, which is not 0.
  uint64_t begin() {
    release(id_);
    end_time_ = runtime_.now() + kMaxWriteHoldDuration;
    return id_ = runtime_.generate_random() | 1;
  }
  // Returns whether the hold was still in effect.
  bool release(uint64_t id) {
    if (id != id_ || !is_active()) return false;
    id_ = 0;
    released_.notify_all();
    return true;
  }
  bool is_active() const { return id_ != 0; }
  Task<> wait_for_release() {
    const uint64_t id = id_;
    runtime_.count_event("snapshot.write_held");
    co_await released_.wait(end_time_);
    if (release(id)) runtime_.count_event("snapshot.hold_expired");
  }

 private:
  Runtime& runtime_;
  uint64_t id_ = 0;
  TimePoint end_time_;
  Condition released_;
};

}  // namespace strew
