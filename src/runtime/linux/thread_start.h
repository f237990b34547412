// Starts threads without an exception. A limit on processes, such as systemd's TasksMax, can refuse one at any time.
#pragma once

#include <functional>
#include <thread>

#include "base/result.h"
#include "base/units.h"

namespace strew {

using ThreadFunction = std::move_only_function<void()>;

inline constexpr Duration kThreadStartRetryDelay = 100ms;

// Takes function if it succeeds. Otherwise it returns kBusy, and function can be passed again.
Result<std::jthread> try_start_thread(ThreadFunction& function);

// Blocks until the thread can be started, so an event loop that serves requests must not call it.
std::jthread start_thread(ThreadFunction function);

}  // namespace strew
