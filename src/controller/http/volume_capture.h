// Obtains roots with the content that one or several volumes had at one instant.
//
// With several owners, each first holds back the volume's new writes. The instant is when the last hold has been
// confirmed. Only then is any volume captured, which ends its hold.
//
// Invariants:
// - Each volume had one epoch, and so one owner or none, from before the instant until its root is returned.
// - Each capture follows the instant, and precedes the start of every write that arrived after it.
#pragma once

#include "controller/control_state.h"

namespace strew::api {

// Returns for each volume a snapshot with its root, size_bytes and live_bytes, which the caller stores without
// suspending. known_content_version is for a single volume. With it, the snapshot also has a content_version, and no
// root if the two are equal.
Task<Result<std::vector<stored::Snapshot>>> capture_volumes(
    ControlState& state, std::vector<const VolumeCatalog::Volume*> volumes,
    std::optional<uint64_t> known_content_version = std::nullopt);

}  // namespace strew::api
