// How long the calling thread's event loop has gone without polling for I/O.
#pragma once

#include "base/units.h"

namespace strew {

// Returns zero outside a loop. Its mean is about the time for which an event waits for this thread.
Duration get_loop_delay(TimePoint now);

}  // namespace strew
