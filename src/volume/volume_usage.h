// The space that a volume takes, before coding and without its index.
#pragma once

#include "volume/volume.h"

namespace strew {

struct VolumeUsage {
  uint64_t live_bytes = 0;      // What reads can return, inherited blocks included.
  uint64_t stored_bytes = 0;    // Its own chunks, with garbage and snapshots.
  uint64_t snapshot_bytes = 0;  // The part of stored_bytes that only snapshots refer to.

  bool operator==(const VolumeUsage&) const = default;
};

inline VolumeUsage get_usage(Volume& volume) {
  const VolumeIndex& index = volume.get_state().get_index();
  const SharedChunks& shared = volume.get_shared_chunks();
  const uint64_t memtable_blocks = volume.get_state().get_memtable().size();
  const uint64_t own_blocks =
      index.get_stored_blocks() - std::min(index.get_stored_blocks(), shared.get_inherited_blocks());
  return {(index.get_live_blocks() + volume.get_state().get_new_block_count()) * kBlockBytes,
          (own_blocks + memtable_blocks + shared.get_snapshot_blocks()) * kBlockBytes,
          shared.get_snapshot_blocks() * kBlockBytes};
}

}  // namespace strew
