// Coroutines. A Task starts when it is awaited or spawned, and destroying it cancels it.
//
// Lifetime rules:
// - Cancellation destroys the frame at its current co_await. Cleanup therefore belongs in destructors.
// - A task that is spawned takes its parameters by value. A task that is awaited at once may take references.
// - A TaskScope is declared after everything that its tasks use, so that it is destroyed first.
// - A task never destroys or cancels the scope that runs it.
#pragma once

#include <concepts>
#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

#include "runtime/executor.h"

namespace strew {

namespace internal {

struct PromiseBase {
  struct ResumeContinuation : std::suspend_always {
    template <typename Promise>
    std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> finished) noexcept {
      return finished.promise().continuation;
    }
  };

  static std::suspend_always initial_suspend() noexcept { return {}; }
  static ResumeContinuation final_suspend() noexcept { return {}; }
  [[noreturn]] static void unhandled_exception() { std::terminate(); }

  Executor* executor = nullptr;
  std::coroutine_handle<> continuation;
};

template <typename T>
struct ValuePromise : PromiseBase {
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(*value); }

  std::optional<T> value;
};

template <>
struct ValuePromise<void> : PromiseBase {
  void return_void() {}
  void take_value() {}
};

}  // namespace internal

template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : internal::ValuePromise<T> {
    Task get_return_object() { return Task(std::coroutine_handle<promise_type>::from_promise(*this)); }
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> caller) noexcept {
    handle_.promise().executor = caller.promise().executor;
    handle_.promise().continuation = caller;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_value(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> handle) : handle_(handle) {}

  std::coroutine_handle<promise_type> handle_;
};

namespace internal {

struct GetExecutor : std::suspend_always {
  template <typename Promise>
  bool await_suspend(std::coroutine_handle<Promise> caller) noexcept {
    executor = caller.promise().executor;
    return false;
  }
  Executor& await_resume() const noexcept { return *executor; }

  Executor* executor = nullptr;
};

struct Sleep : std::suspend_always {
  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> caller) {
    waiter.bind(caller);
    waiter.executor->start_timer(waiter, deadline ? *deadline : waiter.executor->now() + duration);
  }

  std::optional<TimePoint> deadline;
  Duration duration{};
  Waiter waiter;
};

struct DeferUntilIdle : std::suspend_always {
  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> caller) {
    waiter.bind(caller);
    waiter.executor->schedule_when_idle(waiter);
  }

  Waiter waiter;
};

}  // namespace internal

[[nodiscard]] inline internal::GetExecutor get_executor() { return {}; }
[[nodiscard]] inline internal::Sleep sleep_until(TimePoint deadline) { return {.deadline = deadline}; }
[[nodiscard]] inline internal::Sleep sleep_for(Duration duration) { return {.duration = duration}; }
// Resumes after the loop has polled for I/O. Long computations call it between pieces.
[[nodiscard]] inline internal::Sleep yield_to_io() { return sleep_for(Duration::zero()); }
// Resumes when nothing else is runnable, before the loop waits for I/O. This batches work without delaying it.
[[nodiscard]] inline internal::DeferUntilIdle defer_until_idle() { return {}; }

}  // namespace strew
