// Copies the data of a large read into the guest on a bulk thread, so that the event loop serves other requests
// meanwhile.
//
// Invariant: once the task has ended or has been cancelled, no more bytes are written. The guest may then reuse them.
#pragma once

#include "gateway/vhost/virtqueue.h"
#include "runtime/runtime.h"

namespace strew::vhost {

// As GuestBuffers::write. With a dirty log it copies on the calling thread, which owns the log.
Task<bool> write_on_bulk_thread(Runtime& runtime, const GuestMemory& memory, GuestBuffers& destination,
                                const BufferChain& source);

}  // namespace strew::vhost
