// Passes over a volume's whole index, as background access. Each address is seen once, as of some moment during the
// pass.
#pragma once

#include "volume/volume.h"

namespace strew {

using ChunkMap = SerialMap<Chunk>;

// Visits the extents of all kinds in address order.
Task<Result<>> scan_all_extents(const VolumeIndex& index, absl::FunctionRef<void(const Extent&)> visit);
// Visits the stored extents in address order.
Task<Result<>> scan_index(const VolumeIndex& index, absl::FunctionRef<void(const Extent&)> visit);
inline Task<Result<>> scan_index(Volume& volume, absl::FunctionRef<void(const Extent&)> visit) {
  return scan_index(volume.get_state().get_index(), visit);
}

// Returns every data chunk that the index refers to throughout the call, and perhaps some others.
Task<Result<ChunkMap>> list_data_chunks(const VolumeIndex& index);

// Returns the chunks that hold a root's index: those that it lists, and those of its segments. base is the root's.
Task<Result<std::vector<Chunk>>> list_index_chunks(wire::VolumeRoot root, std::shared_ptr<IndexBase> base);
// The same, for the root that the volume has at some moment during the call.
Task<Result<std::vector<Chunk>>> list_index_chunks(Volume& volume);

// Returns, in serial order, every chunk of the volume that it or one of its snapshots refers to throughout the call,
// and perhaps some others. A clone leaves out the chunks of its parent. Returns kBusy while the snapshots are not
// known.
Task<Result<std::vector<Chunk>>> list_chunks(Volume& volume);

}  // namespace strew
