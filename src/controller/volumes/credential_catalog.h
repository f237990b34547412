// Issues, revokes and checks the TLS credentials of the volumes in the catalog. It handles only IDs, and never a key.
#pragma once

#include <optional>

#include "controller/volumes/volume_catalog.h"

namespace strew {

inline constexpr int kMaxCredentialsPerVolume = 16;

class CredentialCatalog {
 public:
  CredentialCatalog(Runtime& runtime, const LeaderStore& store, VolumeCatalog& catalog)
      : runtime_(runtime), store_(store), catalog_(catalog) {}

  Result<> issue_credential(const VolumeCatalog::Volume& volume);
  // Revokes one credential, or without credential_id all of them.
  void revoke_credentials(const VolumeCatalog::Volume& volume, std::optional<uint64_t> credential_id);

  wire::CheckCredentialsResponse check_credentials(const wire::CheckCredentialsRequest& request) const;

 private:
  Runtime& runtime_;
  const LeaderStore& store_;
  VolumeCatalog& catalog_;
  uint64_t revocation_count_ = 0;  // In this term.
};

}  // namespace strew
