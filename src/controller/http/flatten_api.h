// Flattening a clone. The catalog records only the result, so an interrupted attempt leaves an ordinary clone.
#pragma once

#include "controller/control_state.h"
#include "protocol/gateway.pb.h"

namespace strew::api {

// Has the owner continue, and removes the volume's parent if it has finished. The caller repeats it until is_complete.
Task<Result<wire::FlattenVolumeResponse>> flatten_volume(ControlState& state, VolumeId id);

}  // namespace strew::api
