// Operations on an eventfd that a client has passed. None of them blocks, although the client shares O_NONBLOCK and the
// counter, and can change both at any time.
#pragma once

#include "base/result.h"

namespace strew::vhost {

void signal_event(int descriptor);
Result<> reset_event(int descriptor);

}  // namespace strew::vhost
