#include "runtime/linux/thread_start.h"

#include <memory>
#include <system_error>

namespace strew {

Result<std::jthread> try_start_thread(ThreadFunction& function) {
  auto owned = std::make_unique<ThreadFunction>(std::move(function));
  try {
    std::jthread thread([pointer = owned.get()] { (*std::unique_ptr<ThreadFunction>(pointer))(); });
    std::ignore = owned.release();
    return thread;
  } catch (const std::system_error& error) {
    function = std::move(*owned);
    return make_error(ErrorCode::kBusy, "cannot start a thread: {}", error.what());
  }
}

std::jthread start_thread(ThreadFunction function) {
  for (bool is_reported = false;; is_reported = true) {
    Result<std::jthread> thread = try_start_thread(function);
    if (thread) return std::move(*thread);
    if (!is_reported)
      fmt::print(stderr, "strew: {}; waiting until the process limit allows it\n", thread.error().message);
    std::this_thread::sleep_for(kThreadStartRetryDelay);
  }
}

}  // namespace strew
