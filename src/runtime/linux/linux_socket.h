// TCP and unix stream sockets on io_uring.
#pragma once

#include <map>
#include <optional>

#include "runtime/linux/address.h"
#include "runtime/linux/file_descriptor.h"
#include "runtime/linux/io_ring.h"
#include "runtime/runtime.h"
#include "runtime/sync.h"

namespace strew {

// Requires a connected socket.
std::unique_ptr<Socket> wrap_socket(FileDescriptor socket);

// The listeners of one runtime. They can pass to the next program of the process without refusing a connection.
class ListenerTable {
 public:
  // Blocks for a name lookup, and for up to kReleaseTimeout while the address is in use.
  Result<std::unique_ptr<Listener>> open_listener(IoRing& ring, const std::string& address);
  // open_listener takes these sockets instead of binding their addresses. The previous ones that it has not taken
  // close.
  void set_inherited_sockets(std::map<std::string, FileDescriptor> sockets) { inherited_sockets_ = std::move(sockets); }

  // New connections wait in the kernel meanwhile.
  void pause_listeners(std::string exempt_address);
  void resume_listeners();
  std::map<std::string, int> list_paused_descriptors() const;

 private:
  class LinuxListener;

  bool is_paused(const std::string& address) const { return exempt_address_ && *exempt_address_ != address; }

  std::multimap<std::string, LinuxListener*> listeners_;  // By address.
  std::map<std::string, FileDescriptor> inherited_sockets_;
  std::optional<std::string> exempt_address_;  // Set during a pause.
  Condition resumed_;
};

// name is for error messages.
Task<Result<std::unique_ptr<Socket>>> connect_socket(SocketAddress address, std::string name);

}  // namespace strew
