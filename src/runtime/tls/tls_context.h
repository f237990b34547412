// The TLS configuration that connections share. Several threads may use it.
//
// Invariant: a handshake succeeds only if the peer proves a pre-shared key or presents a trusted certificate. There is
// no session resumption, renegotiation or early data.
#pragma once

#include <openssl/types.h>

#include <atomic>
#include <memory>
#include <vector>

#include "base/result.h"
#include "runtime/tls/credentials.h"

namespace strew {

class TlsContext {
 public:
  // For both ends of TLS 1.3 with pre-shared keys.
  static TlsContext create_without_certificate();
  // For a server of TLS 1.2 or 1.3 whose clients have a pre-shared key, or a certificate from credentials.ca_pem.
  static Result<TlsContext> create_server(const TlsCredentials& credentials);
  // For HTTPS, whose clients authenticate with a token instead. It is the one exception to the invariant.
  static Result<TlsContext> create_https_server(const TlsCredentials& credentials);

  SSL_CTX* get() const { return versions_->current; }
  // Gives the later connections of this context, and of its copies, the configuration of other. For one thread only.
  void replace_with(const TlsContext& other);

 private:
  explicit TlsContext(int min_version);

  struct Versions {
    std::atomic<SSL_CTX*> current;
    std::vector<std::shared_ptr<SSL_CTX>> all;  // Another thread may just have read an earlier one.
  };

  std::shared_ptr<Versions> versions_ = std::make_shared<Versions>();
};

// Selects the protocol versions and ciphers, and installs the certificate.
Result<> configure_tls_server(SSL_CTX& context, const TlsCredentials& credentials);

}  // namespace strew
