// The routes of the HTTP API that list and accept losses (docs/api.md).
#pragma once

#include "controller/http/command.h"

namespace strew::api {

inline constexpr std::string_view kLossPathPrefix = "/v1/losses/";

Json describe_losses(const ControlState& state);
// Returns a page of one of a volume's lists of ranges, from the volume's owner.
Task<Result<Json>> handle_loss_range_query(ControlState& state, const wire::ApiRequest& request);

// For one volume, or for all if the path names none.
Task<Result<Json>> handle_loss_acceptance(ControlState& state, Command& command);
Task<Result<Json>> handle_loss_revert(ControlState& state, Command& command);

}  // namespace strew::api
