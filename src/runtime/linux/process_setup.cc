#include "runtime/linux/process_setup.h"

#include <sys/resource.h>

namespace strew {

sigset_t block_signals(std::initializer_list<int> signal_numbers) {
  sigset_t signals{};
  ::sigemptyset(&signals);
  for (const int signal_number : signal_numbers) ::sigaddset(&signals, signal_number);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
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
