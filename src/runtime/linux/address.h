// Socket addresses of the forms "host:port", "[IPv6]:port" and "unix:PATH".
#pragma once

#include <sys/socket.h>

#include <string>
#include <vector>

#include "base/result.h"

namespace strew {

struct Address {
  bool is_unix() const { return !unix_path.empty(); }
  bool is_wildcard() const { return host == "0.0.0.0" || host == "::"; }
  // True for a unix socket, "localhost" and the numeric loopback addresses. It looks up no name.
  bool is_loopback() const;

  std::string unix_path;
  std::string host;
  uint16_t port = 0;
};

Result<Address> parse_address(std::string_view text);
// Accepts "http://host:port" and "https://host:port".
Result<Address> parse_http_endpoint(std::string_view url);

struct SocketAddress {
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }

  sockaddr_storage storage{};
  socklen_t size = 0;
};

enum class NameLookup : uint8_t { kDisabled, kBlocking };

// Returns at least one address.
Result<std::vector<SocketAddress>> resolve_address(const Address& address, NameLookup lookup);

// True if the connected socket's peer is a unix socket, or has a loopback address or the socket's own IP address.
bool has_local_peer(int descriptor);

}  // namespace strew
