// The API's routes for the trash (docs/api.md), and its periodic work.
#pragma once

#include "controller/http/command.h"

namespace strew::api {

// Returns one page of the trash, oldest first. The purged volumes that clones still need may precede it.
Task<wire::ApiResponse> serialize_deleted_volumes(const ControlState& state, const wire::ApiRequest& request,
                                                  bool includes_purged);

Task<Result<Json>> handle_trash_restoration(ControlState& state, Command& command);
Task<Result<Json>> handle_trash_entry_purge(ControlState& state, Command& command);
// Purges the entries that existed when the request was bound.
Task<Result<Json>> handle_trash_purge(ControlState& state, Command& command);

// Purges the entries that have expired, and those whose space is needed. Called at each tick of a serving leader.
void maintain_trash(ControlState& state);

}  // namespace strew::api
