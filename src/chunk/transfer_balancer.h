// Chooses the threads that send and receive for clients' large requests (journal/design/large-writes.md).
//
// The main thread has the lowest latency, because no other thread must wake. Under a heavy load it would limit the
// gateway's throughput and delay small requests, so the transfers then run on the bulk threads.
#pragma once

#include <cstdint>

#include "base/scope_exit.h"

namespace strew {

// Belongs to the main thread.
class TransferBalancer {
 public:
  explicit TransferBalancer(uint64_t max_main_thread_bytes) : max_main_thread_bytes_(max_main_thread_bytes) {}

  // Counts size_bytes as in flight until the result is destroyed.
  auto track_transfer(uint64_t size_bytes) {
    in_flight_bytes_ += size_bytes;
    return ScopeExit([this, size_bytes] { in_flight_bytes_ -= size_bytes; });
  }
  bool should_offload() const { return in_flight_bytes_ > max_main_thread_bytes_; }

 private:
  uint64_t max_main_thread_bytes_;
  uint64_t in_flight_bytes_ = 0;
};

}  // namespace strew
