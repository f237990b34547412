#include "runtime/executor.h"

#include <gtest/gtest.h>

#include <vector>

#include "runtime/task_scope.h"

namespace strew {
namespace {

// Has a manual clock, and records how many steps had run at each yield.
class YieldRecordingExecutor final : public Executor {
 public:
  TimePoint now() override { return time; }
  void post(Function function) override { function(); }

  // Runs one loop iteration with a coroutine for each step.
  void run_steps(size_t count, Duration step_time) {
    const auto run_step = [&]() -> Task<> {
      co_await defer_until_idle();
      time += step_time;
      ++step_count;
    };
    TaskScope scope(*this);
    for (size_t index = 0; index < count; ++index) scope.spawn(run_step());
    run_until_idle();
  }

  TimePoint time{};
  size_t step_count = 0;
  std::vector<size_t> step_counts_at_yields;

 private:
  void yield_processor() override {
    step_counts_at_yields.push_back(step_count);
    time += 3ms;  // Another thread runs.
  }
};

TEST(ExecutorYieldTest, DoesNotYieldByDefault) {
  YieldRecordingExecutor executor;
  executor.run_steps(10, 1ms);
  EXPECT_EQ(executor.step_count, 10);
  EXPECT_TRUE(executor.step_counts_at_yields.empty());
}

TEST(ExecutorYieldTest, YieldsWithinOneIterationAndDoesNotCountTheTimeOfOtherThreads) {
  YieldRecordingExecutor executor;
  executor.set_yield_interval(200us);
  executor.run_steps(10, 70us);
  EXPECT_EQ(executor.step_counts_at_yields, (std::vector<size_t>{3, 6, 9}));
}

TEST(ExecutorYieldTest, AddsUpShortIterationsAndDoesNotCountIdleTime) {
  YieldRecordingExecutor executor;
  executor.set_yield_interval(200us);
  for (int iteration = 0; iteration < 10; ++iteration) {
    executor.time += 1s;
    executor.run_steps(1, 50us);
  }
  EXPECT_EQ(executor.step_counts_at_yields, (std::vector<size_t>{4, 8}));
}

}  // namespace
}  // namespace strew
