// The steps of moving live blocks to new chunks, for GC and for the compaction of snapshots.
#pragma once

#include <vector>

#include "volume/volume.h"

namespace strew {

struct LiveExtent {
  Extent extent;
  BufferChain data;  // Empty until it has been read.
};

// Requires disjoint extents in chunk and offset order. The data of those that cannot be read stays empty.
Task<> read_live_extents(Volume& volume, std::span<LiveExtent> live);

// Cuts the extents into groups of exactly group_blocks, apart from the last.
std::vector<std::vector<LiveExtent>> split_into_groups(std::vector<LiveExtent> live, uint64_t group_blocks);

// Appends the parts of target whose blocks the index still maps as source does, and that are not in pending. Requires
// that the base of the index has not been replaced since source was looked up. Returns whether any block has changed.
bool append_unchanged_parts(Volume& volume, const Extent& source, const Extent& target, const BlockSet& pending,
                            std::vector<Extent>& extents);

struct Relocation {
  Extent source;
  Extent target;  // For the same blocks.
};

// The one way to change where the index maps unchanged content. It commits one record with the parts of the targets
// that no applied or pending record has replaced, and returns whether there were any. It commits nothing during a
// handoff. Requires ascending relocations, and the base lock, held since their sources were looked up.
Task<Result<bool>> commit_relocations(Volume& volume, std::span<const Relocation> relocations,
                                      std::shared_ptr<const void> pin);

// Gives the volume a copy of its own of at most one chunk of blocks, whose sources may be shared. Requires the base
// lock, held since the extents were looked up.
Task<Result<>> copy_to_own_chunk(Volume& volume, std::vector<LiveExtent> group);

}  // namespace strew
