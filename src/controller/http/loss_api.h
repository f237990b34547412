// The routes of the HTTP API that list and accept losses (docs/api.md).
#pragma once

#include "controller/http/command.h"

namespace strew::api {

Json describe_losses(const ControlState& state);

// For one volume, or for all if the path names none.
Task<Result<Json>> handle_loss_acceptance(ControlState& state, Command& command);
Task<Result<Json>> handle_loss_revert(ControlState& state, Command& command);

}  // namespace strew::api
