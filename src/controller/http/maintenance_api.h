// The API's routes for racks, and for the maintenance of gateways (docs/api.md).
#pragma once

#include "controller/http/command.h"

namespace strew::api {

inline constexpr std::string_view kRackPathPrefix = "/v1/racks/";

Json describe_racks(const ControlState& state);
Task<Result<Json>> handle_rack_query(const ControlState& state, std::string name);
Task<Result<Json>> handle_rack_change(ControlState& state, Command& command);
Task<Result<Json>> handle_gateway_change(ControlState& state, Command& command);

// Empty for an unknown rack. Labels that differ only by case are one rack.
std::set<MachineId> list_rack_machines(const ControlState& state, const std::string& name);

}  // namespace strew::api
