// The least size of background pieces on a device whose latency does not depend on them. It does no I/O.
//
// Where even a journal append takes several target delays, as on a file system with a journal of its own, the window
// falls to its minimum. Small pieces then multiply the operations and shorten no client's wait. So pieces grow while
// they take no longer than the small client operations that had no piece ahead of them.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/units.h"

namespace strew {

// Thread-safe. Concurrent calls may lose a measurement.
class PieceFloor {
 public:
  explicit PieceFloor(Duration target_delay) : target_delay_(target_delay) {}

  size_t get_bytes() const { return size_bytes_; }

  // An operation behind a piece gives only an upper bound.
  void record_small_operation(Duration latency, bool is_behind_piece) {
    if (!is_behind_piece || latency < small_operation_latency_.load()) update_mean(small_operation_latency_, latency);
  }

  void record_piece(Duration latency) {
    const Duration limit = small_operation_latency_;
    const bool may_grow = update_mean(piece_latency_, latency) <= limit && limit > target_delay_;
    const size_t block_count = size_bytes_ / kBlockBytes;
    size_bytes_ = std::min((may_grow ? block_count + kStepBlocks : block_count * 3 / 4) * kBlockBytes, kMaxBytes);
  }

 private:
  static constexpr size_t kStepBlocks = 4;
  static constexpr size_t kMaxBytes = 132 * kKiB;  // What a Clay repair reads from a helper for one chunk.
  static constexpr int kAveragedCount = 8;

  static Duration update_mean(std::atomic<Duration>& mean, Duration latency) {
    const Duration previous = mean.load(std::memory_order_relaxed);
    const Duration updated = previous + (latency - previous) / kAveragedCount;
    mean.store(updated, std::memory_order_relaxed);
    return updated;
  }

  Duration target_delay_;
  std::atomic<Duration> small_operation_latency_{};
  std::atomic<Duration> piece_latency_{};
  std::atomic<size_t> size_bytes_ = 0;
};

}  // namespace strew
