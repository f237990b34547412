// Chooses short chunks for GC to rewrite as full ones, which a rebuild reads fewer bytes for (journal/design/codes.md).
//
// This is optional work, so its cost is bounded: it waits until a chunk has outlived the data that is overwritten soon,
// it stays within a bandwidth, and it skips a volume whose short chunks are a negligible part of it.
#pragma once

#include <map>
#include <vector>

#include "volume/volume.h"

namespace strew {

// Returns a prefix of the candidates with about max_blocks live blocks, or none if merging them into chunks of code
// would save a rebuild too little. volume_blocks is the number of blocks in all chunks of their volume.
std::vector<ChunkUsage> select_merged_chunks(std::vector<ChunkUsage> candidates, Code code, uint32_t chunk_blocks,
                                             uint64_t max_blocks, uint64_t volume_blocks);

class ShortChunkMerger {
 public:
  explicit ShortChunkMerger(VolumeContext& context) : context_(context) {}

  // Returns whether the volume's round has chunks for find_victims to examine.
  bool update_round(Volume& volume);
  // Charges the result to the bandwidth limit.
  Task<std::vector<ChunkUsage>> find_victims(Volume& volume);
  void remove_detached_volumes(const VolumeMap& volumes);

 private:
  // A round starts every merge_age, and covers the chunks that existed at the start of the round before.
  struct Round {
    TimePoint end_time = TimePoint::min();
    uint64_t next_serial = 0;
    uint64_t end_serial = 0;
    uint64_t next_end_serial = 0;
  };

  VolumeContext& context_;
  std::map<VolumeId, Round> rounds_;
};

}  // namespace strew
