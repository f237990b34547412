// Merges changes into a base. The new base shares the segments that no change touches with the old one.
#pragma once

#include <functional>
#include <map>

#include "volume/index/index_base.h"
#include "volume/settings.h"

namespace strew {

// The number of changes that pay for one pass over an index of extent_count extents, by a merge or by GC. A small index
// can afford min_ratio extents per change. For a large one the ratio is fixed, so the cost per change is too.
uint64_t get_changes_per_pass(uint64_t extent_count, uint64_t min_ratio);
// The size of the overlay at which a merge is due.
inline uint64_t get_merge_threshold(uint64_t base_extent_count) { return get_changes_per_pass(base_extent_count, 4); }

struct MergedBase {
  wire::IndexBase description;  // It has no chunks if the index is empty.
  // The data and segment chunks of the old base that the new one does not refer to.
  std::vector<ChunkId> unreferenced;
  size_t kept_segment_count = 0;
};

// As ExtentMap::visit_extents. The extents must stay the same during the merge.
using ChangeSource = std::function<bool(BlockRange, ExtentVisitor)>;

// The replacements of segments, for merges that apply the same changes to a segment in every base that has it.
using SegmentReplacements = std::map<std::string, std::vector<wire::IndexSegment>>;

// base may be null. All segments are rewritten if must_rewrite_all, or if base is of version 1 or has a lost part.
// Returns kConflict if it finds on the way that this is needed. Merges with the same replacements go on sharing
// the segments that they rewrite.
Task<Result<MergedBase>> merge_index(IndexBase* base, ChangeSource visit_changes, const VolumeSettings& settings,
                                     IndexChunkWriter write_chunk, bool must_rewrite_all = false,
                                     SegmentReplacements* replacements = nullptr);

}  // namespace strew
