#include "runtime/linux/process_setup.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "runtime/linux/thread_start.h"

namespace strew {
namespace {

constexpr uint64_t kShortestSliceNs = 100'000;

// struct sched_attr, which glibc 2.36 does not declare.
struct SchedulingAttributes {
  uint32_t size = 48;
  uint32_t policy = 0;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t slice_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

}  // namespace

sigset_t block_signals(std::initializer_list<int> signal_numbers) {
  sigset_t signals{};
  ::sigemptyset(&signals);
  for (const int signal_number : signal_numbers) ::sigaddset(&signals, signal_number);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

void start_background_thread(std::function<void()> function) {
  sigset_t all_signals{};
  sigset_t previous_signals{};
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  start_thread(std::move(function)).detach();
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

void raise_resource_limits() {
  for (const auto resource : {RLIMIT_NOFILE, RLIMIT_MEMLOCK}) {
    rlimit limit{};
    if (::getrlimit(resource, &limit) != 0) continue;
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(resource, &limit);
  }
}

// SCHED_BATCH never preempts on waking.
void configure_bulk_thread(int nice_increment) {
  ::pthread_setname_np(::pthread_self(), "strew-bulk");
  const SchedulingAttributes attributes{.policy = SCHED_BATCH,
                                        .nice = std::min(::getpriority(PRIO_PROCESS, 0) + nice_increment, PRIO_MAX - 1),
                                        .slice_ns = kShortestSliceNs};
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

bool has_shortest_time_slice() {
  SchedulingAttributes attributes;
  return ::syscall(SYS_sched_getattr, 0, &attributes, sizeof(attributes), 0) == 0 &&
         attributes.slice_ns == kShortestSliceNs;
}

void configure_latency_thread() { ::pthread_setname_np(::pthread_self(), "strew-latency"); }

}  // namespace strew
