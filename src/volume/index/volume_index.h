// A volume's map from block addresses to chunks: an overlay of changes in memory, over a base that is read on demand.
//
// A change never waits for the base. What it replaces there is resolved later, so a chunk of the base may be counted as
// more live than it is, and never as less.
//
// Invariant: all references to one chunk are in the overlay, or all are in the base. A single record commits a chunk,
// and a merge takes the overlay at one instant.
#pragma once

#include <optional>

#include "volume/index/extent_map.h"
#include "volume/index/index_base.h"

namespace strew {

class VolumeIndex {
 public:
  // Returns the chunks of the overlay that are no longer referenced.
  std::vector<ChunkId> assign(std::span<const Extent> extents);

  // Visits extents that cover the range exactly, with kUnknown where a page is not loaded. Returns false as soon as
  // visit does.
  bool visit_extents(BlockRange range, ExtentVisitor visit) const;
  // As IndexBase::load_pages. It may fail because the base has been replaced; the caller repeats its lookup.
  Task<Result<>> load_pages(uint64_t block, size_t page_count) const;

  const ExtentMap& get_overlay() const { return overlay_; }
  const std::shared_ptr<IndexBase>& get_base() const { return base_; }

  // Returns the overlay's extents, and tracks the changes from now until replace_base or cancel_merge.
  std::vector<Extent> begin_merge();
  // Asks for a merge whatever the size of the overlay. The request lasts until replace_base.
  void request_merge() { is_merge_requested_ = true; }
  bool is_merge_requested() const { return is_merge_requested_; }
  bool is_merging() const { return changes_since_snapshot_.has_value(); }
  void cancel_merge() { changes_since_snapshot_.reset(); }
  // Keeps only the changes since begin_merge in the overlay. Also sets the base of an empty index. Null is empty.
  void replace_base(std::shared_ptr<IndexBase> base);

  // Whether resolve_changes has requested work: after a change, or after request_resolution.
  bool needs_resolution() const {
    return is_resolution_requested_ && base_ != nullptr && (!table_ || !unresolved_.empty());
  }
  void request_resolution() { is_resolution_requested_ = is_used_ = true; }
  // Subtracts what the overlay replaces from the liveness of the base's chunks, and passes on those that died. It must
  // not run concurrently with itself, replace_base or unload.
  Task<Result<>> resolve_changes(absl::FunctionRef<void(const ChunkId&)> on_unreferenced);
  // Visits the chunks that are candidates for GC. Those of the base are known only while it is resolved.
  void visit_chunks(absl::FunctionRef<void(const ChunkUsage&)> visit) const;
  bool is_resolved() const { return base_ == nullptr || table_.has_value(); }

  // Frees all that can be read again.
  void unload();
  // Returns whether the index was used since the last call.
  bool take_use_flag() { return std::exchange(is_used_, false); }

  uint64_t get_extent_count() const;
  uint64_t get_live_blocks() const { return overlay_.get_live_blocks() + base_live_blocks_; }
  uint64_t get_stored_blocks() const { return overlay_.get_stored_blocks() + base_stored_blocks_; }
  uint64_t get_unevictable_bytes() const;

 private:
  void release_base_extent(const Extent& extent, absl::FunctionRef<void(const ChunkId&)> on_unreferenced);
  void reset_base_usage();

  ExtentMap overlay_;
  std::shared_ptr<IndexBase> base_;
  std::optional<BlockSet> changes_since_snapshot_;
  std::optional<ChunkTable> table_;
  std::vector<BlockRange> unresolved_;  // Disjoint. Kept only while the table is loaded.
  bool is_resolution_requested_ = false;
  bool is_merge_requested_ = false;
  mutable bool is_used_ = true;
  uint64_t base_live_blocks_ = 0;
  uint64_t base_stored_blocks_ = 0;
};

}  // namespace strew
