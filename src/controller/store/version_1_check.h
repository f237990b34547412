// Format version 1 has no digest, so a key that etcd has lost must be found from the other keys.
#pragma once

#include "base/result.h"
#include "controller/store/state_image.h"

namespace strew {

// Returns kDataLoss if a volume or a journal has no key, and the state does not prove that it was deleted.
Result<> check_version_1_state(const StateImage& image);
// For a state that failed the check and is used anyway: no volume that it lacks counts as deleted.
Result<> mark_absent_volumes_unproven(StateImage& image);

}  // namespace strew
