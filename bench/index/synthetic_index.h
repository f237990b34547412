// The index of a volume that random writes have aged, at the moment when an attach has the most to load.
#pragma once

#include "bench/index/payload_free_store.h"
#include "journal/format.pb.h"
#include "volume/settings.h"

namespace strew {

inline constexpr uint32_t kSyntheticEpoch = 1;

struct VolumeShape {
  VolumeId id{};
  uint64_t block_count = 0;
  // Longer extents than one block give as many chunks, segments and runs in less memory, but fewer pages.
  uint32_t extent_blocks = 1;
};

// Neighboring extents are in unrelated chunks, which are 45% to 100% live, as in GC's steady state. The runs hold 90%
// of the changes at which a merge is due for extents of one block.
Task<Result<wire::VolumeRoot>> write_synthetic_index(VolumeShape shape, VolumeSettings settings, ChunkStore& cluster,
                                                     DataChunkLedger& ledger);

}  // namespace strew
