// What the controller and the gateways both need to know about volumes and their journals.
#pragma once

#include <string_view>

#include "base/units.h"

namespace strew {

// The catalog stores a volume's root up to this size, and the roots of all of its snapshots up to this size again.
inline constexpr size_t kMaxCatalogRootBytes = 500 * kKiB;
// The longest that a write waits for a group snapshot.
inline constexpr Duration kMaxWriteHoldDuration = 500ms;

// An encoded root of format version 1 without extents. All other roots are opaque to the controller.
inline constexpr std::string_view kEmptyRoot = "\x08\x01";

}  // namespace strew
