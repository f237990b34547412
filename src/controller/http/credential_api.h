// The API's routes for the TLS credentials of volumes (docs/api.md).
#pragma once

#include "controller/http/command.h"

namespace strew::api {

inline constexpr std::string_view kCredentialsPathPrefix = "/v1/credentials/";

// request.path() starts with kCredentialsPathPrefix.
Result<Json> handle_credentials_query(const ControlState& state, const wire::ApiRequest& request);

Task<Result<Json>> handle_credential_issue(ControlState& state, Command& command);
Task<Result<Json>> handle_credential_revocation(ControlState& state, Command& command);

// Has each running gateway with TLS close the connections of the volume's revoked credentials. Returns kBusy until
// then.
Task<Result<>> close_revoked_connections(ControlState& state, VolumeId id);

}  // namespace strew::api
