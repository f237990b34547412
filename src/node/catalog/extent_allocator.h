// The free space of a disk's data area. It lives in memory only and is rebuilt from the catalog.
//
// Invariants:
// - An allocation fails only if too few sectors are free. If no free extent is large enough, it is split.
// - Free extents are never adjacent.
// - The smallest sufficient extent is used first, so the untouched end of a sparse file is used last.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <atomic>
#include <memory>
#include <optional>
#include <utility>

#include "node/disk/extent.h"
#include "runtime/thread_safety.h"

namespace strew {

// Thread-safe. Bulk threads allocate for fragments, so the result of a query may be outdated at the next call.
class ExtentAllocator {
 public:
  // Fails unless reserved_count further sectors are free.
  std::optional<DiskExtents> allocate(uint64_t sector_count, uint64_t reserved_count = 0);
  // Takes max_count sectors, or all that are free. Fails if those are fewer than min_count.
  std::optional<DiskExtents> allocate_up_to(uint64_t max_count, uint64_t min_count);
  // Returns the first run of free sectors within window.
  std::optional<DiskExtent> find_free_extent(DiskExtent window) const;
  // Fails unless all sectors of extent are free.
  [[nodiscard]] bool try_allocate_extent(DiskExtent extent);
  // Precondition: no sector of the extents is free.
  void release(const DiskExtents& extents);
  void copy_from(const ExtentAllocator& source);

  uint64_t get_free_sector_count() const { return free_sector_count_; }

 private:
  DiskExtents take_best_fits(uint64_t sector_count) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void take_part(DiskExtent source, DiskExtent part) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void insert_free_extent(DiskExtent extent) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void erase_free_extent(DiskExtent extent) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  mutable Mutex mutex_;
  absl::btree_map<uint64_t, uint64_t> counts_by_first_sector_ ABSL_GUARDED_BY(mutex_);
  // Sector count, then first sector.
  absl::btree_set<std::pair<uint64_t, uint64_t>> extents_by_size_ ABSL_GUARDED_BY(mutex_);
  std::atomic<uint64_t> free_sector_count_ = 0;  // Changes under mutex_, once per extent.
};

// Allocated extents that no record refers to yet. Its destruction, on any thread, releases them. It may wait in a
// thread's mailbox until after the catalog is destroyed.
class ExtentReservation {
 public:
  ExtentReservation(std::shared_ptr<ExtentAllocator> allocator, DiskExtents extents)
      : allocator_(std::move(allocator)), extents_(std::move(extents)) {}
  ExtentReservation(const ExtentReservation&) = delete;
  ExtentReservation& operator=(const ExtentReservation&) = delete;
  ~ExtentReservation() { allocator_->release(extents_); }

  const DiskExtents& get_extents() const { return extents_; }
  DiskExtents take_extents() { return std::exchange(extents_, {}); }

 private:
  std::shared_ptr<ExtentAllocator> allocator_;
  DiskExtents extents_;
};

}  // namespace strew
