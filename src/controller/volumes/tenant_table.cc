#include "controller/volumes/tenant_table.h"

#include "protocol/volume_name.h"

namespace strew {
namespace {

constexpr char kTenantKeyPrefix[] = "tenant/";
constexpr char kSecretIdsKey[] = "secret-ids";
constexpr size_t kMaxSecretIdsBytes = 64 * kKiB;
// Without a bound, a tenant that creates and deletes in a loop would use up kMaxVolumeCount for all.
constexpr uint64_t kDeletedVolumesPerQuota = 10;
constexpr uint64_t kMinDeletedVolumeLimit = 100;

}  // namespace

Task<Result<>> TenantTable::load() {
  CO_ASSIGN_OR_RETURN(const auto records, co_await store_.load<stored::Tenant>(kTenantKeyPrefix));
  for (const stored::Tenant& record : records) tenants_[record.name()].record = record;
  CO_ASSIGN_OR_RETURN(const auto secret_ids, co_await store_.load<stored::SecretIds>(kSecretIdsKey));
  if (!secret_ids.empty()) operator_secret_ids_ = secret_ids.front();
  co_return {};
}

Result<const TenantTable::Tenant*> TenantTable::find_tenant(const std::string& name) const {
  if (const auto found = tenants_.find(name); found != tenants_.end()) return &found->second;
  return make_error(ErrorCode::kNotFound, "tenant {} does not exist", quote_name(name));
}

Result<> TenantTable::add_tenant(const stored::Tenant& record) {
  RETURN_IF_ERROR(validate_name("tenant", record.name()));
  if (tenants_.contains(record.name()))
    return make_error(ErrorCode::kAlreadyExists, "tenant {} already exists", record.name());
  if (tenants_.size() >= kMaxTenantCount)
    return make_error(ErrorCode::kConflict, "the cluster has reached the limit of {} tenants", kMaxTenantCount);
  tenants_.try_emplace(record.name());
  update_tenant(record);
  return {};
}

void TenantTable::update_tenant(const stored::Tenant& record) {
  tenants_.at(record.name()).record = record;
  store_.stage_put(kTenantKeyPrefix + record.name(), record);
}

Result<> TenantTable::delete_tenant(const std::string& name) {
  ASSIGN_OR_RETURN(const Tenant* tenant, find_tenant(name));
  if (!tenant->volume_ids.empty()) {
    return make_error(
        ErrorCode::kConflict,
        "tenant {} has {} volumes, and {} deleted ones in `strew trash list --all`: delete and purge them first", name,
        tenant->volume_count, tenant->volume_ids.size() - tenant->volume_count);
  }
  store_.stage_erase(kTenantKeyPrefix + name);
  tenants_.erase(name);
  return {};
}

Result<> TenantTable::check_quota(const std::string& name, uint64_t added_volume_count, uint64_t added_bytes) const {
  if (name.empty()) return {};
  ASSIGN_OR_RETURN(const Tenant* tenant, find_tenant(name));
  const uint64_t volume_limit = tenant->record.volume_limit();
  if (volume_limit != 0 && added_volume_count > 0 && tenant->volume_count + added_volume_count > volume_limit)
    return make_error(ErrorCode::kConflict, "tenant {} has reached its quota of {} volumes", name, volume_limit);
  const uint64_t limit_bytes = tenant->record.size_limit_bytes();
  if (limit_bytes != 0 && added_bytes > 0 && tenant->provisioned_bytes + added_bytes > limit_bytes) {
    return make_error(ErrorCode::kConflict,
                      "tenant {} would exceed its quota of {} bytes: its volumes have {}, and this adds {}", name,
                      limit_bytes, tenant->provisioned_bytes, added_bytes);
  }
  return {};
}

Result<> TenantTable::check_deleted_volume_count(const std::string& name) const {
  if (name.empty()) return {};
  ASSIGN_OR_RETURN(const Tenant* tenant, find_tenant(name));
  const uint64_t volume_limit = tenant->record.volume_limit();
  const uint64_t deleted_count = tenant->volume_ids.size() - tenant->volume_count;
  if (volume_limit == 0 || deleted_count <= std::max(kDeletedVolumesPerQuota * volume_limit, kMinDeletedVolumeLimit))
    return {};
  return make_error(ErrorCode::kConflict,
                    "tenant {} has {} deleted volumes: remove some with `strew trash purge`, or flatten the clones of "
                    "purged ones",
                    name, deleted_count);
}

Result<std::string> TenantTable::get_secret_scope(const std::string& name, const std::string& host_nqn) const {
  const stored::SecretIds* ids = &operator_secret_ids_;
  if (!name.empty()) {
    ASSIGN_OR_RETURN(const Tenant* tenant, find_tenant(name));
    ids = &tenant->record.secret_ids();
  }
  const auto host = std::ranges::find(ids->hosts(), host_nqn, &stored::SecretIds::Host::nqn);
  const uint64_t id = host == ids->hosts().end() ? ids->default_id() : host->id();
  return id == 0 ? name : fmt::format("{}/{:016x}", name, id);
}

Result<> TenantTable::set_host_secret_id(const std::string& name, const std::string& host_nqn, uint64_t id) {
  stored::SecretIds& ids = name.empty() ? operator_secret_ids_ : *tenants_.at(name).record.mutable_secret_ids();
  const auto found = std::ranges::find(*ids.mutable_hosts(), host_nqn, &stored::SecretIds::Host::nqn);
  const bool is_new = found == ids.mutable_hosts()->end();
  if (is_new && ids.ByteSizeLong() >= kMaxSecretIdsBytes) {
    return make_error(ErrorCode::kConflict,
                      "the secrets of {} hosts have been replaced, which is the limit: give the host a new NQN",
                      ids.hosts_size());
  }
  stored::SecretIds::Host& host = is_new ? *ids.add_hosts() : *found;
  host.set_nqn(host_nqn);
  host.set_id(id);
  name.empty() ? store_.stage_put(kSecretIdsKey, ids) : update_tenant(tenants_.at(name).record);
  return {};
}

void TenantTable::remove_volume(const stored::Volume& volume) {
  if (volume.tenant().empty()) return;
  Tenant& tenant = tenants_.at(volume.tenant());
  STREW_CHECK(tenant.volume_ids.erase(VolumeId{volume.record().id()}) == 1);
  if (volume.has_deletion()) return;
  --tenant.volume_count;
  tenant.provisioned_bytes -= volume.record().size_bytes();
}

void TenantTable::add_volume(const stored::Volume& volume) {
  if (volume.tenant().empty()) return;
  Tenant& tenant = tenants_.at(volume.tenant());
  STREW_CHECK(tenant.volume_ids.insert(VolumeId{volume.record().id()}).second);
  if (volume.has_deletion()) return;
  ++tenant.volume_count;
  tenant.provisioned_bytes += volume.record().size_bytes();
}

}  // namespace strew
