// Units of size and time.
#pragma once

#include <chrono>
#include <cstdint>

namespace strew {

using namespace std::chrono_literals;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kTiB = 1024 * kGiB;

// The alignment of device I/O, the checksum unit and the atomic unit of a volume.
inline constexpr uint64_t kBlockBytes = 4096;

using Duration = std::chrono::nanoseconds;
// A reading of one process's CLOCK_BOOTTIME. Readings of different processes are not comparable.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
inline constexpr TimePoint kNoDeadline = TimePoint::max();

constexpr uint64_t divide_rounding_up(uint64_t value, uint64_t divisor) { return (value + divisor - 1) / divisor; }
constexpr uint64_t round_up(uint64_t value, uint64_t multiple) {
  return divide_rounding_up(value, multiple) * multiple;
}
constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace strew
