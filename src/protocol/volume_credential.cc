#include "protocol/volume_credential.h"

#include <algorithm>
#include <charconv>

namespace strew {
namespace {

constexpr std::string_view kUsernamePrefix = "volume";

}  // namespace

CertificateAuthority derive_client_authority(const Secret& cluster_key) { return {cluster_key, "Strew CA"}; }

std::optional<VolumeCredential> VolumeCredential::parse_username(std::string_view username) {
  const size_t separator_index = username.find('-');
  if (!username.starts_with(kUsernamePrefix) || separator_index == std::string_view::npos) return std::nullopt;
  VolumeCredential credential;
  std::from_chars(username.begin() + kUsernamePrefix.size(), username.end(), credential.volume);
  std::from_chars(username.begin() + separator_index + 1, username.end(), credential.id, 16);
  if (credential.volume == 0 || credential.get_username() != username) return std::nullopt;
  return credential;
}

std::string VolumeCredential::get_username() const { return fmt::format("{}{}-{:016x}", kUsernamePrefix, volume, id); }

uint64_t VolumeCredential::make_id(uint32_t random_bits, const ClusterKey& cluster_key) {
  return uint64_t{random_bits} << 32 | compute_key_id(cluster_key.get_keys().active);
}

Secret VolumeCredential::choose_cluster_key(const KeySet& keys) const {
  if (!keys.other) return keys.active;
  const Secret& newest_key = keys.is_other_next ? *keys.other : keys.active;
  return compute_key_id(newest_key) == get_key_id(id) ? newest_key : keys.get_oldest();
}

Secret VolumeCredential::derive_key(const ClusterKey& cluster_key) const {
  return derive_secret(choose_cluster_key(cluster_key.get_keys()), "strew volume key v1:" + get_username());
}

bool VolumeCredential::is_valid_for(const wire::VolumeRecord& record) const {
  return record.id() == volume && (std::ranges::count(record.credential_ids(), id) > 0 ||
                                   std::ranges::count(record.host_attachments(), id, &wire::HostAttachment::id) > 0);
}

}  // namespace strew
