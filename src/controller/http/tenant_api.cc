#include "controller/http/tenant_api.h"

#include "controller/http/client_reports.h"
#include "controller/http/credential_api.h"
#include "controller/http/limits_api.h"
#include "controller/http/record_confirmation.h"
#include "controller/http/volume_api.h"
#include "protocol/volume_name.h"

namespace strew::api {
namespace {

constexpr uint64_t kMinSizeLimitBytes = kMiB;  // Below it, a forgotten unit is the likely cause.
constexpr size_t kDescribedRecordsPerYield = 10'000;

Json describe_tenant(const ControlState& state, const TenantTable::Tenant& tenant) {
  uint64_t live_bytes = 0;
  uint64_t snapshot_bytes = 0;
  uint64_t stored_bytes = 0;
  uint64_t deleted_bytes = 0;
  size_t outdated_count = 0;
  for (const VolumeId id : tenant.volume_ids) {
    const VolumeCatalog::Volume& volume = *state.catalog.find_volume(id);
    const auto& usage = volume.durable.usage();
    if (!is_usage_current(state, volume)) ++outdated_count;
    (volume.is_deleted() ? deleted_bytes : stored_bytes) += usage.stored_bytes();
    if (volume.is_deleted()) continue;
    live_bytes += usage.live_bytes();
    snapshot_bytes += usage.snapshot_bytes();
  }
  const wire::VolumeTraffic& traffic = tenant.traffic;
  return {{"name", tenant.record.name()},
          {"created_unix_seconds", tenant.record.created_unix_seconds()},
          {kSizeLimitField, describe_limit(tenant.record.size_limit_bytes())},
          {kVolumeLimitField, describe_limit(tenant.record.volume_limit())},
          {"volume_count", tenant.volume_count},
          {"provisioned_bytes", tenant.provisioned_bytes},
          {"live_bytes", live_bytes},
          {"snapshot_bytes", snapshot_bytes},
          {"stored_bytes", stored_bytes},
          {"deleted_bytes", deleted_bytes},
          {"outdated_volume_count", outdated_count},
          {"reads", {{"request_count", traffic.read_count()}, {"total_bytes", traffic.read_bytes()}}},
          {"writes", {{"request_count", traffic.write_count()}, {"total_bytes", traffic.written_bytes()}}}};
}

Result<Json> describe_tenant(const ControlState& state, const std::string& name) {
  ASSIGN_OR_RETURN(const auto* tenant, state.catalog.get_tenants().find_tenant(name));
  return describe_tenant(state, *tenant);
}

Result<stored::Tenant> parse_quotas(const Json& body, stored::Tenant record) {
  ASSIGN_OR_RETURN(const uint64_t size_limit_bytes,
                   get_limit_field(body, kSizeLimitField, record.size_limit_bytes(), kMinSizeLimitBytes, INT64_MAX));
  ASSIGN_OR_RETURN(const uint64_t volume_limit,
                   get_limit_field(body, kVolumeLimitField, record.volume_limit(), 1, kMaxVolumeCount));
  record.set_size_limit_bytes(size_limit_bytes);
  record.set_volume_limit(volume_limit);
  return record;
}

}  // namespace

Result<std::string> choose_tenant(const Command& command, const std::string& default_tenant) {
  const std::string& caller_tenant = command.get_caller_tenant();
  const Json field = command.get_body().value("tenant", Json(caller_tenant.empty() ? default_tenant : caller_tenant));
  if (!field.is_string()) return make_error(ErrorCode::kInvalidArgument, "tenant must be a string");
  if (field != caller_tenant) RETURN_IF_ERROR(check_caller_has_no_tenant(command, "act for another tenant"));
  return field.get<std::string>();
}

Result<> check_caller_has_no_tenant(const Command& command, std::string_view action) {
  if (command.get_caller_tenant().empty()) return {};
  return make_error(ErrorCode::kPermissionDenied, "a token of tenant {} cannot {}", command.get_caller_tenant(),
                    action);
}

// A deleted volume without clones counts only with its snapshots, which a restoration brings back. The trash frees the
// rest when the cluster is full.
Result<> check_retained_bytes(const ControlState& state, const std::vector<const VolumeCatalog::Volume*>& volumes) {
  std::set<std::string> names;
  for (const VolumeCatalog::Volume* volume : volumes) names.insert(volume->durable.tenant());
  names.erase("");
  for (const std::string& name : names) {
    const TenantTable::Tenant& tenant = state.catalog.get_tenants().get_tenants().at(name);
    const uint64_t limit_bytes = tenant.record.size_limit_bytes();
    if (limit_bytes == 0) continue;
    uint64_t retained_bytes = 0;
    for (const VolumeId id : tenant.volume_ids) {
      const VolumeCatalog::Volume& volume = *state.catalog.find_volume(id);
      const auto& usage = volume.durable.usage();
      retained_bytes += volume.is_deleted() && state.catalog.has_clones(volume)
                            ? usage.stored_bytes() - std::min(usage.stored_bytes(), usage.garbage_bytes())
                            : usage.snapshot_bytes();
    }
    if (retained_bytes <= limit_bytes) continue;
    return make_error(ErrorCode::kConflict,
                      "the snapshots and deleted volumes of tenant {} retain {} bytes, which exceeds its quota of {}: "
                      "delete snapshots, or flatten the clones of deleted volumes",
                      name, retained_bytes, limit_bytes);
  }
  return {};
}

Task<Result<Json>> handle_tenant_query(const ControlState& state, const wire::ApiRequest& request) {
  const std::map<std::string, TenantTable::Tenant>& tenants = state.catalog.get_tenants().get_tenants();
  if (!tenants.empty()) co_await wait_for_first_usages(state);
  const std::string& caller_tenant = request.sender().tenant();
  if (request.path().starts_with(kTenantPathPrefix)) {
    const std::string name = request.path().substr(kTenantPathPrefix.size());
    if (caller_tenant.empty() || caller_tenant == name) co_return describe_tenant(state, name);
    co_return make_error(ErrorCode::kNotFound, "tenant {} does not exist", quote_name(name));
  }
  Json descriptions = Json::array();
  size_t record_count = 0;
  for (auto entry = tenants.begin(); entry != tenants.end();) {
    const std::string name = entry->first;
    if (caller_tenant.empty() || caller_tenant == name) {
      descriptions.push_back(describe_tenant(state, entry->second));
      record_count += 10 + entry->second.volume_ids.size();
    }
    if (record_count >= kDescribedRecordsPerYield) co_await yield_to_io();
    record_count %= kDescribedRecordsPerYield;
    entry = tenants.upper_bound(name);
  }
  co_return descriptions;
}

Task<Result<Json>> handle_tenant_creation(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(stored::Tenant record, parse_quotas(command.get_body(), {}));
  CO_ASSIGN_OR_RETURN(*record.mutable_name(), get_name_field(command.get_body()));
  record.set_created_unix_seconds(command.get_request().unix_seconds());
  // An earlier leader would give a host other secrets for its next volume.
  if (state.registry.get_active_version() >= kSecondClusterVersion)
    record.mutable_secret_ids()->set_default_id(state.credentials.generate_id());
  CO_RETURN_IF_ERROR(command.apply([&] { return state.catalog.get_tenants().add_tenant(record); }));
  co_return describe_tenant(state, record.name());
}

Task<Result<Json>> handle_tenant_change(ControlState& state, Command& command) {
  const std::string& name = command.get_parameters().name;
  const auto change_quotas = [&]() -> Result<> {
    ASSIGN_OR_RETURN(const auto* tenant, state.catalog.get_tenants().find_tenant(name));
    ASSIGN_OR_RETURN(const stored::Tenant record, parse_quotas(command.get_body(), tenant->record));
    state.catalog.get_tenants().update_tenant(record);
    return {};
  };
  CO_RETURN_IF_ERROR(command.apply(change_quotas));
  co_return describe_tenant(state, name);
}

// A token that outlived its tenant would see the volumes of the next tenant of that name.
Task<Result<Json>> handle_tenant_deletion(ControlState& state, Command& command) {
  const std::string& name = command.get_parameters().name;
  co_return command.apply_deletion([&]() -> Result<Json> {
    ASSIGN_OR_RETURN(Json description, describe_tenant(state, name));
    for (const auto& [token_name, token] : state.tokens.get_tokens()) {
      if (token.tenant() == name)
        return make_error(ErrorCode::kConflict, "tenant {} has the token {}: revoke it first", name, token_name);
    }
    RETURN_IF_ERROR(state.catalog.get_tenants().delete_tenant(name));
    return description;
  });
}

Task<Result<Json>> handle_volume_assignment(ControlState& state, Command& command) {
  CO_RETURN_IF_ERROR(check_caller_has_no_tenant(command, "assign volumes"));
  if (!command.get_body().contains("tenant"))
    co_return make_error(ErrorCode::kInvalidArgument, "tenant must be a name, or an empty string for none");
  CO_ASSIGN_OR_RETURN(const std::string tenant, choose_tenant(command, ""));
  CO_ASSIGN_OR_RETURN(const auto* volume, command.find_volume());
  const auto assign_volume = [&]() -> Result<> {
    const std::string former_tenant = volume->durable.tenant();
    RETURN_IF_ERROR(state.catalog.assign_volume(*volume, tenant));
    if (!former_tenant.empty() && former_tenant != tenant) state.credentials.revoke_all_access(*volume);
    return {};
  };
  CO_RETURN_IF_ERROR(command.apply(assign_volume));
  Json description = describe_volume(state, *volume);
  // This also holds for a command that is repeated after an unconfirmed revocation.
  if (volume->get_record().revocation_count() != 0) {
    CO_RETURN_IF_ERROR(co_await confirm_record(state, command.get_volume_id(), /*awaits_revoked_writes=*/true));
    CO_RETURN_IF_ERROR(co_await close_revoked_connections(state, command.get_volume_id()));
  }
  co_return description;
}

}  // namespace strew::api
