#include "runtime/linux/socket_peer.h"

#include <netdb.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>

namespace strew {
namespace {

bool is_unix_socket(int descriptor) {
  int domain = 0;
  socklen_t size = sizeof(domain);
  ::getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &domain, &size);
  return domain == AF_UNIX;
}

}  // namespace

bool has_connection_ended(int descriptor) {
  pollfd request{.fd = descriptor, .events = POLLRDHUP};
  if (TEMP_FAILURE_RETRY(::poll(&request, 1, 0)) == 0) return false;
  // POLLRDHUP alone is a half-close on a unix socket, whose peer still awaits replies. TCP sends the same FIN for both.
  return request.revents != POLLRDHUP || !is_unix_socket(descriptor);
}

std::string identify_peer(int descriptor) {
  if (is_unix_socket(descriptor)) {
    ucred credentials{};
    socklen_t size = sizeof(credentials);
    ::getsockopt(descriptor, SOL_SOCKET, SO_PEERCRED, &credentials, &size);
    return "process " + std::to_string(credentials.pid);
  }
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof(storage);
  std::array<char, NI_MAXHOST> host{};
  if (::getpeername(descriptor, address, &size) != 0 ||
      ::getnameinfo(address, size, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST) != 0) {
    return "unknown";
  }
  return std::string("host ") + host.data();
}

}  // namespace strew
