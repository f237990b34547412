// Issues, revokes and checks the TLS credentials and the attachments of volumes. It handles only IDs, and never a key.
#pragma once

#include <optional>
#include <set>

#include "controller/volumes/volume_catalog.h"

namespace strew {

inline constexpr int kMaxCredentialsPerVolume = 16;
inline constexpr size_t kMaxAttachmentUserCount = 128;
// The user of an attach request that names none.
inline constexpr char kDefaultAttachmentUser[] = "default";

using AttachmentUsers = std::set<std::string>;

// The result is never empty.
AttachmentUsers get_attachment_users(const wire::HostAttachment& attachment);
void set_attachment_users(wire::HostAttachment& attachment, const AttachmentUsers& users);

class CredentialCatalog {
 public:
  CredentialCatalog(Runtime& runtime, const LeaderStore& store, VolumeCatalog& catalog)
      : runtime_(runtime), store_(store), catalog_(catalog) {}

  Result<> issue_credential(const VolumeCatalog::Volume& volume, const ClusterKey& cluster_key);
  // Revokes one credential, or without credential_id all of them.
  void revoke_credentials(const VolumeCatalog::Volume& volume, std::optional<uint64_t> credential_id);
  // Sets the ID and the fence count of the attachment, whose host must not have one.
  // With new_secret_tenant, it first replaces the secrets that the tokens of that tenant get for the host.
  Result<> attach_host(const VolumeCatalog::Volume& volume, wire::HostAttachment attachment,
                       const std::optional<std::string>& new_secret_tenant);
  // Copies the secret_key_id of renewed to the attachment of its host.
  void renew_secrets(const VolumeCatalog::Volume& volume, const wire::HostAttachment& renewed);
  // Replaces the users of the attachment of host_nqn. An empty set detaches the host.
  Result<> change_users(const VolumeCatalog::Volume& volume, const std::string& host_nqn, const AttachmentUsers& users);
  // Removes the attachment of one host, if it has one, or without host_nqn all of them.
  void detach_hosts(const VolumeCatalog::Volume& volume, const std::optional<std::string>& host_nqn);
  // Revokes all credentials and removes all attachments, as one change of the record.
  void revoke_all_access(const VolumeCatalog::Volume& volume);

  wire::CheckCredentialsResponse check_credentials(const wire::CheckCredentialsRequest& request) const;
  uint64_t generate_id();

 private:
  // Returns kConflict while an attachment has the present secrets, because only a detach ends the connections of
  // whoever knows them.
  Result<> replace_host_secrets(const std::string& tenant, const std::string& host_nqn);

  Runtime& runtime_;
  const LeaderStore& store_;
  VolumeCatalog& catalog_;
  uint64_t revocation_count_ = 0;  // In this term.
};

}  // namespace strew
