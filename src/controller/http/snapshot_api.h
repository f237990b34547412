// The API's routes for snapshots, rollbacks and clones (docs/api.md).
#pragma once

#include "controller/control_state.h"
#include "controller/http/api_json.h"

namespace strew::api {

inline constexpr std::string_view kSnapshotPathPrefix = "/v1/snapshots/";

Task<Result<Json>> handle_snapshot_request(ControlState& state, const wire::ApiRequest& request);

}  // namespace strew::api
