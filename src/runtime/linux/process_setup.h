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

// Names the calling thread, keeps it from preempting others, and requests the shortest time slice. nice_increment is
// added to the nice value that it has inherited.
void configure_bulk_thread(int nice_increment);
// Whether the calling thread has got that slice. Linux ignores the request before 6.12.
bool has_shortest_time_slice();
// Names the calling thread. It keeps the scheduling policy of the main thread.
void configure_latency_thread();

}  // namespace strew
