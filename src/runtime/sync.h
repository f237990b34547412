// Synchronization between the coroutines of one event loop.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "runtime/task.h"

namespace strew {

// A condition variable. Waiters check their predicate in a loop.
class Condition {
 public:
  struct Awaiter {
    bool await_ready() const noexcept { return is_ready; }
    template <typename Promise>
    void await_suspend(std::coroutine_handle<Promise> caller) {
      waiter.bind(caller);
      condition->waiters_.push_back(waiter);
      waiter.executor->start_timer(waiter, deadline);
    }
    bool await_resume() const noexcept { return !waiter.timed_out; }

    Condition* condition;
    TimePoint deadline;
    bool is_ready = false;
    Waiter waiter;
  };

  // Awaiting it returns false if the deadline passed before a notification.
  [[nodiscard]] Awaiter wait(TimePoint deadline = kNoDeadline) { return {this, deadline}; }

  void notify_all() {
    while (!waiters_.empty()) waiters_.front().wake();
  }

 private:
  IntrusiveList<Waiter> waiters_;
};

// A flag that can be awaited.
class Event {
 public:
  // Awaiting it returns false if the deadline passed before the flag was set.
  [[nodiscard]] Condition::Awaiter wait(TimePoint deadline = kNoDeadline) { return {&condition_, deadline, is_set_}; }

  void set() {
    is_set_ = true;
    condition_.notify_all();
  }
  void reset() { is_set_ = false; }
  bool is_set() const { return is_set_; }

 private:
  Condition condition_;
  bool is_set_ = false;
};

// A counting semaphore that serves waiters in FIFO order. It must outlive its permits.
class Semaphore {
 public:
  class [[nodiscard]] Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept : semaphore_(std::exchange(other.semaphore_, nullptr)), count_(other.count_) {}
    Permit& operator=(Permit other) noexcept {
      std::swap(semaphore_, other.semaphore_);
      std::swap(count_, other.count_);
      return *this;
    }
    ~Permit() {
      if (semaphore_ == nullptr) return;
      semaphore_->available_ += count_;
      semaphore_->grant_permits();
    }

   private:
    friend class Semaphore;
    Permit(Semaphore* semaphore, uint64_t count) : semaphore_(semaphore), count_(count) {
      semaphore->available_ -= count;
    }

    Semaphore* semaphore_ = nullptr;
    uint64_t count_ = 0;
  };

  struct Awaiter : ListHook {
    Awaiter(Semaphore* owner, uint64_t requested_count) : semaphore(owner), count(requested_count) {}
    Awaiter(const Awaiter&) = delete;
    Awaiter& operator=(const Awaiter&) = delete;
    ~Awaiter() {
      if (!is_linked()) return;
      unlink();
      semaphore->grant_permits();
    }

    bool await_ready() {
      if (!semaphore->queue_.empty() || semaphore->available_ < count) return false;
      permit = Permit(semaphore, count);
      return true;
    }
    template <typename Promise>
    void await_suspend(std::coroutine_handle<Promise> caller) {
      waiter.bind(caller);
      semaphore->queue_.push_back(*this);
    }
    Permit await_resume() { return std::move(permit); }

    Semaphore* semaphore;
    uint64_t count;
    Permit permit;
    Waiter waiter;
  };

  explicit Semaphore(uint64_t capacity) : capacity_(capacity), available_(capacity) {}

  // A count above the capacity takes the whole capacity.
  [[nodiscard]] Awaiter acquire(uint64_t count = 1) { return {this, std::min(count, capacity_)}; }
  uint64_t get_available() const { return available_; }
  bool has_waiters() const { return !queue_.empty(); }

 private:
  void grant_permits() {
    while (!queue_.empty() && queue_.front().count <= available_) {
      Awaiter& awaiter = queue_.front();
      queue_.pop_front();
      awaiter.permit.semaphore_ = this;
      awaiter.permit.count_ = awaiter.count;
      available_ -= awaiter.count;
      awaiter.waiter.wake();
    }
  }

  uint64_t capacity_;
  uint64_t available_;
  IntrusiveList<Awaiter> queue_;
};

}  // namespace strew
