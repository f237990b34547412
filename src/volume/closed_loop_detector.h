// Detects a client whose writes wait for its earlier ones, so that any delay lowers its throughput
// (journal/design/group-commit.md). It does no I/O and reads no clock.
//
// A cycle runs from one acknowledged batch with writes of the volume to the next. Independent writes arrive evenly over
// it, whatever their rate. Those of a closed loop arrive near its start.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace strew {

class ClosedLoopDetector {
 public:
  bool is_closed_loop(TimePoint now) const { return now < expiry_time_; }

  void record_write(TimePoint now) {
    ++write_count_;
    arrival_offset_seconds_ += to_seconds(now - cycle_start_time_);
  }

  void record_acknowledgement(uint64_t sequence, TimePoint now) {
    if (sequence <= sequence_) return;
    const bool were_early =
        arrival_offset_seconds_ < kMaxMeanPhase * write_count_ * to_seconds(now - cycle_start_time_);
    early_cycle_count_ = were_early ? early_cycle_count_ + 1 : 0;
    if (early_cycle_count_ >= kMinEarlyCycleCount) expiry_time_ = now + kHoldTime;
    sequence_ = sequence;
    cycle_start_time_ = now;
    write_count_ = 0;
    arrival_offset_seconds_ = 0;
  }

 private:
  // Independent writes are this early in at most about 30% of the cycles.
  static constexpr double kMaxMeanPhase = 0.4;
  static constexpr uint64_t kMinEarlyCycleCount = 8;
  // Without delays the cycles are shorter, so the same client may no longer be early.
  static constexpr Duration kHoldTime = 1s;

  uint64_t sequence_ = 0;
  TimePoint cycle_start_time_;
  uint32_t write_count_ = 0;
  double arrival_offset_seconds_ = 0;  // The sum over the writes of this cycle.
  uint64_t early_cycle_count_ = 0;     // Consecutive.
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace strew
