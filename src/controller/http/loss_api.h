// The routes of the HTTP API that list and accept losses (docs/api.md).
#pragma once

#include "controller/control_state.h"
#include "controller/http/api_json.h"

namespace strew::api {

// Returns nothing for a request of another route.
std::optional<Result<Json>> route_loss_request(ControlState& state, const wire::ApiRequest& request);

}  // namespace strew::api
