#include "scheduling/rate_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace strew {
namespace {

// The pieces after a late one may start this much earlier, so that a late thread costs no throughput.
constexpr Duration kMaxCatchUpTime = 500us;
// Client bytes take at most a third of the paced rate. Beyond that, the window and the weights divide the link.
constexpr double kMaxClientBytesPerPacedByte = 0.5;
constexpr Duration kMaxUnchargedClientTime = 2ms;
// The pause after a measurement, which empties most of its queue.
constexpr Duration kQueueDrainTime = 1500us;

constexpr uint32_t kFirstMeasurementSampleCount = 3;
constexpr uint32_t kRemeasurementSampleCount = 6;
constexpr uint32_t kProbeSampleCount = 3;
// Rates that differ by less than this fraction count as the same capacity.
constexpr double kRateTolerance = 0.1;
// The error of a probe's rate, as a fraction.
constexpr double kProbeTolerance = 0.03;
// A stalled thread moves bytes from one sample to the next, so the peak is that of a mean of about this many.
constexpr double kSmoothedSampleCount = 3;
constexpr double kPeakDecayPerSample = 0.998;

constexpr Duration kMinCapacityProbeInterval = 250ms;
constexpr Duration kMaxCapacityProbeInterval = 4s;
constexpr int kProbeIntervalFactor = 4;

}  // namespace

TimePoint RatePacer::reserve_start_time(TimePoint now, size_t size_bytes) {
  if (capacity_ == 0 || remaining_probe_samples_ > 0) return now;
  const auto piece_bytes = static_cast<double>(size_bytes);
  const double client_bytes = std::min(uncharged_client_bytes_, kMaxClientBytesPerPacedByte * piece_bytes);
  uncharged_client_bytes_ -= client_bytes;
  const TimePoint start_time = std::max(next_start_time_, now - kMaxCatchUpTime);
  const double seconds = (piece_bytes + client_bytes) / (utilization_ * capacity_);
  next_start_time_ = start_time + std::chrono::duration_cast<Duration>(seconds * 1s);
  has_delayed_piece_ |= start_time > now;
  return std::max(start_time, now);
}

void RatePacer::record_client_bytes(size_t size_bytes) {
  uncharged_client_bytes_ = std::min(uncharged_client_bytes_ + static_cast<double>(size_bytes),
                                     capacity_ * to_seconds(kMaxUnchargedClientTime));
}

void RatePacer::record_sample(const Sample& sample) {
  if (utilization_ == 0) return;
  const bool was_paced = std::exchange(has_delayed_piece_, false);
  smoothed_bytes_per_second_ += (sample.bytes_per_second - smoothed_bytes_per_second_) / kSmoothedSampleCount;
  peak_bytes_per_second_ = std::max(kPeakDecayPerSample * peak_bytes_per_second_, smoothed_bytes_per_second_);
  if (remaining_probe_samples_ > 0) return record_probe_sample(sample);

  // A delayed piece shows that the window was not the limit. The queue is then a peer's.
  const Bottleneck bottleneck =
      was_paced && sample.bottleneck == Bottleneck::kLink ? Bottleneck::kUnknown : sample.bottleneck;
  // A saturated link has a steady rate, unlike busy processors or peers.
  const bool is_steady =
      std::abs(sample.bytes_per_second - run_.mean_bytes_per_second) <= kRateTolerance * sample.bytes_per_second;
  if (bottleneck != run_.bottleneck || (bottleneck == Bottleneck::kLink && !is_steady)) {
    run_ = {.bottleneck = bottleneck};
  }
  run_.add_sample(sample);
  const uint32_t required_count = capacity_ == 0 ? kFirstMeasurementSampleCount : kRemeasurementSampleCount;
  if (bottleneck != Bottleneck::kUnknown && run_.sample_count >= required_count) {
    finish_measurement(sample);
  } else if (was_paced && sample.end_time >= next_probe_time_) {
    remaining_probe_samples_ = kProbeSampleCount;
    run_ = {};
  }
}

void RatePacer::finish_measurement(const Sample& sample) {
  if (run_.bottleneck != Bottleneck::kLink) return start_pacing(sample.end_time, 0, kMinCapacityProbeInterval);
  // The peak may be that of a link that was faster.
  const double min_capacity = sample.has_standing_queue ? 0 : peak_bytes_per_second_;
  start_pacing(sample.end_time, std::max(run_.mean_bytes_per_second, min_capacity), kMinCapacityProbeInterval);
}

// The rate of the first sample is too high: it empties the token bucket of a shaper. A probe may lack work, so it
// confirms the capacity only if it ends with a queue, and lowers it by no more than its own error.
void RatePacer::record_probe_sample(const Sample& sample) {
  const bool has_queue = sample.bottleneck == Bottleneck::kLink;
  if (remaining_probe_samples_-- < kProbeSampleCount) {
    run_.add_sample(sample);
  } else if (probe_interval_ == kMaxCapacityProbeInterval && has_queue &&
             sample.bytes_per_second < (1 + kRateTolerance) * capacity_) {
    return start_pacing(sample.end_time, capacity_, probe_interval_);
  }
  if (remaining_probe_samples_ > 0) return;
  const double rate = run_.mean_bytes_per_second;
  if (rate > (1 + kProbeTolerance) * capacity_) {
    const bool is_link_faster = rate > (1 + kRateTolerance) * capacity_;
    return start_pacing(sample.end_time, is_link_faster ? 0 : rate, kMinCapacityProbeInterval);
  }
  const bool may_lower = sample.has_standing_queue && rate > (1 - kProbeTolerance) * capacity_;
  start_pacing(sample.end_time, may_lower ? rate : std::max(rate, capacity_),
               std::min((has_queue ? kProbeIntervalFactor : 1) * probe_interval_, kMaxCapacityProbeInterval));
}

// A capacity of 0 stops pacing until the next measurement.
void RatePacer::start_pacing(TimePoint now, double capacity, Duration probe_interval) {
  capacity_ = capacity;
  probe_interval_ = probe_interval;
  next_probe_time_ = now + probe_interval;
  next_start_time_ = now + kQueueDrainTime;
  remaining_probe_samples_ = 0;
  run_ = {};
}

}  // namespace strew
