// Decides when a fragment read is late enough to be reconstructed from the others, which costs 8 reads. It does no I/O.
//
// Both delays are multiples of the 75th percentile of recent latency over all disks. One slow machine does not move
// that percentile; overload does, and so it postpones reconstruction instead of multiplying itself.
// - After the hedge delay, reconstruction starts if the budget allows it.
// - After the stall delay, it starts in any case.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace strew {

// Covers reads of similar size and priority.
class HedgePolicy {
 public:
  Duration get_hedge_delay(Duration minimum) const { return std::max(minimum, to_duration(kHedgeFactor)); }
  Duration get_stall_delay(Duration minimum) const { return std::max(minimum, to_duration(kStallFactor)); }

  // For a read that was abandoned, latency is its age.
  void record_latency(Duration latency) {
    // Steps up and down in the ratio 3 to 1 balance at the 75th percentile. The first steps are the largest.
    const double step = std::clamp(4.0 / static_cast<double>(++sample_count_), kMinStep, 1.0);
    percentile_seconds_ *= to_seconds(latency) > percentile_seconds_ ? 1 + 0.75 * step : 1 - 0.25 * step;
    percentile_seconds_ = std::max(percentile_seconds_, kMinPercentileSeconds);
  }

  // Adds to the budget. Each read of a caller counts once.
  void record_requests(size_t count) {
    budget_reads_ = std::min(budget_reads_ + static_cast<double>(count) * kBudgetPerRequest, kMaxBudgetReads);
  }

  bool try_spend_budget(size_t read_count) {
    if (budget_reads_ < static_cast<double>(read_count)) return false;
    budget_reads_ -= static_cast<double>(read_count);
    return true;
  }

 private:
  static constexpr double kHedgeFactor = 3;
  static constexpr double kStallFactor = 8;
  static constexpr double kMinStep = 0.08;
  static constexpr double kMinPercentileSeconds = 200e-6;
  static constexpr double kBudgetPerRequest = 0.1;
  static constexpr double kMaxBudgetReads = 256;

  Duration to_duration(double factor) const {
    return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(percentile_seconds_ * factor));
  }

  double percentile_seconds_ = 2e-3;
  uint64_t sample_count_ = 0;
  double budget_reads_ = kMaxBudgetReads;
};

}  // namespace strew
