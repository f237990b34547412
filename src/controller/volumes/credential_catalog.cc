#include "controller/volumes/credential_catalog.h"

#include <algorithm>
#include <bit>

#include "protocol/volume_credential.h"

namespace strew {

// The ID is random, so that no credential is issued twice, even after etcd has been restored from a backup.
Result<> CredentialCatalog::issue_credential(const VolumeCatalog::Volume& volume) {
  if (volume.get_record().credential_ids_size() >= kMaxCredentialsPerVolume) {
    return make_error(ErrorCode::kConflict, "volume {} has the maximum of {} credentials; revoke one",
                      volume.get_record().name(), kMaxCredentialsPerVolume);
  }
  std::array<uint8_t, sizeof(uint64_t)> random_bytes{};
  runtime_.fill_secure_random(random_bytes);
  catalog_.change_volume(volume.get_id(), [&](stored::Volume& durable) {
    durable.mutable_record()->add_credential_ids(std::bit_cast<uint64_t>(random_bytes));
  });
  runtime_.get_logger().info("credential_issued volume={}", volume.get_id());
  return {};
}

void CredentialCatalog::revoke_credentials(const VolumeCatalog::Volume& volume, std::optional<uint64_t> credential_id) {
  catalog_.change_volume(volume.get_id(), [&](stored::Volume& durable) {
    auto& ids = *durable.mutable_record()->mutable_credential_ids();
    ids.erase(credential_id ? std::remove(ids.begin(), ids.end(), *credential_id) : ids.begin(), ids.end());
    durable.mutable_record()->set_revocation_count(durable.record().revocation_count() + 1);
  });
  ++revocation_count_;
  runtime_.get_logger().info("credentials_revoked volume={} remaining_count={}", volume.get_id(),
                             volume.get_record().credential_ids_size());
}

wire::CheckCredentialsResponse CredentialCatalog::check_credentials(
    const wire::CheckCredentialsRequest& request) const {
  wire::CheckCredentialsResponse response;
  response.set_term(store_.get_term());
  response.set_revocation_count(revocation_count_);
  for (const auto& entry : request.credentials()) {
    const VolumeCatalog::Volume* volume = catalog_.find_volume(VolumeId{entry.volume()});
    if (volume == nullptr || !VolumeCredential{entry.volume(), entry.id()}.is_valid_for(volume->get_record())) {
      *response.add_revoked() = entry;
    }
  }
  return response;
}

}  // namespace strew
