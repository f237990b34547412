// The indexes of a role's threads: 0 for the main thread, then one interval for each other kind (runtime/thread.h).
#pragma once

#include <cstddef>
#include <cstdint>

namespace strew {

enum class ThreadKind : uint8_t { kMain, kBulk, kLatency };

inline constexpr size_t kMaxBulkThreadCount = 16;
inline constexpr size_t kMaxLatencyThreadCount = 8;
inline constexpr size_t kFirstLatencyThreadIndex = 1 + kMaxBulkThreadCount;
inline constexpr size_t kMaxThreadCount = kFirstLatencyThreadIndex + kMaxLatencyThreadCount;
static_assert(kMaxThreadCount <= 32, "sets of threads are 32-bit masks");

constexpr ThreadKind get_thread_kind(size_t thread_index) {
  if (thread_index == 0) return ThreadKind::kMain;
  return thread_index < kFirstLatencyThreadIndex ? ThreadKind::kBulk : ThreadKind::kLatency;
}

}  // namespace strew
