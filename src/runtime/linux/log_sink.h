// Writes log lines to standard error on a thread of its own, so that a full pipe or a slow disk blocks no event loop.
//
// Invariant: the queue is bounded. Lines beyond it are dropped, and a later line gives their number.
#pragma once

#include <spdlog/common.h>

namespace strew {

// The loggers of a process share one sink. Its destruction waits up to 1 s for the queued lines.
spdlog::sink_ptr get_log_sink();

}  // namespace strew
