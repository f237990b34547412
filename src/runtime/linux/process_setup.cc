#include "runtime/linux/process_setup.h"

#include <sys/resource.h>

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

}  // namespace strew
