#include "runtime/linux/bulk_priority_monitor.h"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>

#include "runtime/linux/thread_start.h"

namespace strew {
namespace {

// While all bulk threads have their normal priority.
constexpr Duration kInactiveSampleInterval = 50ms;
constexpr Duration kInheritanceCheckInterval = 100ms;

// Keeps the thread's nice value and time slice. thread_id 0 is the caller.
bool set_scheduling_policy(pid_t thread_id, int policy) {
  const sched_param parameters{};
  return ::sched_setscheduler(thread_id, policy, &parameters) == 0;
}

FileDescriptor open_thread_statistics() {
  return FileDescriptor(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
}

// Those of the main thread, which an operator may change at any time. The set is empty above CPU_SETSIZE cores.
cpu_set_t read_process_cores() {
  cpu_set_t cores{};
  ::sched_getaffinity(::getpid(), sizeof(cores), &cores);
  return cores;
}

// rank is taken modulo the number of the process's cores.
void bind_to_core(pid_t thread_id, size_t rank) {
  const cpu_set_t cores = read_process_cores();
  if (CPU_COUNT(&cores) == 0) return;
  rank %= CPU_COUNT(&cores);
  int core = 0;
  while (!CPU_ISSET(core, &cores) || rank-- > 0) ++core;
  cpu_set_t selected{};
  CPU_SET(core, &selected);
  ::sched_setaffinity(thread_id, sizeof(selected), &selected);
}

void restore_priority(pid_t thread_id) {
  set_scheduling_policy(thread_id, SCHED_BATCH);
  const cpu_set_t cores = read_process_cores();
  ::sched_setaffinity(thread_id, sizeof(cores), &cores);
}

// A thread whose statistics are unreadable appears not to run.
ThreadTimes read_thread_times(const FileDescriptor& statistics) {
  std::array<char, 96> text{};
  if (::pread(statistics.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  char* end = nullptr;
  const Duration run_time(std::strtoll(text.data(), &end, 10));
  return {.run_time = run_time, .wait_time = Duration(std::strtoll(end, nullptr, 10))};
}

}  // namespace

BulkPriorityMonitor::BulkPriorityMonitor(size_t process_index)
    : process_index_(process_index),
      main_statistics_(open_thread_statistics()),
      thread_(start_thread([this] { run_until_stopped(); })) {}

void BulkPriorityMonitor::add_current_thread() {
  const std::scoped_lock lock(mutex_);
  threads_.push_back({.id = ::gettid(), .statistics = open_thread_statistics()});
}

void BulkPriorityMonitor::run_until_stopped() {
  ::pthread_setname_np(::pthread_self(), "strew-priority");
  // The permission is that of the process, so this thread tests it on itself.
  if (!set_scheduling_policy(0, SCHED_IDLE) || !set_scheduling_policy(0, SCHED_OTHER)) return;
  TimePoint check_time = kNoDeadline;
  for (bool has_idle_thread = false;
       stopped_.wait_for(has_idle_thread ? IdlePriorityPolicy::kSampleInterval : kInactiveSampleInterval) ==
       std::future_status::timeout;) {
    const TimePoint now(std::chrono::steady_clock::now().time_since_epoch());
    if (has_idle_thread) check_time = std::min(check_time, now + kInheritanceCheckInterval);
    has_idle_thread = update_priorities(now);
    if (now < check_time) continue;
    check_time = kNoDeadline;
    restore_inherited_priorities();
  }
  for (const BulkThread& thread : threads_) restore_priority(thread.id);
}

bool BulkPriorityMonitor::update_priorities(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const bool is_contended = contention_.record_sample(now, read_thread_times(main_statistics_).wait_time);
  for (size_t index = 0; index < threads_.size(); ++index) {
    BulkThread& thread = threads_[index];
    const bool is_idle = thread.policy.record_sample(now, read_thread_times(thread.statistics)) && is_contended;
    if (std::exchange(thread.is_idle, is_idle) == is_idle) continue;
    if (is_idle) {
      set_idle_priority(index);
    } else {
      restore_priority(thread.id);
    }
  }
  return std::ranges::any_of(threads_, &BulkThread::is_idle);
}

// Without the binding, Linux wakes such threads on each other's cores, and leaves other cores unused.
void BulkPriorityMonitor::set_idle_priority(size_t thread_index) const {
  bind_to_core(threads_[thread_index].id, process_index_ * threads_.size() + thread_index);
  set_scheduling_policy(threads_[thread_index].id, SCHED_IDLE);
}

// The workers of io_uring and the threads that resolve host names inherit the policy of the thread that starts them.
void BulkPriorityMonitor::restore_inherited_priorities() {
  const std::scoped_lock lock(mutex_);
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; entry != end; entry.increment(error)) {
    const auto thread_id = static_cast<pid_t>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
    if (std::ranges::find(threads_, thread_id, &BulkThread::id) == threads_.end() &&
        ::sched_getscheduler(thread_id) == SCHED_IDLE) {
      restore_priority(thread_id);
    }
  }
}

}  // namespace strew
