// The threads of one role. The main thread owns the role's state, and there are two kinds of worker thread. Bulk
// threads move, encrypt and code large payloads. Latency threads serve the connections that carry small requests, which
// the main thread does in a role without them. Each is an event loop, which the simulator runs under its seed.
//
// Invariants:
// - A coroutine stays on the thread where it started.
// - Threads share only buffers and objects that are documented as thread-safe. Conditions, events, semaphores and task
//   scopes belong to one thread.
#pragma once

#include "runtime/runtime.h"
#include "runtime/task_scope.h"

namespace strew {

// The functions below return a Task. Each owns its captures, or refers to objects that outlive the WorkerThreads.
class Thread {
 public:
  using TaskFunction = std::move_only_function<Task<>()>;

  Thread(Executor& executor, size_t index, const std::atomic<uint64_t>& epoch)
      : executor_(executor), index_(index), epoch_(epoch), scope_(executor) {}

  Executor& get_executor() { return executor_; }
  // Only for the thread itself.
  TaskScope& get_scope() { return scope_; }

  // Starts function on this thread.
  void spawn(TaskFunction function);
  // Calls function, which returns nothing, on this thread: at once if the caller runs there, and otherwise later.
  void dispatch(std::invocable auto function) {
    if (index_ == Executor::get_current_thread_index()) return function();
    post(std::move(function));
  }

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
  // A function that was posted for an earlier WorkerThreads may refer to destroyed objects.
  void post(std::invocable auto function) {
    executor_.post([this, epoch = epoch_.load(), owned = std::move(function)]() mutable {
      if (epoch % 2 == 1 && epoch == epoch_) owned();
    });
  }
  Task<> run_remotely(TaskFunction function);

  Executor& executor_;
  size_t index_;
  const std::atomic<uint64_t>& epoch_;
  TaskScope scope_;
};

// Gives a runtime worker threads. Its destruction cancels all tasks of Thread objects, and waits for that, so a role
// declares it after everything that those tasks use.
class WorkerThreads {
 public:
  WorkerThreads(Runtime& runtime, size_t bulk_thread_count, size_t latency_thread_count = 0);
  WorkerThreads(const WorkerThreads&) = delete;
  WorkerThreads& operator=(const WorkerThreads&) = delete;
  ~WorkerThreads();

 private:
  Runtime& runtime_;
};

}  // namespace strew
