// The certificates of a cluster: from the files that its config names, or else from authorities that derive from its
// key. docs/security.md describes them.
//
// Invariant: etcd has an authority of its own, so that the certificate of a volume's client does not open etcd.
#pragma once

#include "cli/config.h"
#include "protocol/volume_credential.h"
#include "runtime/tls/certificate_authority.h"

namespace strew {

// For etcd's members and for the controllers as its clients.
CertificateAuthority derive_etcd_authority(const Secret& cluster_key);
using AuthorityDerivation = CertificateAuthority (*)(const Secret& cluster_key);
// Returns the certificates of the authorities of all keys.
std::string join_authorities(const Config& config, AuthorityDerivation derive_authority);

// The same for all controllers and commands, so that a command never has to probe with its token.
bool is_api_encrypted(const Config& config);

// For a gateway or the HTTP API that clients reach at addresses. Its ca_pem verifies the certificates of volumes.
Result<TlsCredentials> load_server_credentials(const Config& config, const Secret& issuer_key,
                                               const std::vector<std::string>& addresses);
// Returns the PEM certificates with which clients verify those servers.
Result<std::string> load_server_authorities(const Config& config);

// Returns one alternative for each cluster key. A member trusts at least the key that issued its own certificate.
Result<std::vector<TlsCredentials>> load_etcd_client_credentials(const Config& config);

}  // namespace strew
