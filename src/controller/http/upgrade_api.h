// The API's routes for a rolling upgrade (docs/upgrades.md).
#pragma once

#include "controller/http/command.h"

namespace strew::api {

Task<Result<Json>> handle_upgrade_query(ControlState& state);
// Raises the active version if every process that the cluster depends on supports a higher one.
Task<Result<Json>> handle_upgrade_finalization(ControlState& state, Command& command);
// For status. It does not wait for the other controllers.
std::vector<std::string> list_upgrade_notices(const ControlState& state);

}  // namespace strew::api
