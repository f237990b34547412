// The systematic 8+4 Reed-Solomon code, on ISA-L's vector kernels.
#pragma once

#include <array>
#include <cstdint>

#include "erasure/geometry.h"

namespace strew {

// One pointer per fragment, each to size_bytes bytes. Only the fragments that a call uses need to be set.
using StripePointers = std::array<uint8_t*, kFragmentCount>;

// Computes fragments 8 to 11 from fragments 0 to 7.
void encode_reed_solomon(const StripePointers& stripe, size_t size_bytes);

// Computes the targets from the first 8 sources. Requires 8 or more sources, none of which is a target.
void decode_reed_solomon(const StripePointers& stripe, size_t size_bytes, FragmentSet sources, FragmentSet targets);

// Returns the factor of source in the decode of target. Requires exactly 8 sources, which include source and not
// target.
uint8_t get_decode_factor(FragmentSet sources, size_t source, size_t target);

}  // namespace strew
