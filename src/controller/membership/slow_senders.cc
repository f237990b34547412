#include "controller/membership/slow_senders.h"

#include <algorithm>
#include <cmath>

#include "base/result.h"
#include "erasure/geometry.h"

namespace strew {
namespace {

constexpr double kExtraReadFractionPerAvoidedSurvivor = 1.75 / 2.75;
// Covers the reads in progress that a change of sources wastes, and the work that a replaced target loses.
constexpr double kMinSpeedup = 1.25;
// Of avoiding all slow machines over waiting for the fastest of them.
constexpr double kMinTotalSpeedup = 1.15;
// Three heartbeat intervals after the first that reports a queue.
constexpr Duration kMinSaturatedTime = 1400ms;
constexpr double kRateDecaySeconds = 4;
// The margin of an estimate is the effect of a stall of this length.
constexpr double kToleratedStallSeconds = 0.25;

// The time of a rebuild that avoids avoided_count machines, over that of one that avoids none. The other machines send
// all the bytes.
double estimate_time_factor(size_t avoided_count, size_t machine_count) {
  if (avoided_count >= machine_count) return HUGE_VAL;
  const double avoided_fraction = static_cast<double>(avoided_count) / static_cast<double>(machine_count);
  return (1 + kExtraReadFractionPerAvoidedSurvivor * (kFragmentCount - 1) * avoided_fraction) / (1 - avoided_fraction);
}

}  // namespace

void SaturatedRate::record_interval(Duration interval, double sent_bytes, double usual_bytes_per_second) {
  const double seconds = to_seconds(interval);
  const double decay = std::exp(-seconds / kRateDecaySeconds);
  duration_ += interval;
  seconds_ = decay * seconds_ + seconds;
  sent_bytes_ = decay * sent_bytes_ + sent_bytes;
  usual_bytes_ = decay * usual_bytes_ + usual_bytes_per_second * seconds;
}

double SaturatedRate::estimate_max_fraction() const {
  if (duration_ < kMinSaturatedTime || usual_bytes_ == 0) return HUGE_VAL;
  return sent_bytes_ / usual_bytes_ + kToleratedStallSeconds / seconds_;
}

size_t count_senders_to_avoid(std::span<const double> rate_fractions, size_t avoided_count, size_t machine_count) {
  STREW_CHECK(std::ranges::is_sorted(rate_fractions));
  // The median machine's rate is what the current sources allow, so each estimate scales with it.
  const auto estimate_speed = [&](size_t count) {
    const double slowest_fraction = count < rate_fractions.size() ? std::min(rate_fractions[count], 1.0) : 1.0;
    return slowest_fraction / estimate_time_factor(avoided_count + count, machine_count);
  };
  size_t best_count = 0;
  for (size_t count = 1; count <= rate_fractions.size(); ++count) {
    // Each machine must justify the cost of all avoided ones. Its marginal cost is near zero in a large cluster, so a
    // cause that slows many machines in turn would otherwise have them all avoided.
    const double total_factor = estimate_time_factor(avoided_count + count, machine_count);
    if (kMinTotalSpeedup * total_factor * rate_fractions[count - 1] >= 1) break;
    if (estimate_speed(count) > kMinSpeedup * estimate_speed(best_count)) best_count = count;
  }
  return best_count;
}

}  // namespace strew
