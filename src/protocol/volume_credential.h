// The right to open one volume over TLS. It is valid while the volume's record lists its ID.
//
// The username and the ID are not secret. A client proves the username with the pre-shared key, or with a certificate
// that has it as its common name. Both derive from the cluster key, so no key is stored anywhere but at the client.
#pragma once

#include <compare>
#include <optional>
#include <string>

#include "protocol/records.pb.h"
#include "rpc/message.h"
#include "runtime/tls/certificate_authority.h"

namespace strew {

// Precedes the NBD address of a gateway that requires TLS.
inline constexpr std::string_view kTlsAddressPrefix = "tls:";

// For gateways, the HTTP API and the clients of volumes.
CertificateAuthority derive_client_authority(const Secret& cluster_key);

struct VolumeCredential {
  // Accepts only what get_username returns.
  static std::optional<VolumeCredential> parse_username(std::string_view username);

  std::string get_username() const;
  // The low half of an ID names the cluster key at its issue. Any other ID belongs to the oldest key.
  static uint64_t make_id(uint32_t random_bits, const ClusterKey& cluster_key);
  static uint32_t get_key_id(uint64_t id) { return static_cast<uint32_t>(id); }
  Secret choose_cluster_key(const KeySet& keys) const;
  Secret derive_key(const ClusterKey& cluster_key) const;
  bool is_valid_for(const wire::VolumeRecord& record) const;
  // For a credential that was valid at revocation_count. The record may be older than the credential.
  bool is_revoked_by(const wire::VolumeRecord& record, uint64_t revocation_count) const {
    return record.revocation_count() > revocation_count && !is_valid_for(record);
  }
  auto operator<=>(const VolumeCredential&) const = default;

  uint32_t volume = 0;
  uint64_t id = 0;
};

}  // namespace strew
