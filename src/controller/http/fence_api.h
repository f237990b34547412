// Fencing a volume.
#pragma once

#include "controller/http/command.h"
#include "controller/http/gateway_calls.h"

namespace strew::api {

// Requires an attached volume. Returns kBusy during a takeover.
Result<std::string> find_owner_address(const ControlState& state, const VolumeCatalog::Volume& volume);

// Succeeds when no request of a session from before the volume's latest fence can take effect. Otherwise returns kBusy.
Task<Result<>> confirm_fence(ControlState& state, VolumeId id);
// Records a fence of each volume in the path, once for each request. Succeeds when no request of an earlier session can
// take effect any more. Until then it returns kBusy, and the HTTP server repeats it.
Task<Result<>> fence_volume(ControlState& state, Command& command, Command::Step step);

// Succeeds when the owner that record names can acknowledge no further write. Until then it returns kBusy.
Task<Result<>> fence_deleted_volume(ControlState& state, wire::VolumeRecord record);
// Fences the deleted volumes whose requests may have ended, also those of earlier terms. It never returns.
Task<> complete_deletions(ControlState& state);

}  // namespace strew::api
