#include "controller/http/tenant_api.h"

#include "controller/http/client_reports.h"
#include "controller/http/limits_api.h"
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
  CO_RETURN_IF_ERROR(command.apply([&] { return state.catalog.assign_volume(*volume, tenant); }));
  co_return describe_volume(state, *volume);
}

}  // namespace strew::api
