// The API's routes for the TLS credentials of volumes (docs/api.md).
#pragma once

#include "controller/control_state.h"
#include "controller/http/api_json.h"

namespace strew::api {

inline constexpr std::string_view kCredentialsPathPrefix = "/v1/credentials/";

// request.path() starts with kCredentialsPathPrefix.
Result<Json> handle_credentials_request(ControlState& state, const wire::ApiRequest& request);

}  // namespace strew::api
