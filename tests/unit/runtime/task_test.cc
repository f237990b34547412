#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "base/scope_exit.h"
#include "runtime/task_scope.h"

namespace strew {
namespace {

class ManualExecutor : public Executor {
 public:
  TimePoint now() override { return now_; }
  void post(Function /*function*/) override { ADD_FAILURE() << "this executor has no other thread"; }
  void advance(Duration duration) {
    now_ += duration;
    run_until_idle();
  }

 private:
  TimePoint now_;
};

Task<Result<int>> return_after(int value, Duration delay) {
  co_await sleep_for(delay);
  co_return value;
}

TEST(TaskScopeTest, CancellationRunsDestructorsAndRemovesTimers) {
  ManualExecutor executor;
  bool was_destroyed = false;
  bool was_resumed = false;
  TaskScope scope(executor);
  scope.spawn([&]() -> Task<> {
    const ScopeExit guard([&] { was_destroyed = true; });
    co_await sleep_for(1s);
    was_resumed = true;
  });
  scope.cancel_all();
  executor.advance(2s);
  EXPECT_TRUE(was_destroyed);
  EXPECT_FALSE(was_resumed);
  EXPECT_EQ(scope.get_task_count(), 0);
}

TEST(TaskScopeTest, DeadlineCancelsOnlyTheLateTask) {
  ManualExecutor executor;
  std::vector<Result<int>> results;
  TaskScope scope(executor);
  scope.spawn([&]() -> Task<> {
    std::vector<Task<Result<int>>> tasks;
    tasks.push_back(await_with_deadline(return_after(1, 5s), executor.now() + 2s));
    tasks.push_back(await_with_deadline(return_after(2, 1s), executor.now() + 2s));
    results = co_await await_all(std::move(tasks));
  });
  executor.advance(1s);
  executor.advance(1s);
  ASSERT_EQ(results.size(), 2);
  EXPECT_TRUE(has_error(results[0], ErrorCode::kTimeout));
  EXPECT_EQ(results[1].value(), 2);
}

TEST(SemaphoreTest, CancelledWaiterUnblocksTheWaitersBehindIt) {
  ManualExecutor executor;
  Semaphore semaphore(2);
  std::vector<int> order;
  auto hold_permit = [&](int id, uint64_t count) -> Task<> {
    const Semaphore::Permit permit = co_await semaphore.acquire(count);
    order.push_back(id);
    co_await sleep_for(1s);
  };
  TaskScope scope(executor);
  TaskScope cancelled_scope(executor);
  scope.spawn(hold_permit(1, 1));
  cancelled_scope.spawn(hold_permit(2, 2));
  scope.spawn(hold_permit(3, 1));
  EXPECT_THAT(order, testing::ElementsAre(1));
  cancelled_scope.cancel_all();
  executor.advance(0s);
  EXPECT_THAT(order, testing::ElementsAre(1, 3));
  executor.advance(1s);
  EXPECT_EQ(semaphore.get_available(), 2);
}

}  // namespace
}  // namespace strew
