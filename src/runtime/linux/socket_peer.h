// What the kernel knows about the other end of a connected socket.
#pragma once

#include <string>

namespace strew {

// True once the kernel has seen the end of the connection, even if input is still unread. It does not block.
bool has_connection_ended(int descriptor);
// Returns "process PID" for a unix socket, "host ADDRESS" for TCP, and "unknown" after a reset.
std::string identify_peer(int descriptor);

}  // namespace strew
