#include "controller/volumes/credential_catalog.h"

#include <algorithm>
#include <bit>

#include "protocol/host_attachment.h"

namespace strew {

// The ID is random, so that no credential is issued twice, even after etcd has been restored from a backup.
uint64_t CredentialCatalog::generate_id() {
  std::array<uint8_t, sizeof(uint64_t)> random_bytes{};
  runtime_.fill_secure_random(random_bytes);
  return std::bit_cast<uint64_t>(random_bytes);
}

Result<> CredentialCatalog::issue_credential(const VolumeCatalog::Volume& volume, const ClusterKey& cluster_key) {
  if (volume.get_record().credential_ids_size() >= kMaxCredentialsPerVolume) {
    return make_error(ErrorCode::kConflict, "volume {} has the maximum of {} credentials; revoke one",
                      volume.get_record().name(), kMaxCredentialsPerVolume);
  }
  const uint64_t id = VolumeCredential::make_id(static_cast<uint32_t>(generate_id()), cluster_key);
  catalog_.change_volume(volume.get_id(),
                         [&](stored::Volume& durable) { durable.mutable_record()->add_credential_ids(id); });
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

Result<> CredentialCatalog::attach_host(const VolumeCatalog::Volume& volume, wire::HostAttachment attachment,
                                        const std::optional<std::string>& new_secret_tenant) {
  if (volume.get_record().host_attachments_size() >= kMaxHostAttachmentCount) {
    return make_error(ErrorCode::kConflict, "volume {} has the maximum of {} attached hosts; detach one",
                      volume.get_record().name(), kMaxHostAttachmentCount);
  }
  if (new_secret_tenant) {
    RETURN_IF_ERROR(replace_host_secrets(*new_secret_tenant, attachment.host_nqn()));
    attachment.set_secret_tenant(
        catalog_.get_tenants().get_secret_scope(*new_secret_tenant, attachment.host_nqn()).value());
  }
  attachment.set_id(generate_id());
  attachment.set_fence_count(volume.get_record().fence_count());
  runtime_.get_logger().info("host_attached volume={} host={:?}", volume.get_id(), attachment.host_nqn());
  catalog_.change_settings(volume.get_id(),
                           [&](wire::VolumeRecord& record) { *record.add_host_attachments() = attachment; });
  return {};
}

void CredentialCatalog::renew_secrets(const VolumeCatalog::Volume& volume, const wire::HostAttachment& renewed) {
  catalog_.change_volume(volume.get_id(), [&](stored::Volume& durable) {
    for (wire::HostAttachment& attachment : *durable.mutable_record()->mutable_host_attachments()) {
      if (attachment.host_nqn() == renewed.host_nqn()) attachment.set_secret_key_id(renewed.secret_key_id());
    }
  });
}

AttachmentUsers get_attachment_users(const wire::HostAttachment& attachment) {
  if (attachment.users().empty()) return {kDefaultAttachmentUser};
  return {attachment.users().begin(), attachment.users().end()};
}

void set_attachment_users(wire::HostAttachment& attachment, const AttachmentUsers& users) {
  STREW_CHECK(!users.empty());
  attachment.clear_users();
  if (users != AttachmentUsers{kDefaultAttachmentUser}) attachment.mutable_users()->Add(users.begin(), users.end());
}

Result<> CredentialCatalog::change_users(const VolumeCatalog::Volume& volume, const std::string& host_nqn,
                                         const AttachmentUsers& users) {
  if (users.size() > kMaxAttachmentUserCount) {
    return make_error(ErrorCode::kConflict, "the attachment of host {} to volume {} has the maximum of {} users",
                      host_nqn, volume.get_record().name(), kMaxAttachmentUserCount);
  }
  if (users.empty()) {
    detach_hosts(volume, host_nqn);
    return {};
  }
  catalog_.change_volume(volume.get_id(), [&](stored::Volume& durable) {
    for (wire::HostAttachment& attachment : *durable.mutable_record()->mutable_host_attachments()) {
      if (attachment.host_nqn() == host_nqn) set_attachment_users(attachment, users);
    }
  });
  return {};
}

void CredentialCatalog::detach_hosts(const VolumeCatalog::Volume& volume, const std::optional<std::string>& host_nqn) {
  const auto is_detached = [&](const wire::HostAttachment& attachment) {
    return !host_nqn || attachment.host_nqn() == *host_nqn;
  };
  if (std::ranges::none_of(volume.get_record().host_attachments(), is_detached)) return;
  catalog_.change_settings(volume.get_id(), [&](wire::VolumeRecord& record) {
    auto& attachments = *record.mutable_host_attachments();
    attachments.erase(std::remove_if(attachments.begin(), attachments.end(), is_detached), attachments.end());
    record.set_revocation_count(record.revocation_count() + 1);
  });
  ++revocation_count_;
  runtime_.get_logger().info("host_detached volume={} host={:?}", volume.get_id(), host_nqn.value_or("all"));
}

void CredentialCatalog::revoke_all_access(const VolumeCatalog::Volume& volume) {
  if (volume.get_record().credential_ids().empty() && volume.get_record().host_attachments().empty()) return;
  catalog_.change_settings(volume.get_id(), [](wire::VolumeRecord& record) {
    record.clear_credential_ids();
    record.clear_host_attachments();
    record.set_revocation_count(record.revocation_count() + 1);
  });
  ++revocation_count_;
  runtime_.get_logger().info("access_revoked volume={}", volume.get_id());
}

Result<> CredentialCatalog::replace_host_secrets(const std::string& tenant, const std::string& host_nqn) {
  TenantTable& tenants = catalog_.get_tenants();
  ASSIGN_OR_RETURN(const std::string scope, tenants.get_secret_scope(tenant, host_nqn));
  const auto has_secrets = [&](const wire::HostAttachment& attachment) {
    return attachment.host_nqn() == host_nqn && attachment.secret_tenant() == scope;
  };
  const auto check_detached = [&](const auto& ids) -> Result<> {
    for (const VolumeId id : ids) {
      const wire::VolumeRecord& record = catalog_.find_volume(id)->get_record();
      if (std::ranges::none_of(record.host_attachments(), has_secrets)) continue;
      return make_error(ErrorCode::kConflict, "host {} is attached to volume {}: detach it from all volumes first",
                        host_nqn, record.name());
    }
    return {};
  };
  RETURN_IF_ERROR(tenant.empty() ? check_detached(catalog_.list_all_ids())
                                 : check_detached(tenants.get_tenants().at(tenant).volume_ids));
  RETURN_IF_ERROR(tenants.set_host_secret_id(tenant, host_nqn, generate_id()));
  runtime_.get_logger().info("host_secrets_replaced host={:?} tenant={:?}", host_nqn, tenant);
  return {};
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
