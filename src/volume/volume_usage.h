// The space that a volume takes, before coding and without its index.
#pragma once

#include "volume/volume.h"

namespace strew {

struct VolumeUsage {
  uint64_t live_bytes = 0;      // What reads can return, inherited blocks included.
  uint64_t stored_bytes = 0;    // Its own chunks, with garbage and snapshots.
  uint64_t snapshot_bytes = 0;  // The blocks in stored_bytes that only snapshots refer to.
  uint64_t garbage_bytes = 0;   // The blocks in stored_bytes that nothing refers to.
  // The blocks in snapshot_bytes whose chunks no cloned snapshot refers to, as of snapshot_revision.
  uint64_t uncloned_snapshot_bytes = 0;
  uint64_t snapshot_revision = 0;

  bool operator==(const VolumeUsage&) const = default;
};

inline uint64_t get_live_bytes(Volume& volume) {
  return (volume.get_state().get_index().get_live_blocks() + volume.get_state().get_new_block_count()) * kBlockBytes;
}

// Returns nothing until the snapshots of a newly attached volume have been counted.
inline std::optional<VolumeUsage> find_usage(Volume& volume) {
  const SharedUsage& shared = volume.get_shared_chunks().get_usage();
  const std::optional<uint64_t> snapshot_only_blocks = shared.get_snapshot_only_blocks();
  if (!snapshot_only_blocks) return std::nullopt;
  const auto subtract = [](uint64_t total, uint64_t part) { return total - std::min(total, part); };
  const uint64_t indexed_blocks =
      subtract(volume.get_state().get_index().get_stored_blocks(), shared.get_inherited_chunk_blocks());
  const uint64_t unindexed_blocks =
      subtract(volume.get_shared_chunks().get_retained().get_stored_blocks(), shared.get_retained_chunk_blocks());
  const uint64_t stored_blocks = indexed_blocks + unindexed_blocks + volume.get_state().get_memtable().size();
  const uint64_t live_bytes = get_live_bytes(volume);
  const uint64_t own_live_blocks = subtract(live_bytes / kBlockBytes, shared.get_inherited_live_blocks());
  return VolumeUsage{live_bytes,
                     stored_blocks * kBlockBytes,
                     std::min(*snapshot_only_blocks, stored_blocks) * kBlockBytes,
                     subtract(stored_blocks, own_live_blocks + *snapshot_only_blocks) * kBlockBytes,
                     shared.get_uncloned_snapshot_only_blocks() * kBlockBytes,
                     shared.get_snapshot_revision()};
}

}  // namespace strew
