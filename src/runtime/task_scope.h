// Concurrent tasks with a bounded lifetime. The lifetime rules are in task.h.
#pragma once

#include <concepts>
#include <optional>
#include <vector>

#include "base/result.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace strew {

// Owns running tasks, and cancels those that remain when it is destroyed.
class TaskScope {
 public:
  explicit TaskScope(Executor& executor) : executor_(executor) {}
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() { cancel_all(); }

  // Runs the task up to its first suspension before returning. Its result is discarded.
  template <typename T>
  void spawn(Task<T> task) {
    run_root(std::move(task));
  }
  // For coroutine lambdas: keeps the captures alive as long as the task.
  template <std::invocable Function>
  void spawn(Function function) {
    spawn(invoke_owned(std::move(function)));
  }

  // Cancels the newest task first.
  void cancel_all() {
    while (!roots_.empty()) std::coroutine_handle<RootPromise>::from_promise(roots_.back()).destroy();
  }

  // Waits until at most max_count tasks are running.
  Task<> join(size_t max_count = 0) {
    while (task_count_ > max_count) co_await task_finished_.wait();
  }

  size_t get_task_count() const { return task_count_; }

 private:
  struct RootPromise;
  struct Root {
    using promise_type = RootPromise;
  };
  struct RootPromise : ListHook {
    RootPromise(TaskScope& owner, const auto& /*task*/) : executor(&owner.executor_), scope(&owner) {
      owner.roots_.push_back(*this);
      ++owner.task_count_;
    }
    RootPromise(const RootPromise&) = delete;
    RootPromise& operator=(const RootPromise&) = delete;
    ~RootPromise() {
      --scope->task_count_;
      scope->task_finished_.notify_all();
    }

    static Root get_return_object() { return {}; }
    static std::suspend_never initial_suspend() noexcept { return {}; }
    static std::suspend_never final_suspend() noexcept { return {}; }
    static void return_void() {}
    [[noreturn]] static void unhandled_exception() { std::terminate(); }

    Executor* executor;
    TaskScope* scope;
  };

  template <typename T>
  Root run_root(Task<T> task) {
    (void)co_await task;
  }
  template <typename Function>
  static Task<> invoke_owned(Function function) {
    (void)co_await function();
  }

  Executor& executor_;
  size_t task_count_ = 0;
  Condition task_finished_;
  IntrusiveList<RootPromise> roots_;
};

// Runs the tasks concurrently and returns their results in order.
template <typename T>
Task<std::vector<T>> await_all(std::vector<Task<T>> tasks) {
  std::vector<std::optional<T>> slots(tasks.size());
  TaskScope scope(co_await get_executor());
  for (size_t index = 0; index < tasks.size(); ++index) {
    scope.spawn([&, index]() -> Task<> { slots[index].emplace(co_await tasks[index]); });
  }
  co_await scope.join();
  std::vector<T> results;
  results.reserve(slots.size());
  for (std::optional<T>& slot : slots) results.push_back(std::move(*slot));
  co_return results;
}

// Cancels the task and returns kTimeout if it has not finished by the deadline.
template <typename T>
Task<Result<T>> await_with_deadline(Task<Result<T>> task, TimePoint deadline) {
  std::optional<Result<T>> result;
  Event finished;
  TaskScope scope(co_await get_executor());
  scope.spawn([&]() -> Task<> {
    Task<Result<T>> owned = std::move(task);
    result.emplace(co_await owned);
    finished.set();
  });
  co_await finished.wait(deadline);
  if (!result) co_return make_error(ErrorCode::kTimeout, "the operation timed out");
  co_return std::move(*result);
}

}  // namespace strew
