// TCP and unix stream sockets on io_uring.
#pragma once

#include "runtime/linux/address.h"
#include "runtime/linux/file_descriptor.h"
#include "runtime/linux/io_ring.h"
#include "runtime/runtime.h"

namespace strew {

// Requires a connected socket.
std::unique_ptr<Socket> wrap_socket(FileDescriptor socket);

// Blocks for a name lookup, and for up to kReleaseTimeout while the address is in use.
Result<std::unique_ptr<Listener>> open_listener(IoRing& ring, const std::string& address);

// name is for error messages.
Task<Result<std::unique_ptr<Socket>>> connect_socket(SocketAddress address, std::string name);

}  // namespace strew
