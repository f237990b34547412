// A FIFO queue with a fixed service rate: the model of one disk or of one direction of a link.
//
// Invariants:
// - Bytes are served in the order of enqueue(), whoever enqueued them, and also if their request was cancelled.
// - An idle queue accumulates at most kMaxBurst of service.
// - A request is a position in the stream of all bytes, not a finish time, so a new rate applies to queued requests
//   too.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "runtime/task.h"

namespace strew {

// Thread-safe.
class Throttle {
 public:
  static constexpr Duration kMaxBurst = 1ms;
  // A waiting request notices a change in the control file within this time.
  static constexpr Duration kControlPollInterval = 50ms;

  // bandwidth is in bytes per second, and may change at any time. 0 is unlimited. own_bandwidth replaces it unless it
  // is 0.
  explicit Throttle(const std::atomic<uint64_t>& bandwidth, const std::atomic<uint64_t>* own_bandwidth = nullptr)
      : bandwidth_(bandwidth), own_bandwidth_(own_bandwidth) {}

  uint64_t get_bandwidth() const {
    const uint64_t own = own_bandwidth_ == nullptr ? 0 : own_bandwidth_->load(std::memory_order_relaxed);
    return own != 0 ? own : bandwidth_.load(std::memory_order_relaxed);
  }
  bool is_unlimited() const { return get_bandwidth() == 0; }

  // Returns the position of the end of the request.
  uint64_t enqueue(TimePoint now, uint64_t size_bytes);
  // Returns the time until position is served at the current rate, which is zero if it has been served.
  Duration get_delay(TimePoint now, uint64_t position);
  Task<> wait_until_served(uint64_t position);

 private:
  // Returns the current bandwidth.
  double advance(TimePoint now);

  const std::atomic<uint64_t>& bandwidth_;
  const std::atomic<uint64_t>* own_bandwidth_;
  std::mutex mutex_;
  uint64_t end_position_ = 0;
  double backlog_bytes_ = 0;  // Negative for saved service.
  TimePoint update_time_;
};

}  // namespace strew
