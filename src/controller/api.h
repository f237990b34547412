// The JSON API (docs/api.md).
#pragma once

#include "controller/api_json.h"
#include "controller/control_state.h"

namespace strew {

// May stage changes. The caller waits for them to commit before it replies.
Task<Result<wire::ApiResponse>> handle_api_request(ControlState& state, const wire::ApiRequest& request);

api::Json describe_volume(const ControlState& state, const VolumeCatalog::Volume& volume);
std::unexpected<Error> make_route_error(const wire::ApiRequest& request);

}  // namespace strew
