// How much client data of a release up to 0.2.0 the disks may still hold without encryption.
#pragma once

#include "controller/control_state.h"

namespace strew {

// An upper bound, for the disks that are not removed.
uint64_t count_plaintext_bytes(const ControlState& state);
// Returns a notice for status, which is empty if there is no plaintext.
std::string describe_plaintext(const ControlState& state);

}  // namespace strew
