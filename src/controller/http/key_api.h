// The progress of a rotation of the cluster key, and the gateway keys.
#pragma once

#include "controller/http/command.h"

namespace strew::api {

Task<Result<Json>> handle_key_query(ControlState& state);
Task<Result<Json>> handle_gateway_key_issue(ControlState& state, Command& command);
Task<Result<Json>> handle_gateway_key_revocation(ControlState& state, Command& command);

}  // namespace strew::api
