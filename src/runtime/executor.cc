#include "runtime/executor.h"

#include <algorithm>
#include <utility>

#include "runtime/loop_delay.h"

namespace strew {
namespace {

constinit thread_local Executor* current_executor = nullptr;
constinit thread_local TimePoint iteration_start_time{};

}  // namespace

Duration get_loop_delay(TimePoint now) {
  return current_executor == nullptr ? Duration::zero() : now - std::min(now, iteration_start_time);
}

bool Executor::is_current() const { return current_executor == this; }

size_t Executor::get_current_thread_index() {
  return current_executor == nullptr ? 0 : current_executor->thread_index_;
}

void Executor::schedule(Waiter& waiter) {
  waiter.ListHook::unlink();
  waiter.set_base_hook::unlink();
  runnable_.push_back(waiter);
}

void Executor::schedule_when_idle(Waiter& waiter) { deferred_.push_back(waiter); }

void Executor::start_timer(Waiter& waiter, TimePoint deadline) {
  if (deadline == kNoDeadline) return;
  waiter.deadline = deadline;
  timers_.insert(waiter);
}

void Executor::run_until_idle() {
  const TimePoint current_time = now();
  while (get_next_deadline() <= current_time) {
    Waiter& waiter = *timers_.begin();
    waiter.timed_out = true;
    schedule(waiter);
  }
  Executor* const previous_executor = std::exchange(current_executor, this);
  iteration_start_time = current_time;
  size_t extra_poll_count = 0;
  TimePoint resume_time = current_time;
  while (has_runnable()) {
    if (runnable_.empty() && extra_poll_count < max_extra_poll_count_) {
      ++extra_poll_count;
      poll_ready_io();
    }
    if (runnable_.empty()) runnable_.swap(deferred_);
    Waiter& waiter = runnable_.front();
    runnable_.pop_front();
    waiter.handle.resume();
    if (yield_interval_ > 0s) resume_time = yield_if_due(resume_time);
  }
  current_executor = previous_executor;
}

TimePoint Executor::yield_if_due(TimePoint start_time) {
  const TimePoint end_time = now();
  run_time_since_yield_ += end_time - start_time;
  if (run_time_since_yield_ < yield_interval_) return end_time;
  run_time_since_yield_ = 0s;
  yield_processor();
  return now();
}

}  // namespace strew
