// Issues, lists, revokes and checks the TLS credentials of volumes. It handles only usernames, and never a key.
#pragma once

#include "controller/api_json.h"
#include "controller/control_state.h"

namespace strew {

inline constexpr std::string_view kCredentialsPathPrefix = "/v1/credentials/";
inline constexpr int kMaxCredentialsPerVolume = 16;

// request.path() starts with kCredentialsPathPrefix.
Result<api::Json> handle_credentials_request(ControlState& state, const wire::ApiRequest& request);

wire::CheckCredentialsResponse check_credentials(const ControlState& state,
                                                 const wire::CheckCredentialsRequest& request);

}  // namespace strew
