// The tenants, their quotas, and what their volumes count against those.
//
// Invariants:
// - The tenant of every volume record exists, also that of a deleted one.
// - A change that raises a tenant's volume_count or provisioned_bytes leaves it within its limit. Deleted volumes count
//   for neither.
#pragma once

#include <map>
#include <set>

#include "controller/store/leader_store.h"
#include "placement/ids.h"
#include "protocol/journal_service.pb.h"

namespace strew {

class TenantTable {
 public:
  static constexpr size_t kMaxTenantCount = 10'000;

  struct Tenant {
    stored::Tenant record;
    std::set<VolumeId> volume_ids;  // With the deleted ones.
    uint64_t volume_count = 0;
    uint64_t provisioned_bytes = 0;
    wire::VolumeTraffic traffic;  // Since the start of this term.
  };

  explicit TenantTable(LeaderStore& store) : store_(store) {}

  Task<Result<>> load();
  const std::map<std::string, Tenant>& get_tenants() const { return tenants_; }
  // The pointer is valid until the tenant is deleted.
  Result<const Tenant*> find_tenant(const std::string& name) const;
  Result<> add_tenant(const stored::Tenant& record);
  // Requires an existing tenant. A limit below its usage only prevents growth.
  void update_tenant(const stored::Tenant& record);
  Result<> delete_tenant(const std::string& name);

  // An empty name has no limits.
  Result<> check_quota(const std::string& name, uint64_t added_volume_count, uint64_t added_bytes) const;
  // For a change that gives the tenant a further volume record.
  Result<> check_deleted_volume_count(const std::string& name) const;

  // Returns the secret_tenant of an attachment by a token of that tenant: its name, and then "/ID" unless the ID is 0.
  Result<std::string> get_secret_scope(const std::string& name, const std::string& host_nqn) const;
  // Requires that the tenant exists, or that name is empty.
  Result<> set_host_secret_id(const std::string& name, const std::string& host_nqn, uint64_t id);

  // These two bracket each change of a volume's tenant, size or deletion.
  void remove_volume(const stored::Volume& volume);
  void add_volume(const stored::Volume& volume);
  wire::VolumeTraffic& get_traffic(const std::string& name) { return tenants_.at(name).traffic; }

 private:
  LeaderStore& store_;
  std::map<std::string, Tenant> tenants_;
  stored::SecretIds operator_secret_ids_;  // For tokens without a tenant.
};

}  // namespace strew
