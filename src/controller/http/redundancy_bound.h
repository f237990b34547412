// An upper bound on the redundancy that any acknowledged write has lost. What is not known counts as damaged.
#pragma once

#include "controller/control_state.h"

namespace strew {

// A gateway's report, which comes every 250 ms, confirms redundancy for this long.
inline constexpr Duration kMaxReportAge = 1s;

// Returns how many fewer machine failures the worst chunk or journal batch may survive than with full redundancy.
size_t count_max_lost_fragments(const ControlState& state, const PlacementSummary& summary);

}  // namespace strew
