// Starts the large writes that are queued in one connection together, so that they share a chunk.
//
// When the gateway is the bottleneck, a client's writes wait in the socket and arrive one by one. Each would get a
// short chunk of its own, which costs four times the messages to write and to read.
//
// Invariant: a write is delayed only while the payload of another large write is being received, and by at most
// kMaxDelay. A lone write is delayed by one iteration of the event loop.
#pragma once

#include "erasure/geometry.h"
#include "runtime/sync.h"

namespace strew::frontend {

class LargeWriteBatcher {
 public:
  static constexpr uint64_t kMinWriteBytes = 512 * kKiB;
  static constexpr Duration kMaxDelay = 10ms;

  // Called with the size of each payload before it is received, and with 0 afterwards.
  void set_incoming_bytes(uint64_t size_bytes) { incoming_bytes_ = size_bytes; }
  // Returns when a received write of at least kMinWriteBytes should start.
  Task<> wait_for_batch(uint64_t size_bytes);

 private:
  uint64_t incoming_bytes_ = 0;
  uint64_t held_bytes_ = 0;
  uint64_t batch_index_ = 0;
  Condition released_;
};

}  // namespace strew::frontend
