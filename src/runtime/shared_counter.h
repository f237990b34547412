// A counter that only grows, and that coroutines on all threads of a runtime can await.
#pragma once

#include <array>
#include <atomic>

#include "runtime/runtime.h"
#include "runtime/sync.h"
#include "runtime/thread_safety.h"

namespace strew {

// Thread-safe. If several threads use it, it must outlive the WorkerThreads.
class SharedCounter {
 public:
  explicit SharedCounter(Runtime& runtime) : runtime_(runtime) {}

  // Does nothing if the counter is already at value. Posts one function to each other thread that has a waiter for at
  // most value, and wakes no other thread.
  void raise_to(uint64_t value);
  // What preceded the call of raise_to that reached value is visible afterwards.
  Task<> wait_until_reached(uint64_t value);
  bool has_reached(uint64_t value) const { return value_ >= value; }

 private:
  // Returns false if the counter has reached value.
  bool register_waiter(size_t thread_index, uint64_t value);

  Runtime& runtime_;
  Mutex mutex_;
  std::atomic<uint64_t> value_ = 0;  // Written with the mutex.
  uint32_t waiting_thread_mask_ ABSL_GUARDED_BY(mutex_) = 0;
  std::array<uint64_t, kMaxThreadCount> min_awaited_values_ ABSL_GUARDED_BY(mutex_){};  // For the threads in the mask.
  std::array<Condition, kMaxThreadCount> conditions_;  // Each belongs to the thread with its index.
};

}  // namespace strew
