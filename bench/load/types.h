// Types and constants that all parts of the load generator share.
#pragma once

#include <chrono>
#include <cstdint>
#include <expected>
#include <string>

namespace strew::load {

template <typename T = void>
using Result = std::expected<T, std::string>;

using Clock = std::chrono::steady_clock;
using TimePoint = Clock::time_point;
using Duration = Clock::duration;

// Numbers the writes of one volume from 1. Version 0 is the zeros of a new volume.
using Version = uint32_t;

inline constexpr uint32_t kKiB = 1024;
inline constexpr uint32_t kBlockBytes = 4 * kKiB;

inline Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

struct Request {
  TimePoint scheduled_time;
  uint64_t first_block = 0;
  uint32_t block_count = 0;
  bool is_write = false;
  bool is_marked = false;  // Scheduled in an interval that the report lists separately.
};

}  // namespace strew::load
