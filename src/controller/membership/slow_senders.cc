#include "controller/membership/slow_senders.h"

#include <algorithm>
#include <cmath>

#include "base/result.h"
#include "erasure/geometry.h"

namespace strew {
namespace {

constexpr double kReadFactorWithoutSurvivor = 8 / 2.75;
// Covers the error of the rates, and the reads in progress that a change of sources wastes.
constexpr double kMinSpeedup = 1.25;

// The time of a rebuild that avoids avoided_count machines, over that of one that avoids none.
double estimate_time_factor(size_t avoided_count, size_t machine_count) {
  const double survivor_fraction = std::min(1.0, double{kFragmentCount - 1} / static_cast<double>(machine_count));
  return std::lerp(kReadFactorWithoutSurvivor, 1.0, std::pow(1 - survivor_fraction, avoided_count));
}

}  // namespace

size_t count_senders_to_avoid(std::span<const double> rate_fractions, size_t avoided_count, size_t machine_count) {
  STREW_CHECK(std::ranges::is_sorted(rate_fractions));
  // The median machine's rate is what the current sources allow, so each estimate scales with it.
  const auto estimate_speed = [&](size_t count) {
    const double slowest_fraction = count < rate_fractions.size() ? std::min(rate_fractions[count], 1.0) : 1.0;
    return slowest_fraction / estimate_time_factor(avoided_count + count, machine_count);
  };
  size_t best_count = 0;
  for (size_t count = 1; count <= rate_fractions.size(); ++count) {
    if (estimate_speed(count) > kMinSpeedup * estimate_speed(best_count)) best_count = count;
  }
  return best_count;
}

}  // namespace strew
