// Each recovery of the control state starts a new epoch. Terms and control versions carry it in their leading digits,
// so whatever compares or stores one of them also compares or stores the epoch.
#pragma once

#include <cstdint>

namespace strew {

inline constexpr uint64_t kControlEpochStride = 1'000'000'000'000;

constexpr uint64_t get_control_epoch(uint64_t term_or_version) { return term_or_version / kControlEpochStride; }

}  // namespace strew
