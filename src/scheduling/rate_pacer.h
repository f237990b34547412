// Spaces background pieces just below the measured capacity of a link, so that they wait in the process, where no
// client request is behind them (journal/design/link-pacing.md). It does no I/O and reads no clock.
//
// - The capacity is the rate of consecutive samples in which the link had a queue and a steady rate. Until then
//   nothing is paced. Threads that wait for a core look like such a queue, so unless every piece was delayed, the
//   capacity is at least the highest recent rate.
// - A paced link does not show that it could be faster, so a probe suspends pacing for a few samples. Probes become
//   rare and short while they confirm the capacity.
// - A link that has become slower has a standing queue again, which the window bounds until it is measured.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace strew {

class RatePacer {
 public:
  enum class Bottleneck : uint8_t {
    kUnknown,
    kLink,   // The window was full, and its pieces met a queue that busy threads do not explain.
    kOther,  // The processors, jitter, or a link that is too slow for pacing.
  };
  struct Sample {
    TimePoint end_time;
    double bytes_per_second = 0;  // Including client bytes.
    Bottleneck bottleneck = Bottleneck::kUnknown;
    bool has_standing_queue = false;  // Even the fastest piece was delayed.
  };

  // utilization is the fraction of the capacity that client and background bytes use together. 0 disables pacing.
  explicit RatePacer(double utilization) : utilization_(utilization) {}

  // Returns the time, at least now, at which a background piece of size_bytes may start.
  TimePoint reserve_start_time(TimePoint now, size_t size_bytes);
  void record_client_bytes(size_t size_bytes);
  void record_sample(const Sample& sample);

  // 0 while nothing is paced.
  double get_bytes_per_second() const { return utilization_ * capacity_; }
  // Whether a piece has been delayed since the last sample.
  bool has_delayed_piece() const { return has_delayed_piece_; }

 private:
  // Consecutive samples.
  struct Run {
    void add_sample(const Sample& sample) {
      mean_bytes_per_second += (sample.bytes_per_second - mean_bytes_per_second) / ++sample_count;
    }

    Bottleneck bottleneck = Bottleneck::kUnknown;
    uint32_t sample_count = 0;
    double mean_bytes_per_second = 0;
  };

  void finish_measurement(const Sample& sample);
  void record_probe_sample(const Sample& sample);
  void start_pacing(TimePoint now, double capacity, Duration probe_interval);

  double utilization_;
  double capacity_ = 0;  // In bytes per second, or 0 while nothing is paced.
  double smoothed_bytes_per_second_ = 0;
  double peak_bytes_per_second_ = 0;  // The decaying maximum of smoothed_bytes_per_second_.
  Duration probe_interval_{};
  TimePoint next_probe_time_;
  uint32_t remaining_probe_samples_ = 0;
  TimePoint next_start_time_ = TimePoint::min();
  double uncharged_client_bytes_ = 0;
  bool has_delayed_piece_ = false;
  Run run_;
};

}  // namespace strew
