// The API's routes for disks and machines (docs/api.md), and the conditions under which it refuses a change.
//
// Invariant: every change is idempotent, so a request may be repeated after an unknown outcome.
#pragma once

#include "controller/control_state.h"
#include "controller/http/api_json.h"

namespace strew::api {

inline constexpr std::string_view kMachinePathPrefix = "/v1/machines/";

std::string get_disk_state_name(const ControlState& state, const DiskEntry& disk);

// For GET /v1/disks. It yields to other requests, so a long list is no snapshot.
Task<std::string> serialize_disks(ControlState& state);
// Returns nothing if the request is for another route.
std::optional<Result<Json>> route_membership_request(ControlState& state, const wire::ApiRequest& request);
// For GET and PATCH of kMachinePathPrefix followed by a name.
Task<Result<Json>> handle_machine_request(ControlState& state, const wire::ApiRequest& request);

}  // namespace strew::api
