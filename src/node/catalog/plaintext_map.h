// The sectors outside complete fragments that may hold client plaintext of a release up to 0.2.0. No I/O.
//
// Invariant: while the map is active, each sector with plaintext is in it or in a complete fragment. It is in memory
// only, so an open starts from all such sectors.
//
// After the retirement of a cluster key it also has the sectors that may hold a former record of the control log.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "node/catalog/catalog_state.h"
#include "node/catalog/extent_allocator.h"
#include "runtime/task.h"

namespace strew {

class PlaintextMap {
 public:
  // True from before the first plaintext is written until the last is overwritten. The superblock agrees.
  bool is_active() const { return is_active_; }
  void set_active(bool is_active) { is_active_ = is_active; }
  // For a disk that opens with plaintext.
  void load(const CatalogState& state, const ExtentAllocator& allocator);
  // While this is set, the map follows the records also if it is not active.
  void set_erasing_keys(bool is_erasing_keys) { is_erasing_keys_ = is_erasing_keys; }
  bool is_in_use() const { return is_active_ || is_erasing_keys_; }
  // Adds all sectors of data_area outside complete fragments, while state changes. Precondition: is_in_use().
  Task<Result<>> add_non_fragment_sectors(const CatalogState& state, DiskExtent data_area);

  // As CatalogState::apply, and keeps the map current.
  DiskExtents apply_record(CatalogState& state, const CatalogRecord& record);
  void add_extents(const DiskExtents& extents);
  void remove_extents(const DiskExtents& extents);
  // Returns the first run of the map's sectors within window.
  std::optional<DiskExtent> find_extent(DiskExtent window) const { return sectors_.find_free_extent(window); }
  bool overlaps(const DiskExtents& extents) const;
  uint64_t get_sector_count() const { return sectors_.get_free_sector_count(); }

  // Until then, any new segment may get a plaintext slice, as a spare or by a compaction.
  void end_plaintext_lanes() { has_plaintext_lanes_ = false; }
  bool has_plaintext_lanes() const { return has_plaintext_lanes_; }

 private:
  void apply_segment(const SegmentRecord& record);

  ExtentAllocator sectors_;                           // Its free sectors are those of the map.
  absl::flat_hash_set<uint64_t> encrypted_segments_;  // The nonces of unsealed segments that get no plaintext.
  // During add_non_fragment_sectors: its free sectors are those that no fragment has taken since the call.
  std::optional<ExtentAllocator> unwritten_sectors_;
  bool is_active_ = false;
  bool is_erasing_keys_ = false;
  bool has_plaintext_lanes_ = false;
};

}  // namespace strew
