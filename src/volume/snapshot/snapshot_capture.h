// Stores the acknowledged content of a volume at one instant under a root of its own. Writes go on meanwhile.
#pragma once

#include "volume/volume.h"

namespace strew {

// Returns the encoded root. Its chunks are shared until a listing of the catalog shows whether it was stored there.
// With a hold_id, it releases that WriteHold at the instant, and returns kBusy if the hold has ended earlier.
Task<Result<Buffer>> capture_snapshot(Volume& volume, TimePoint deadline, uint64_t hold_id = 0);
// Does the work that precedes the instant of a capture, so that a later one with a hold_id need not.
Task<Result<>> prepare_held_capture(Volume& volume, TimePoint deadline);

}  // namespace strew
