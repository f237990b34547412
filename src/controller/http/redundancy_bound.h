// An upper bound on the redundancy that any acknowledged write has lost. What is not known counts as damaged.
#pragma once

#include "controller/control_state.h"

namespace strew {

// How many fewer machine failures the worst chunk or journal batch survives than with full redundancy.
struct LostFragmentCounts {
  size_t reported_count = 0;  // By the faults that have been reported or detected.
  size_t max_count = 0;       // If all that is not reported or not checked yet is damaged too.
};

LostFragmentCounts count_lost_fragments(const ControlState& state, const PlacementSummary& summary);

}  // namespace strew
