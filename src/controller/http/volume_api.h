// The API's routes for volumes (docs/api.md).
#pragma once

#include "controller/control_state.h"
#include "controller/http/api_json.h"

namespace strew::api {

inline constexpr std::string_view kVolumePathPrefix = "/v1/volumes/";

Json describe_volume(const ControlState& state, const VolumeCatalog::Volume& volume);
// For GET /v1/volumes. It yields to other requests, and lists every selected volume that keeps its name throughout.
Task<Result<std::string>> serialize_volumes(const ControlState& state, std::string query_json);
Result<Json> create_volume(ControlState& state, const wire::ApiRequest& request);
// request.path() starts with kVolumePathPrefix.
Task<Result<Json>> handle_volume_request(ControlState& state, const wire::ApiRequest& request);

}  // namespace strew::api
