// The lookup of a volume in what a gateway knows itself, for when no controller answers.
#pragma once

#include <functional>
#include <optional>

#include "protocol/volume_service.pb.h"
#include "runtime/sync.h"

namespace strew {

using VolumeLocation = std::optional<wire::LocateVolumeResponse>;
using VolumeLookup = std::function<Task<VolumeLocation>(wire::LocateVolumeRequest)>;

}  // namespace strew
