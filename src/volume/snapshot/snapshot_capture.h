// Stores the acknowledged content of a volume at one instant under a root of its own. Writes go on meanwhile.
#pragma once

#include "volume/volume.h"

namespace strew {

// Returns the encoded root. Its chunks are shared until a listing of the catalog shows whether it was stored there.
Task<Result<Buffer>> capture_snapshot(Volume& volume, TimePoint deadline);

}  // namespace strew
