// The run queue and timers of one event loop.
//
// Invariants:
// - A wake-up only queues the coroutine. It never runs inside the code that wakes it.
// - A Waiter unlinks itself when destroyed, so a suspended coroutine may be destroyed at any time.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <coroutine>
#include <functional>

#include "base/units.h"
#include "runtime/thread_index.h"

namespace strew {

class Executor;

using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
using ListHook = boost::intrusive::list_base_hook<AutoUnlink>;
template <typename T>
using IntrusiveList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

// A suspended coroutine. It is on at most one list: a wait list or the run queue.
struct Waiter : ListHook, boost::intrusive::set_base_hook<AutoUnlink> {
  template <typename Promise>
  void bind(std::coroutine_handle<Promise> suspended) {
    handle = suspended;
    executor = suspended.promise().executor;
  }
  // Moves the waiter to the run queue and cancels its timer.
  void wake();

  friend bool operator<(const Waiter& left, const Waiter& right) { return left.deadline < right.deadline; }

  std::coroutine_handle<> handle;
  Executor* executor = nullptr;
  TimePoint deadline = kNoDeadline;
  bool timed_out = false;
};

class Executor {
 public:
  using Function = std::move_only_function<void()>;

  explicit Executor(size_t thread_index = 0) : thread_index_(thread_index) {}
  Executor(const Executor&) = delete;
  Executor& operator=(const Executor&) = delete;
  virtual ~Executor() = default;

  // Reads the clock. The value is never cached, because lease checks depend on it.
  virtual TimePoint now() = 0;

  // The only call that other threads may make. Functions run on this loop, in order.
  virtual void post(Function function) = 0;
  // Whether the caller runs inside this loop.
  bool is_current() const;
  // Of the loop that the caller runs in. Code outside any loop counts as the main thread.
  static size_t get_current_thread_index();
  static ThreadKind get_current_thread_kind() { return get_thread_kind(get_current_thread_index()); }

  // Up to this many times in a loop iteration, I/O that has completed meanwhile is handled before the deferred
  // coroutines run. That enlarges the batches of a saturated loop, and costs an idle one nothing.
  void set_max_extra_poll_count(size_t count) { max_extra_poll_count_ = count; }
  // The loop then calls yield_processor() between two coroutines whenever they have run for interval in total. The
  // default of 0 disables that.
  void set_yield_interval(Duration interval) { yield_interval_ = interval; }

  // For awaitables.
  void schedule(Waiter& waiter);
  void schedule_when_idle(Waiter& waiter);
  void start_timer(Waiter& waiter, TimePoint deadline);

 protected:
  // One loop iteration without I/O: fires the timers that are due, then runs coroutines until none is runnable.
  void run_until_idle();
  bool has_runnable() const { return !runnable_.empty() || !deferred_.empty(); }
  TimePoint get_next_deadline() const { return timers_.empty() ? kNoDeadline : timers_.begin()->deadline; }
  // Wakes the waiters of I/O that has completed, without waiting.
  virtual void poll_ready_io() {}
  // Lets a thread that waits for this thread's core run.
  virtual void yield_processor() {}

 private:
  // Counts the time since start_time as run time. Returns the start time of the next coroutine.
  TimePoint yield_if_due(TimePoint start_time);

  size_t thread_index_;
  size_t max_extra_poll_count_ = 0;
  Duration yield_interval_{};
  Duration run_time_since_yield_{};
  IntrusiveList<Waiter> runnable_;
  IntrusiveList<Waiter> deferred_;
  boost::intrusive::multiset<Waiter, boost::intrusive::constant_time_size<false>> timers_;
};

inline void Waiter::wake() { executor->schedule(*this); }

}  // namespace strew
