// The systematic 3+9 Reed-Solomon code of small journal batches.
#pragma once

#include "erasure/reed_solomon.h"

namespace strew {

// Of 12 fragments, this many remain after 5 rollbacks and with 4 unresponsive disks.
inline constexpr size_t kLowRateDataCount = 3;

// Computes the targets from the sources, which are exactly 3 other fragments.
void compute_low_rate_fragments(const StripePointers& stripe, size_t size_bytes, FragmentSet sources,
                                FragmentSet targets);

}  // namespace strew
