#include "runtime/shared_counter.h"

#include <bit>

#include "runtime/thread.h"

namespace strew {

void SharedCounter::raise_to(uint64_t value) {
  uint32_t woken_mask = 0;
  {
    const MutexLock lock(mutex_);
    if (value <= value_) return;
    value_.store(value, std::memory_order_release);
    for (uint32_t mask = waiting_thread_mask_; mask != 0; mask &= mask - 1) {
      const int index = std::countr_zero(mask);
      if (min_awaited_values_[index] <= value) woken_mask |= 1U << index;
    }
    waiting_thread_mask_ &= ~woken_mask;
  }
  for (; woken_mask != 0; woken_mask &= woken_mask - 1) {
    const size_t index = std::countr_zero(woken_mask);
    runtime_.get_thread(index).dispatch([&condition = conditions_[index]] { condition.notify_all(); });
  }
}

// A notification runs on the waiter's thread, so it cannot fall between the registration and the suspension.
Task<> SharedCounter::wait_until_reached(uint64_t value) {
  const size_t index = Executor::get_current_thread_index();
  while (value_.load(std::memory_order_acquire) < value && register_waiter(index, value)) {
    co_await conditions_[index].wait();
  }
}

bool SharedCounter::register_waiter(size_t thread_index, uint64_t value) {
  const MutexLock lock(mutex_);
  if (value_ >= value) return false;
  const uint32_t bit = 1U << thread_index;
  uint64_t& min_value = min_awaited_values_[thread_index];
  min_value = (waiting_thread_mask_ & bit) != 0 ? std::min(min_value, value) : value;
  waiting_thread_mask_ |= bit;
  return true;
}

}  // namespace strew
