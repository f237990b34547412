#include "scheduling/window_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace strew {
namespace {

// A sample spans several windows, so that a burst of completions cannot inflate its rate by much.
constexpr size_t kWindowsPerSample = 4;
// Stalls of this process and of peers only lower a sample's rate, so high samples get more weight.
constexpr double kFastGain = 0.5;
constexpr double kShrinkGain = 0.0625;
constexpr double kGrowthWithoutQueue = 1.5;
// The window halves for each such time without a complete sample.
constexpr Duration kWindowHalfLife = 5s;
// Beyond this many target delays, a larger window would only take the processor from clients.
constexpr int kMaxThreadDelayFactor = 7;
// A probe idles the resource for about two latencies, which this keeps to 1% of the time on a slow one.
constexpr int kMinLatenciesPerProbe = 200;
// Probes are not repeated from this timeout on, because more urgent pieces wait for them too.
constexpr Duration kMaxRepeatedProbeTimeout = 500ms;

}  // namespace

WindowEstimator::WindowEstimator(const WindowSettings& settings)
    : settings_(settings), window_bytes_(get_min_estimate_bytes()) {
  for (LatencyHistory& history : min_latencies_) history.fill(Duration::max());
}

double WindowEstimator::get_min_estimate_bytes() const {
  return static_cast<double>(settings_.min_piece_bytes * settings_.pieces_per_window);
}

// Only the part of the window that queues is divided. The part that covers the base latency adds more pieces.
size_t WindowEstimator::get_piece_bytes() const {
  const size_t size = static_cast<size_t>(window_bytes_ * queued_fraction_) / settings_.pieces_per_window;
  return std::max(piece_floor_bytes_,
                  std::clamp(size / kBlockBytes * kBlockBytes, settings_.min_piece_bytes, settings_.max_piece_bytes));
}

bool WindowEstimator::is_probe_due(TimePoint now) const {
  return now >= last_probe_time_ + std::max(settings_.probe_interval, kMinLatenciesPerProbe * mean_latency_);
}

void WindowEstimator::resume_sample(TimePoint now) {
  const Duration idle_time = now - std::exchange(sample_.end_time, now);
  sample_.start_time += idle_time;
  if (const int64_t period_count = (now - confirmation_time_) / kWindowHalfLife; period_count > 0) {
    confirmation_time_ = now;
    set_window_bytes(window_bytes_ * std::exp2(-period_count));
  }
  if (idle_time < settings_.probe_interval || jitter_.get_latency() == 0s) return;
  jitter_ = JitterAllowance(settings_.target_delay);
  floor_bytes_ = 0;
}

void WindowEstimator::begin_slow_start_if_idle(TimePoint now) {
  if (!settings_.slow_start_idle_time || now - last_full_time_ < *settings_.slow_start_idle_time) return;
  slow_start_limit_bytes_ = std::max(slow_start_limit_bytes_, std::exchange(window_bytes_, get_min_estimate_bytes()));
  start_sample(now);
}

void WindowEstimator::start_probe(TimePoint now) {
  last_probe_time_ = now;
  start_sample(now);
}

void WindowEstimator::record_overdue_probe() {
  if (get_piece_timeout() >= kMaxRepeatedProbeTimeout) return;
  window_bytes_ = get_min_estimate_bytes();
  floor_bytes_ = 0;
  mean_latency_ = get_piece_timeout() / 2;
  last_probe_time_ = TimePoint::min();
}

void WindowEstimator::record_piece(TimePoint now, Operation operation, size_t size, Duration latency,
                                   Duration thread_delay, bool is_probe) {
  LatencyHistory& history = min_latencies_[std::to_underlying(operation)];
  // A probe that queued behind client work says nothing about the base latency.
  if (is_probe && sample_.client_bytes <= size) {
    std::shift_right(history.begin(), history.end(), 1);
    history.front() = latency;
  }
  const bool has_base_latency = history.front() != Duration::max();
  if (has_base_latency) history.front() = std::min(history.front(), latency);
  mean_latency_ += (std::min(latency, 2 * get_piece_timeout()) - mean_latency_) / 8;

  sample_.end_time = now;
  sample_.background_bytes += size;
  ++sample_.piece_count;
  sample_.total_latency += latency;
  sample_.total_thread_delay += thread_delay;
  sample_.min_latency = std::min(sample_.min_latency, latency);
  if (has_base_latency) sample_.total_base_latency += std::ranges::min(history);
  if (window_bytes_ < slow_start_limit_bytes_ && last_full_time_ >= now - latency && has_base_latency &&
      latency - std::ranges::min(history) <= settings_.target_delay + thread_delay) {
    window_bytes_ = std::min(window_bytes_ + static_cast<double>(size), slow_start_limit_bytes_);
  }
  if (is_sample_complete()) finish_sample(now);
}

