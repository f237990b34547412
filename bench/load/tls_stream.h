// NBD over TLS with a pre-shared key. libnbd cannot hand over an established TLS session, so this negotiates itself.
#pragma once

#include <openssl/types.h>
#include <sys/types.h>

#include <memory>
#include <span>
#include <string>

#include "load/types.h"

namespace strew::load {

class TlsStream {
 public:
  // uri is nbds://USERNAME@HOST:PORT/EXPORT?tls-psk-file=PATH. Each blocking step takes at most timeout.
  static Result<std::unique_ptr<TlsStream>> connect(const std::string& uri, Duration timeout);

  TlsStream() = default;
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;
  ~TlsStream();

  int get_descriptor() const { return descriptor_; }
  uint64_t get_export_size_bytes() const { return export_size_bytes_; }

  // As send(2) and recv(2) with MSG_DONTWAIT. After EAGAIN, the next send must start with the same bytes.
  ssize_t send(std::span<const std::byte> data);
  ssize_t receive(std::span<std::byte> space);

 private:
  Result<> read_key(const std::string& path);
  Result<> open_socket(const std::string& host, const std::string& port, Duration timeout);
  Result<> start_tls();
  Result<> open_export(const std::string& name);
  ssize_t translate_failure(int status) const;

  std::string username_;
  std::string key_;
  int descriptor_ = -1;
  SSL* ssl_ = nullptr;
  uint64_t export_size_bytes_ = 0;
};

}  // namespace strew::load
