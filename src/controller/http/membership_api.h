// The API's routes for disks and machines (docs/api.md), and the conditions under which it refuses a change.
#pragma once

#include "controller/http/command.h"

namespace strew::api {

std::string get_disk_state_name(const ControlState& state, const DiskEntry& disk);

// For GET /v1/disks. It yields to other requests, so a long list is no snapshot.
Task<std::string> serialize_disks(ControlState& state);
// Returns kNotFound if the request is for another route.
Task<Result<Json>> handle_membership_query(ControlState& state, const wire::ApiRequest& request);

// These two take either method of their routes.
Task<Result<Json>> handle_disk_command(ControlState& state, Command& command);
Task<Result<Json>> handle_device_command(ControlState& state, Command& command);

Task<Result<Json>> handle_machine_change(ControlState& state, Command& command);
Task<Result<Json>> handle_rebalance_request(ControlState& state, Command& command);
Task<Result<Json>> handle_placement_rebalance_request(ControlState& state, Command& command);
Task<Result<Json>> handle_gateway_removal(ControlState& state, Command& command);

}  // namespace strew::api
