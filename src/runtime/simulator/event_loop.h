// An executor in simulated time: the main thread of a process, or one of its worker threads.
#pragma once

#include <vector>

#include "runtime/simulator/event_queue.h"
#include "runtime/task_scope.h"

namespace strew {

// Base is Executor or Runtime.
template <typename Base>
class SimulatedLoop : public Base {
 public:
  SimulatedLoop(EventQueue& events, size_t thread_index) : Base(thread_index), events_(events) {}

  // The loop sees the function after a seeded delay, which is sometimes as long as that of a preempted thread.
  void post(Executor::Function function) final {
    if (posted_.empty()) {
      SeededRandom& random = events_.get_random();
      delivery_time_ = events_.get_time() + random.generate_duration({1us, random.generate_bool(0.01) ? 2000us : 30us});
    }
    posted_.push_back(std::move(function));
  }

  // to_true_time converts a time of this loop's clock.
  Duration get_loop_wake_time(auto to_true_time) {
    if (this->has_runnable()) return Duration::zero();
    const TimePoint deadline = this->get_next_deadline();
    if (deadline == kNoDeadline) return delivery_time_;
    if (std::exchange(converted_deadline_, deadline) != deadline) converted_time_ = to_true_time(deadline);
    return std::min(delivery_time_, std::max(converted_time_, earliest_timer_time_));
  }

  void run_loop_iteration() {
    earliest_timer_time_ = events_.get_time() + kMinTimerInterval;
    if (delivery_time_ > events_.get_time()) return this->run_until_idle();
    TaskScope delivery(*this);
    delivery.spawn([functions = take_posted_functions()]() mutable -> Task<> {
      co_await defer_until_idle();
      for (Executor::Function& function : functions) function();
    });
    this->run_until_idle();
  }

  std::vector<Executor::Function> take_posted_functions() {
    delivery_time_ = Duration::max();
    return std::exchange(posted_, {});
  }
  void record_clock_change() { converted_deadline_ = TimePoint::min(); }

 private:
  // Without it, a coroutine that yields in a loop would stop simulated time.
  static constexpr Duration kMinTimerInterval = 1us;

  EventQueue& events_;
  std::vector<Executor::Function> posted_;
  Duration delivery_time_ = Duration::max();
  Duration earliest_timer_time_{};
  TimePoint converted_deadline_ = kNoDeadline;  // The last deadline converted to true time, and the result.
  Duration converted_time_ = Duration::max();
};

class SimulatedWorkerLoop final : public SimulatedLoop<Executor> {
 public:
  SimulatedWorkerLoop(EventQueue& events, size_t thread_index, Executor& main_loop)
      : SimulatedLoop(events, thread_index), main_loop_(main_loop) {}

  TimePoint now() override { return main_loop_.now(); }

 private:
  Executor& main_loop_;
};

}  // namespace strew
