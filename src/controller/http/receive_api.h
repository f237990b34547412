// The API's routes for `snapshot receive` (docs/api.md).
//
// Invariant: each step after the start names its receive, and is checked against the volume's record when it commits.
// So a late or repeated request of one receive never acts on another, or on a volume that has returned to its users.
#pragma once

#include "controller/http/command.h"

namespace strew::api {

inline constexpr std::string_view kReceiveCommitPattern = "/v1/receives/VOLUME/commit";
inline constexpr std::string_view kReceiveAbortPattern = "/v1/receives/NAME";

// Returns kConflict if a volume of the command is receiving, and the command would publish or change its content.
Result<> check_receives_allow(const Command& command);

Task<Result<Json>> handle_full_receive_start(ControlState& state, Command& command);
Task<Result<Json>> handle_incremental_receive_start(ControlState& state, Command& command);
Task<Result<Json>> handle_receive_commit(ControlState& state, Command& command);
Task<Result<Json>> handle_receive_abort(ControlState& state, Command& command);

}  // namespace strew::api
