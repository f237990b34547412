// A certificate authority whose P-256 key is a function of a secret, so that it needs no storage or distribution.
//
// Two authorities with the same secret and name accept each other's certificates. Certificates do not expire.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/tls/credentials.h"

namespace strew {

struct CertificateRequest {
  std::string common_name;         // At most 64 bytes.
  std::vector<std::string> hosts;  // Host names and IP addresses. With any, the certificate is valid for a server.
  bool is_client = false;
};

class CertificateAuthority {
 public:
  CertificateAuthority(const Secret& secret, const std::string& name);

  std::string get_certificate_pem() const;
  bool has_signed(X509& certificate) const;
  // Generates a key and certifies it.
  Result<TlsCredentials> issue_credentials(const CertificateRequest& request) const;

 private:
  std::shared_ptr<EVP_PKEY> key_;
  std::shared_ptr<X509> certificate_;
};

}  // namespace strew