Duration WindowEstimator::get_thread_delay() const {
  return std::min(sample_.total_thread_delay / sample_.piece_count, kMaxThreadDelayFactor * settings_.target_delay);
}

// A window that is far too large would take that much longer to show it.
bool WindowEstimator::is_sample_complete() const {
  const bool has_long_queue = sample_.get_queue_delay() > 4 * (settings_.target_delay + get_thread_delay());
  const bool may_shrink = window_bytes_ > 2 * std::max(get_min_estimate_bytes(), static_cast<double>(floor_bytes_));
  return sample_.background_bytes >= (has_long_queue && may_shrink ? 1 : kWindowsPerSample) * get_window_bytes();
}

size_t WindowEstimator::compute_floor_bytes(double rate, Duration base_latency) const {
  const auto get_served_bytes = [rate](Duration time) { return static_cast<size_t>(rate * to_seconds(time)); };
  const size_t floor_bytes =
      is_slow(rate) ? std::min(settings_.min_window_bytes, get_served_bytes(settings_.max_delay)) : 0;
  const Duration latency = std::min(jitter_.get_latency(), base_latency + settings_.max_jitter);
  if (latency == 0s) return floor_bytes;
  return std::clamp(get_served_bytes(latency), floor_bytes, settings_.max_window_bytes);
}

RatePacer::Bottleneck WindowEstimator::find_bottleneck(double rate) const {
  if (is_slow(rate) || jitter_.get_latency() > 0s || get_thread_delay() > 2 * settings_.target_delay) {
    return RatePacer::Bottleneck::kOther;
  }
  // Both links of a piece share the window's queue, so each may hold only a part of it.
  const bool has_queue = sample_.get_queue_delay() > std::max(settings_.target_delay / 2, get_thread_delay());
  return has_queue && sample_.was_window_full ? RatePacer::Bottleneck::kLink : RatePacer::Bottleneck::kUnknown;
}

void WindowEstimator::finish_sample(TimePoint now) {
  const double seconds = to_seconds(std::max(now - sample_.start_time, Duration(1)));
  const double rate = static_cast<double>(sample_.background_bytes + sample_.client_bytes) / seconds;
  const Duration base_latency = sample_.get_base_latency();
  const Duration queue_delay = sample_.get_queue_delay();
  const Duration thread_delay = get_thread_delay();
  const double target_seconds = to_seconds(base_latency + settings_.target_delay);
  double target_bytes = rate * target_seconds;
  // Even the fastest piece takes its threads some time.
  const Duration max_unqueued_delay = (settings_.target_delay + std::min(thread_delay, settings_.target_delay)) / 2;
  const bool has_standing_queue = sample_.min_latency - base_latency >= max_unqueued_delay;
  if (!has_standing_queue) {
    const double max_bytes = std::max(static_cast<double>(settings_.max_thread_delay_bytes),
                                      rate * to_seconds(settings_.min_covered_thread_delay));
    target_bytes += std::min(rate * to_seconds(thread_delay), max_bytes);
  }
  // Whole pieces leave part of the window unused, so without a queue the rate understates the capacity. A paced
  // link has no queue with any window.
  if (queue_delay < settings_.target_delay / 2 && !pacer_.has_delayed_piece()) {
    target_bytes = std::max(target_bytes, kGrowthWithoutQueue * window_bytes_);
  }
  // One piece in flight keeps the resource busy only if its base latency is below the target delay.
  if (base_latency > settings_.target_delay) target_bytes += static_cast<double>(piece_floor_bytes_);
  const bool is_oversized = target_bytes < window_bytes_ / 2;
  if (sample_.was_window_full) {
    const bool has_min_window =
        window_bytes_ < std::max(1.25 * get_min_estimate_bytes(), static_cast<double>(floor_bytes_));
    jitter_.record_sample({.bytes_per_second = rate,
                           .mean_latency = base_latency + queue_delay,
                           .may_activate = has_min_window && queue_delay < settings_.max_jitter});
    floor_bytes_ = compute_floor_bytes(rate, base_latency);
    slow_start_limit_bytes_ = 0;
    queued_fraction_ = to_seconds(settings_.target_delay) / target_seconds;
  }
  if (sample_.was_window_full || is_oversized) {
    const double gain = target_bytes > window_bytes_ || is_oversized ? kFastGain : kShrinkGain;
    set_window_bytes(std::lerp(window_bytes_, std::min(target_bytes, 2 * window_bytes_), gain));
  }
  pacer_.record_sample({now, rate, find_bottleneck(rate), has_standing_queue});
  confirmation_time_ = now;
  start_sample(now);
}

void WindowEstimator::set_window_bytes(double size_bytes) {
  window_bytes_ = std::clamp(size_bytes, get_min_estimate_bytes(), static_cast<double>(settings_.max_window_bytes));
}

}  // namespace strew
