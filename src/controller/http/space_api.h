// GET /v1/space: what the cluster's space is used for (docs/api.md).
#pragma once

#include "controller/control_state.h"
#include "controller/http/api_json.h"

namespace strew::api {

// It yields to other requests.
Task<Json> describe_space(const ControlState& state);

}  // namespace strew::api
