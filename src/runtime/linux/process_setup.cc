#include "runtime/linux/process_setup.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

namespace strew {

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
  std::thread(std::move(function)).detach();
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

// SCHED_BATCH never preempts on waking. From Linux 6.12, a thread with a shorter slice preempts one with a longer
// slice.
void configure_bulk_thread() {
  ::pthread_setname_np(::pthread_self(), "strew-bulk");
  struct {
    uint32_t size = 48;
    uint32_t policy = SCHED_BATCH;
    uint64_t flags = 0;
    int32_t nice = ::getpriority(PRIO_PROCESS, 0);
    uint32_t priority = 0;
    uint64_t slice_ns = 5'000'000;
    uint64_t deadline_ns = 0;
    uint64_t period_ns = 0;
  } attributes;  // struct sched_attr, which glibc 2.36 does not declare.
  ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void configure_latency_thread() { ::pthread_setname_np(::pthread_self(), "strew-latency"); }

}  // namespace strew
