// How the HTTP server passes one request to the leader: it repeats it until a deadline, and has a change bound first
// (command.h).
//
// Invariant: a change is sent only with a binding after whose creation the client was still waiting for the reply.
#pragma once

#include <functional>

#include "protocol/api_service.pb.h"
#include "protocol/controller_client.h"

namespace strew::api {

// Ends the error message of a change that no leader has bound, so that another controller may be asked.
inline constexpr std::string_view kUnsentRequestSuffix = "; nothing was changed";

// Returns true only if the client was waiting at some time after the call.
using ClientProbe = std::function<Task<bool>()>;

Task<Result<wire::ApiResponse>> call_leader(Runtime& runtime, ControllerClient& controller, wire::ApiRequest request,
                                            ClientProbe is_client_waiting);

}  // namespace strew::api
