// One simulation whose faults exceed the fault bound: the seed chooses stripes that fall below 8 fragments.
#pragma once

#include "tests/simulation/harness/random_run.h"

namespace strew {

// After each round of faults it requires that:
// - no read of a volume or a snapshot returns old or wrong data;
// - a read fails only for a block of a destroyed stripe, or of a volume that had an index chunk destroyed;
// - the API lists exactly the bytes that fail;
// - no chunk from before the loss is deleted until the loss is accepted;
// - the acceptance loses no further block, and makes the volume writable.
// At the end the cluster must have health "ok", 12 valid fragments of each chunk, and no other fragment.
RunReport run_loss_simulation(uint64_t seed, const RandomRunSettings& settings = {});

}  // namespace strew
