// The API's routes for tenants (docs/tenants.md).
#pragma once

#include "controller/http/command.h"

namespace strew::api {

inline constexpr std::string_view kTenantPathPrefix = "/v1/tenants/";
inline constexpr char kSizeLimitField[] = "size_limit_bytes";
inline constexpr char kVolumeLimitField[] = "volume_limit";

// Returns the tenant of what the request creates: that of its token or its body, or else default_tenant.
Result<std::string> choose_tenant(const Command& command, const std::string& default_tenant);
// Returns kPermissionDenied for a tenant's token. action completes "cannot".
Result<> check_caller_has_no_tenant(const Command& command, std::string_view action);
// For a request that takes a snapshot of these volumes, or clones them. Returns kConflict while the snapshots and the
// deleted volumes of one of their tenants retain more than its size quota.
Result<> check_retained_bytes(const ControlState& state, const std::vector<const VolumeCatalog::Volume*>& volumes);

Task<Result<Json>> handle_tenant_query(const ControlState& state, const wire::ApiRequest& request);
Task<Result<Json>> handle_tenant_creation(ControlState& state, Command& command);
Task<Result<Json>> handle_tenant_change(ControlState& state, Command& command);
Task<Result<Json>> handle_tenant_deletion(ControlState& state, Command& command);
Task<Result<Json>> handle_volume_assignment(ControlState& state, Command& command);

}  // namespace strew::api
