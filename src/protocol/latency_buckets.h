// The buckets of the latency histograms in gateway heartbeats.
#pragma once

#include <array>

#include "base/units.h"

namespace strew {

// Inclusive upper bounds. A histogram has one more bucket, for longer requests.
inline constexpr auto kLatencyBucketBounds = std::to_array<Duration>(
    {100us, 200us, 350us, 500us, 750us, 1ms, 1500us, 2ms, 3ms, 5ms, 7500us, 10ms, 20ms, 50ms, 100ms, 500ms, 2s, 10s});

}  // namespace strew
