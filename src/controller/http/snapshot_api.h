// The API's routes for snapshots, rollbacks and clones (docs/api.md).
#pragma once

#include "controller/http/command.h"

namespace strew::api {

inline constexpr std::string_view kSnapshotPathPrefix = "/v1/snapshots/";
// A request that has waited this long for a gateway returns kBusy, and the HTTP server repeats it.
inline constexpr Duration kOwnerTimeout = 2500ms;
inline constexpr size_t kMaxOriginBytes = 128;

// Fails if another attempt at the capture is futile or too late.
Task<Result<>> wait_for_next_capture(const ControlState& state, const Command& command, Error error,
                                     TimePoint deadline);
// Fails if another attempt at the rollback is futile or too late.
Task<Result<>> request_release(ControlState& state, VolumeId id, TimePoint deadline);
// Asks the volume's owner to release it, unless that has requests of its own clients for it.
Task<Result<>> request_handoff(ControlState& state, const VolumeCatalog::Volume& volume);

// request.path() starts with kSnapshotPathPrefix.
Result<Json> handle_snapshot_query(const ControlState& state, const wire::ApiRequest& request);

Task<Result<Json>> handle_snapshot_creation(ControlState& state, Command& command);
Task<Result<Json>> handle_snapshot_deletion(ControlState& state, Command& command);
Task<Result<Json>> handle_rollback_request(ControlState& state, Command& command);
Task<Result<Json>> handle_clone_request(ControlState& state, Command& command);
// Clones the present content, through a snapshot that only the clones see.
Task<Result<Json>> handle_volume_clone_request(ControlState& state, Command& command);

}  // namespace strew::api
