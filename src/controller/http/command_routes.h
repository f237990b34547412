// The table of the API's routes that change something. POST /v1/recovery is answered outside a term (controller.cc).
#pragma once

#include "controller/http/command.h"

namespace strew::api {

const std::vector<CommandRoute>& get_command_routes();
// Binds the request or executes it. It may stage changes.
Task<Result<wire::ApiResponse>> handle_command(ControlState& state, const wire::ApiRequest& request);

}  // namespace strew::api
