// Measures how many bytes keep a FIFO resource busy with a short queue. It does no I/O and reads no clock.
//
// window = served rate x (base latency + target delay)
//
// The rate includes client bytes, and is sampled only while background work is waiting for the window. The base latency
// is the minimum over the last few probes. A probe is one small piece sent after the others have drained; without it
// the minimum would include the queue that the window itself keeps, and both would grow without bound.
//
// A piece also waits for busy threads at both ends, which is no queue in the resource. So while the fastest pieces meet
// no queue, the window also covers that wait.
//
// A window that recent work has not confirmed shrinks, because the next burst may meet a slower resource. With
// slow_start_idle_time it restarts from its minimum, and doubles per round trip while its pieces meet no long queue.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/units.h"
#include "scheduling/jitter_allowance.h"
#include "scheduling/rate_pacer.h"

namespace strew {

// Each has its own base latency.
enum class Operation : uint8_t { kRead, kWrite };

struct WindowSettings {
  Duration target_delay = 1500us;
  size_t pieces_per_window = 2;
  // Bounds the processor time per byte on slow resources. A multiple of kBlockBytes.
  size_t min_piece_bytes = 16 * kKiB;
  size_t max_piece_bytes = kMiB;
  // Keeps enough pieces in flight on a resource so slow that its smallest window takes twice target_delay. It applies
  // only as far as the resource serves it within max_delay, because handshakes and heartbeats wait in the same queue.
  size_t min_window_bytes = 0;
  Duration max_delay = 200ms;
  Duration max_jitter{};  // The limit of the JitterAllowance.
  // Bounds the part of the window that covers busy threads, all of which can queue in the resource at once.
  size_t max_thread_delay_bytes = SIZE_MAX;
  // A thread delay of up to this long is covered even beyond max_thread_delay_bytes, which a fast resource needs.
  Duration min_covered_thread_delay{};
  size_t max_window_bytes = 64 * kMiB;
  Duration probe_interval = 2s;
  // A window that has limited no work for this long has a slow start.
  std::optional<Duration> slow_start_idle_time;
  double paced_utilization = 0;  // Of the RatePacer.
};

class WindowEstimator {
 public:
  explicit WindowEstimator(const WindowSettings& settings);

  size_t get_window_bytes() const {
    return std::max({static_cast<size_t>(window_bytes_), floor_bytes_, piece_floor_bytes_});
  }
  // Raises the piece size to at least size, a multiple of kBlockBytes, and the window to one such piece.
  void set_piece_floor(size_t size) { piece_floor_bytes_ = size; }
  size_t get_piece_bytes() const;
  size_t get_probe_bytes() const { return settings_.min_piece_bytes; }
  // A piece that takes longer is probably stalled at its peer.
  Duration get_piece_timeout() const { return 4 * mean_latency_ + 10 * settings_.target_delay; }
  bool is_probe_due(TimePoint now) const;
  // It gets every sample.
  RatePacer& get_pacer() { return pacer_; }
  const RatePacer& get_pacer() const { return pacer_; }

  // Called when scheduled work starts on a resource that had none. A sample covers only busy time, so it can span
  // bursts that are each too short for one.
  void resume_sample(TimePoint now);
  // Requires that no piece is in flight.
  void begin_slow_start_if_idle(TimePoint now);
  void record_full_window(TimePoint now) {
    sample_.was_window_full = true;
    last_full_time_ = now;
  }
  void record_client_bytes(size_t size) {
    sample_.client_bytes += size;
    pacer_.record_client_bytes(size);
  }
  void start_probe(TimePoint now);
  // The resource may be far slower than the window and the piece timeout assume. Restarts the window from its minimum,
  // doubles the timeout, and makes another probe due. Does nothing once the timeout is long.
  void record_overdue_probe();
  void record_piece(TimePoint now, Operation operation, size_t size, Duration latency, Duration thread_delay,
                    bool is_probe);

 private:
  struct Sample {
    TimePoint start_time;
    TimePoint end_time;
    size_t client_bytes = 0;
    size_t background_bytes = 0;
    int64_t piece_count = 0;
    Duration total_latency{};
    Duration total_base_latency{};
    Duration total_thread_delay{};
    Duration min_latency = Duration::max();
    bool was_window_full = false;

    Duration get_base_latency() const { return total_base_latency / piece_count; }
    Duration get_queue_delay() const { return (total_latency - total_base_latency) / piece_count; }
  };
  // The minimum latency since each of the last probes, the latest first. Duration::max() until a probe counts.
  using LatencyHistory = std::array<Duration, 4>;

  double get_min_estimate_bytes() const;
  Duration get_thread_delay() const;
  bool is_slow(double rate) const { return get_min_estimate_bytes() > rate * to_seconds(2 * settings_.target_delay); }
  RatePacer::Bottleneck find_bottleneck(double rate) const;
  size_t compute_floor_bytes(double rate, Duration base_latency) const;
  void start_sample(TimePoint now) { sample_ = {.start_time = now, .end_time = now}; }
  bool is_sample_complete() const;
  void finish_sample(TimePoint now);
  void set_window_bytes(double size_bytes);

  WindowSettings settings_;
  JitterAllowance jitter_{settings_.target_delay};
  RatePacer pacer_{settings_.paced_utilization};
  double window_bytes_;
  double slow_start_limit_bytes_ = 0;  // The window before the slow start, or 0 after it.
  TimePoint last_full_time_{};
  size_t floor_bytes_ = 0;
  size_t piece_floor_bytes_ = 0;
  double queued_fraction_ = 1;
  Sample sample_;
  std::array<LatencyHistory, 2> min_latencies_{};
  Duration mean_latency_{};
  TimePoint last_probe_time_ = TimePoint::min();
  TimePoint confirmation_time_{};  // The end of the last sample or decay.
};

}  // namespace strew
