#include "load/tls_stream.h"

#include <absl/strings/escaping.h>
#include <endian.h>
#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <fstream>
#include <regex>

namespace strew::load {
namespace {

constexpr uint32_t kFixedNewstyleWithoutZeroes = 3;
constexpr uint32_t kExportNameOption = 1;
constexpr uint32_t kStartTlsOption = 5;
constexpr uint32_t kAcknowledgement = 1;
constexpr size_t kGreetingBytes = 18;
constexpr size_t kOptionReplyBytes = 20;
constexpr size_t kReplyTypeOffset = 12;
constexpr size_t kExportReplyBytes = 10;
constexpr size_t kReadAheadBytes = 256 * 1024;

std::string encode_integer(uint32_t value) {
  const auto bytes = std::bit_cast<std::array<char, sizeof(value)>>(htobe32(value));
  return {bytes.data(), bytes.size()};
}

std::string encode_option(uint32_t option, const std::string& data) {
  return "IHAVEOPT" + encode_integer(option) + encode_integer(data.size()) + data;
}

std::string decode_percent_escapes(std::string text) {
  for (size_t index = text.find('%'); index != std::string::npos; index = text.find('%', index + 1)) {
    text.replace(index, 3, absl::HexStringToBytes(text.substr(index + 1, 2)));
  }
  return text;
}

}  // namespace

Result<std::unique_ptr<TlsStream>> TlsStream::connect(const std::string& uri, Duration timeout) {
  std::smatch fields;
  if (!std::regex_match(uri, fields, std::regex(R"(nbds://([^@]+)@\[?([^/\]]+)\]?:(\d+)/(.*)\?tls-psk-file=(.+))"))) {
    return std::unexpected("the URI is not nbds://USERNAME@HOST:PORT/EXPORT?tls-psk-file=PATH");
  }
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL sends without MSG_NOSIGNAL.
  auto stream = std::make_unique<TlsStream>();
  stream->username_ = decode_percent_escapes(fields[1]);
  Result<> result = stream->read_key(decode_percent_escapes(fields[5]));
  if (result) result = stream->open_socket(fields[2], fields[3], timeout);
  if (result) result = stream->start_tls();
  if (result) result = stream->open_export(decode_percent_escapes(fields[4]));
  if (!result) return std::unexpected(result.error());
  fcntl(stream->descriptor_, F_SETFL, O_NONBLOCK);
  return stream;
}

TlsStream::~TlsStream() {
  SSL_free(ssl_);
  if (descriptor_ >= 0) close(descriptor_);
}

Result<> TlsStream::read_key(const std::string& path) {
  std::ifstream file(path);
  for (std::string line; file >> line;) {
    if (line.starts_with(username_ + ':')) key_ = absl::HexStringToBytes(line.substr(username_.size() + 1));
  }
  if (key_.empty()) return std::unexpected(path + " has no key for " + username_);
  return {};
}

Result<> TlsStream::open_socket(const std::string& host, const std::string& port, Duration timeout) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* address = nullptr;
  if (const int status = getaddrinfo(host.c_str(), port.c_str(), &hints, &address); status != 0) {
    return std::unexpected(gai_strerror(status));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(address, freeaddrinfo);
  descriptor_ = socket(address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const timeval limit{.tv_sec = std::max(std::chrono::ceil<std::chrono::seconds>(timeout).count(), 1L)};
  const int enabled = 1;
  setsockopt(descriptor_, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof(limit));
  setsockopt(descriptor_, SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof(limit));
  setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  if (::connect(descriptor_, address->ai_addr, address->ai_addrlen) != 0)
    return std::unexpected(strerrordesc_np(errno));
  return {};
}

Result<> TlsStream::start_tls() {
  const std::string request = encode_integer(kFixedNewstyleWithoutZeroes) + encode_option(kStartTlsOption, "");
  std::string reply(kOptionReplyBytes, '\0');
  if (recv(descriptor_, reply.data(), kGreetingBytes, MSG_WAITALL) != kGreetingBytes ||
      write(descriptor_, request.data(), request.size()) != std::ssize(request) ||
      recv(descriptor_, reply.data(), reply.size(), MSG_WAITALL) != std::ssize(reply) ||
      !reply.substr(kReplyTypeOffset).starts_with(encode_integer(kAcknowledgement))) {
    return std::unexpected("the server did not acknowledge NBD_OPT_STARTTLS");
  }
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  ssl_ = SSL_new(context.get());
  SSL_set_fd(ssl_, descriptor_);
  SSL_set_app_data(ssl_, this);
  SSL_set_verify(ssl_, SSL_VERIFY_PEER, nullptr);  // No certificate is trusted, so the server must prove the key.
  SSL_set_mode(ssl_, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_set_read_ahead(ssl_, 1);
  SSL_set_default_read_buffer_len(ssl_, kReadAheadBytes);
  SSL_set_psk_client_callback(
      ssl_,
      [](SSL* ssl, const char*, char* identity, unsigned max_identity, uint8_t* key, unsigned max_key) -> unsigned {
        const TlsStream& stream = *static_cast<const TlsStream*>(SSL_get_app_data(ssl));
        if (stream.username_.size() >= max_identity || stream.key_.size() > max_key) return 0;
        std::copy_n(stream.username_.c_str(), stream.username_.size() + 1, identity);
        std::ranges::copy(stream.key_, key);
        return stream.key_.size();
      });
  if (SSL_connect(ssl_) == 1) return {};
  ERR_clear_error();
  return std::unexpected("the TLS handshake failed");
}

Result<> TlsStream::open_export(const std::string& name) {
  const std::string request = encode_option(kExportNameOption, name);
  std::array<std::byte, kExportReplyBytes> reply{};
  if (send(std::as_bytes(std::span(request))) != std::ssize(request) || receive(reply) != std::ssize(reply)) {
    return std::unexpected("the server refused the export");
  }
  std::memcpy(&export_size_bytes_, reply.data(), sizeof(export_size_bytes_));
  export_size_bytes_ = be64toh(export_size_bytes_);
  return {};
}

ssize_t TlsStream::translate_failure(int status) const {
  const int error = SSL_get_error(ssl_, status);
  if (error == SSL_ERROR_ZERO_RETURN) return 0;
  const bool would_block = error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE;
  if (!would_block) ERR_clear_error();
  errno = would_block ? EAGAIN : ECONNRESET;
  return -1;
}

ssize_t TlsStream::send(std::span<const std::byte> data) {
  size_t size = 0;
  if (SSL_write_ex(ssl_, data.data(), data.size(), &size) == 1) return size;
  if (translate_failure(0) == 0) errno = EPIPE;
  return -1;
}

ssize_t TlsStream::receive(std::span<std::byte> space) {
  size_t offset = 0;
  for (size_t size = 0; offset < space.size(); offset += size) {
    if (SSL_read_ex(ssl_, space.data() + offset, space.size() - offset, &size) == 1) continue;
    const ssize_t failure = translate_failure(0);
    if (offset == 0) return failure;
    break;
  }
  return offset;
}

}  // namespace strew::load
