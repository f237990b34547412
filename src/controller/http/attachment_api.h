// The API of the NVMe hosts that may use a volume. Each request can be repeated.
#pragma once

#include "controller/http/command.h"

namespace strew::api {

inline constexpr std::string_view kAttachmentsPathPrefix = "/v1/attachments/";

// The reply has no secret.
Result<Json> handle_attachments_query(const ControlState& state, const wire::ApiRequest& request);
Task<Result<Json>> handle_attach_request(ControlState& state, Command& command);
// Succeeds once no write of the host can still take effect, also if it was not attached. With the field `users`, the
// host stays attached while it has other users.
Task<Result<Json>> handle_detach_request(ControlState& state, Command& command);

}  // namespace strew::api
