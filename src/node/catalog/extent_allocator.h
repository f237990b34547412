// The free space of a disk's data area. It lives in memory only and is rebuilt from the catalog.
//
// Invariants:
// - An allocation fails only if too few sectors are free. If no free extent is large enough, it is split.
// - Free extents are never adjacent.
// - The smallest sufficient extent is used first, so the untouched end of a sparse file is used last.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <utility>

#include "node/disk/extent.h"

namespace strew {

class ExtentAllocator {
 public:
  std::optional<DiskExtents> allocate(uint64_t sector_count);
  // Returns the first run of free sectors within window.
  std::optional<DiskExtent> find_free_extent(DiskExtent window) const;
  // Precondition: all sectors of extent are free.
  void allocate_extent(DiskExtent extent);
  // Precondition: no sector of the extents is free.
  void release(const DiskExtents& extents);

  uint64_t get_free_sector_count() const { return free_sector_count_; }

 private:
  void insert_free_extent(DiskExtent extent);
  void erase_free_extent(DiskExtent extent);

  absl::btree_map<uint64_t, uint64_t> counts_by_first_sector_;
  absl::btree_set<std::pair<uint64_t, uint64_t>> extents_by_size_;  // Sector count, then first sector.
  uint64_t free_sector_count_ = 0;
};

// Allocated extents that no record refers to yet. Its destruction releases them.
class ExtentReservation {
 public:
  ExtentReservation(ExtentAllocator& allocator, DiskExtents extents)
      : allocator_(allocator), extents_(std::move(extents)) {}
  ExtentReservation(const ExtentReservation&) = delete;
  ExtentReservation& operator=(const ExtentReservation&) = delete;
  ~ExtentReservation() { allocator_.release(extents_); }

  const DiskExtents& get_extents() const { return extents_; }
  DiskExtents take_extents() { return std::exchange(extents_, {}); }

 private:
  ExtentAllocator& allocator_;
  DiskExtents extents_;
};

}  // namespace strew
