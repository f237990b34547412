// Passes over a volume's whole index. Each address is seen once, as of some moment during the pass.
#pragma once

#include "volume/volume.h"

namespace strew {

// Visits the extents of all kinds in address order.
Task<Result<>> scan_all_extents(const VolumeIndex& index, absl::FunctionRef<void(const Extent&)> visit);
// Visits the stored extents in address order.
Task<Result<>> scan_index(const VolumeIndex& index, absl::FunctionRef<void(const Extent&)> visit);
inline Task<Result<>> scan_index(Volume& volume, absl::FunctionRef<void(const Extent&)> visit) {
  return scan_index(volume.get_state().get_index(), visit);
}

// Returns, in serial order, every chunk of the volume that it or one of its snapshots refers to throughout the call,
// and perhaps some others. A clone leaves out the chunks of its parent. Returns kBusy while the snapshots are not
// known.
Task<Result<std::vector<Chunk>>> list_chunks(Volume& volume);

}  // namespace strew
