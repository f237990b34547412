#include "runtime/linux/address.h"

#include <absl/strings/numbers.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/un.h>

#include <cstring>
#include <limits>

namespace strew {
namespace {

constexpr std::string_view kUnixPrefix = "unix:";
constexpr size_t kMaxUnixPathBytes = sizeof(sockaddr_un::sun_path) - 1;

SocketAddress copy_address(const void* bytes, socklen_t size) {
  SocketAddress address{.size = size};
  std::memcpy(&address.storage, bytes, size);
  return address;
}

// Returns an IPv4 address in its IPv6 form.
in6_addr get_ip_address(const SocketAddress& address) {
  if (address.storage.ss_family == AF_INET6) return reinterpret_cast<const sockaddr_in6*>(address.get())->sin6_addr;
  in6_addr mapped{};
  mapped.s6_addr32[2] = htonl(0xffff);
  mapped.s6_addr32[3] = reinterpret_cast<const sockaddr_in*>(address.get())->sin_addr.s_addr;
  return mapped;
}

bool is_loopback_address(const SocketAddress& address) {
  if (address.storage.ss_family == AF_UNIX) return true;
  const in6_addr ip = get_ip_address(address);
  return IN6_IS_ADDR_LOOPBACK(&ip) || (IN6_IS_ADDR_V4MAPPED(&ip) && ip.s6_addr[12] == IN_LOOPBACKNET);
}

}  // namespace

bool Address::is_loopback() const {
  const Result<std::vector<SocketAddress>> numeric = resolve_address(*this, NameLookup::kDisabled);
  return numeric ? is_loopback_address(numeric->front()) : host == "localhost";
}

bool has_local_peer(int descriptor) {
  SocketAddress own{.size = sizeof(sockaddr_storage)};
  SocketAddress peer = own;
  if (::getsockname(descriptor, reinterpret_cast<sockaddr*>(&own.storage), &own.size) != 0 ||
      ::getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer.storage), &peer.size) != 0) {
    return false;
  }
  if (is_loopback_address(peer)) return true;
  const in6_addr own_ip = get_ip_address(own);
  const in6_addr peer_ip = get_ip_address(peer);
  return IN6_ARE_ADDR_EQUAL(&own_ip, &peer_ip);
}

Result<Address> parse_address(std::string_view text) {
  if (text.starts_with(kUnixPrefix)) {
    const std::string_view path = text.substr(kUnixPrefix.size());
    if (path.empty() || path.size() > kMaxUnixPathBytes) {
      return make_error(ErrorCode::kInvalidArgument, "the path in address '{}' must have 1 to {} bytes", text,
                        kMaxUnixPathBytes);
    }
    return Address{.unix_path = std::string(path)};
  }
  const size_t colon_index = text.rfind(':');
  std::string_view host = text.substr(0, colon_index);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  uint32_t port = 0;
  if (colon_index == std::string_view::npos || host.empty() ||
      host.find_first_of(" /@?#[]") != std::string_view::npos || (!is_bracketed && host.contains(':')) ||
      !absl::SimpleAtoi(std::string(text.substr(colon_index + 1)), &port) || port == 0 ||
      port > std::numeric_limits<uint16_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument, "address '{}' is not HOST:PORT (port 1 to 65535) or unix:PATH",
                      text);
  }
  return Address{.host = std::string(host), .port = static_cast<uint16_t>(port)};
}

Result<Address> parse_http_endpoint(std::string_view url) {
  for (const std::string_view scheme : {"http://", "https://"}) {
    if (url.starts_with(scheme)) return parse_address(url.substr(scheme.size()));
  }
  return make_error(ErrorCode::kInvalidArgument, "'{}' does not start with http:// or https://", url);
}

Result<std::vector<SocketAddress>> resolve_address(const Address& address, NameLookup lookup) {
  if (address.is_unix()) {
    sockaddr_un unix_address{.sun_family = AF_UNIX};
    address.unix_path.copy(unix_address.sun_path, kMaxUnixPathBytes);
    return std::vector{copy_address(&unix_address, sizeof(unix_address))};
  }
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | (lookup == NameLookup::kDisabled ? AI_NUMERICHOST : 0),
                       .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  const int status = ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &entries);
  if (status != 0) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve host {}: {}", address.host, ::gai_strerror(status));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back(copy_address(entry->ai_addr, entry->ai_addrlen));
  }
  ::freeaddrinfo(entries);
  return addresses;
}

}  // namespace strew
