// The TLS configuration that connections share. It is immutable, so several threads may use it.
//
// Invariant: a handshake succeeds only if the peer proves a pre-shared key or presents a trusted certificate. There is
// no session resumption, renegotiation or early data.
#pragma once

#include <openssl/types.h>

#include <memory>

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

  SSL_CTX* get() const { return context_.get(); }

 private:
  explicit TlsContext(int min_version);

  std::shared_ptr<SSL_CTX> context_;
};

// Selects the protocol versions and ciphers, and installs the certificate.
Result<> configure_tls_server(SSL_CTX& context, const TlsCredentials& credentials);

}  // namespace strew
