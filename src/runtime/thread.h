// The threads of one role. The main thread serves small requests and owns the role's state. Bulk threads move, encrypt
// and code large payloads. Each is an event loop, which the simulator runs under its seed.
//
// Invariants:
// - A coroutine stays on the thread where it started.
// - Threads share only buffers and objects that are documented as thread-safe. Conditions, events, semaphores and task
//   scopes belong to one thread.
#pragma once

#include "runtime/runtime.h"
#include "runtime/task_scope.h"

namespace strew {

// The functions below return a Task. Each owns its captures, or refers to objects that outlive the BulkThreads.
class Thread {
 public:
  using TaskFunction = std::move_only_function<Task<>()>;

  Thread(Executor& executor, const std::atomic<uint64_t>& epoch)
      : executor_(executor), epoch_(epoch), scope_(executor) {}

  Executor& get_executor() { return executor_; }
  // Only for the thread itself.
  TaskScope& get_scope() { return scope_; }

  // Starts function on this thread.
  void spawn(TaskFunction function);

  // Runs function on this thread, and returns its result on the caller's. Cancellation takes effect only later, so
  // function must not refer to the caller's frame.
  template <std::invocable Function>
  std::invoke_result_t<Function> run(Function function) {
    using Value = decltype(function().await_resume());
    if (&co_await strew::get_executor() == &executor_) co_return co_await function();
    if constexpr (std::is_void_v<Value>) {
      co_await run_remotely(std::move(function));
    } else {
      const auto result = std::make_shared<std::optional<Value>>();
      co_await run_remotely(
          [result, owned = std::move(function)]() mutable -> Task<> { result->emplace(co_await owned()); });
      co_return std::move(**result);
    }
  }

 private:
  Task<> run_remotely(TaskFunction function);

  Executor& executor_;
  const std::atomic<uint64_t>& epoch_;
  TaskScope scope_;
};

// Gives a runtime bulk threads. Its destruction cancels all tasks of Thread objects, and waits for that, so a role
// declares it after everything that those tasks use.
class BulkThreads {
 public:
  BulkThreads(Runtime& runtime, size_t thread_count);
  BulkThreads(const BulkThreads&) = delete;
  BulkThreads& operator=(const BulkThreads&) = delete;
  ~BulkThreads();

 private:
  Runtime& runtime_;
};

}  // namespace strew
