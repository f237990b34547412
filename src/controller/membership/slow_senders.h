// Decides which saturated machines a rebuild should read around (journal/design/slow-senders.md). It does no I/O.
//
// A Clay repair needs all 11 survivors, so the slowest machine sets a rebuild's end. Each survivor that it lacks adds
// 1.75 to its 2.75 bytes per byte, but in a large cluster only a few percent of the ranges contain a given machine.
#pragma once

#include <cstddef>
#include <span>

#include "base/units.h"

namespace strew {

// The rate of one machine's outgoing link relative to the median machine's, since that link has been saturated.
class SaturatedRate {
 public:
  // sent_bytes is the machine's traffic in interval, and usual_bytes_per_second the median machine's.
  void record_interval(Duration interval, double sent_bytes, double usual_bytes_per_second);
  double get_bytes_per_second() const { return sent_bytes_ / seconds_; }
  // An upper bound of the relative rate, with a margin that shrinks as the saturation lasts. Infinite at first.
  double estimate_max_fraction() const;

 private:
  Duration duration_{};
  // Sums with exponential decay.
  double seconds_ = 0;
  double sent_bytes_ = 0;
  double usual_bytes_ = 0;
};

// rate_fractions are the rates of the machines whose links are saturated, as fractions of the median machine's, in
// ascending order. Returns how many of the first to avoid, in addition to the avoided_count that already are.
size_t count_senders_to_avoid(std::span<const double> rate_fractions, size_t avoided_count, size_t machine_count);

}  // namespace strew
