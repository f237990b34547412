// Routes the requests of the JSON API (docs/api.md), and answers those about the cluster as a whole.
#pragma once

#include "controller/control_state.h"
#include "protocol/api_service.pb.h"

namespace strew::api {

// May stage changes. The caller waits for them to commit before it replies.
Task<Result<wire::ApiResponse>> handle_request(ControlState& state, wire::ApiRequest request);

}  // namespace strew::api
