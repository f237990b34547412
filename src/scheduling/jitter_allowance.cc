#include "scheduling/jitter_allowance.h"

#include <algorithm>

namespace strew {
namespace {

constexpr uint32_t kActivationSampleCount = 8;
// A stream delivers in order, so under load every piece meets about the largest jitter, which is twice the mean.
constexpr int kLatencyFactor = 2;
constexpr double kMinRateGain = 1.25;
constexpr int kDecayDivisor = 32;
// Below the variation of the rate between the samples of a saturated link.
constexpr double kCollapsedRateFraction = 0.6;

}  // namespace

void JitterAllowance::record_sample(const Sample& sample) {
  if (latency_ == 0s) {
    record_inactive_sample(sample);
  } else if (std::min(sample.mean_latency, latency_) <= min_latency_ ||
             sample.bytes_per_second < kMinRateGain * initial_bytes_per_second_) {
    latency_ = 0s;
  } else if (sample.bytes_per_second < kCollapsedRateFraction * peak_bytes_per_second_) {
    restore_latency(sample.bytes_per_second);
  } else if (sample.bytes_per_second > peak_bytes_per_second_) {
    peak_bytes_per_second_ = sample.bytes_per_second;
  } else {
    latency_ -= latency_ / kDecayDivisor;
  }
}

void JitterAllowance::restore_latency(double bytes_per_second) {
  latency_ = kLatencyFactor * initial_latency_;
  peak_bytes_per_second_ = bytes_per_second;
}

void JitterAllowance::record_inactive_sample(const Sample& sample) {
  sample_count_ = sample.may_activate && sample.mean_latency > min_latency_ ? sample_count_ + 1 : 0;
  if (sample_count_ == 0) return;
  initial_bytes_per_second_ += (sample.bytes_per_second - initial_bytes_per_second_) / sample_count_;
  initial_latency_ += (sample.mean_latency - initial_latency_) / sample_count_;
  if (sample_count_ < kActivationSampleCount) return;
  restore_latency(sample.bytes_per_second);
  sample_count_ = 0;
}

}  // namespace strew
