// The signal mask and the resource limits of this process.
#pragma once

#include <csignal>
#include <functional>
#include <initializer_list>

namespace strew {

// Blocks the signals in the calling thread and in the threads that it starts later. Returns them as a set.
sigset_t block_signals(std::initializer_list<int> signal_numbers);

// Runs function on a detached thread that receives no signals.
void start_background_thread(std::function<void()> function);

// Raises the soft limits on open files and locked memory to the hard limits.
void raise_resource_limits();

// Names the calling thread, and lets every other thread that wakes take its core. Its share of the time is unchanged.
void configure_bulk_thread();
// Names the calling thread. It keeps the scheduling policy of the main thread.
void configure_latency_thread();

}  // namespace strew
