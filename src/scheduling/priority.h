// The priorities that links and disks schedule by.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

namespace strew {

// The scheduling priority of a transfer, the most urgent first. The values are those of wire::TrafficClass, and are
// part of the wire format.
enum class Priority : uint8_t { kClient, kFlush, kRepair3Lost, kRepair2Lost, kRepair1Lost, kGc, kRebalance, kScrub };

inline constexpr size_t kPriorityCount = std::to_underlying(Priority::kScrub) + 1;

// Maps a wire::TrafficClass. An unknown class gets the lowest priority.
constexpr Priority to_priority(int traffic_class) {
  return traffic_class >= 0 && std::cmp_less(traffic_class, kPriorityCount) ? static_cast<Priority>(traffic_class)
                                                                            : Priority::kScrub;
}

}  // namespace strew
