// Discards freed space that was not reused, so that an SSD or a file system need not keep its content.
//
// Invariants:
// - Sectors are taken out of the allocator while they are discarded, so a discard never meets a write.
// - What is pending is kept by zone, in memory only. A restart forgets it.
#pragma once

#include "node/catalog/extent_allocator.h"
#include "node/disk/disk_io.h"

namespace strew {

class SpaceDiscarder {
 public:
  SpaceDiscarder(DiskIo& io, ExtentAllocator& allocator) : io_(io), allocator_(allocator) {}

  void record_release(DiskExtent extent);
  // Discards the free space of a zone after a whole interval without a release there.
  Task<> run(Duration interval);
  uint64_t get_withheld_sector_count() const { return withheld_sector_count_; }

 private:
  Task<> discard_free_space(DiskExtent window);

  DiskIo& io_;
  ExtentAllocator& allocator_;
  absl::btree_set<uint32_t> recent_zones_;
  absl::btree_set<uint32_t> due_zones_;
  uint64_t withheld_sector_count_ = 0;
};

}  // namespace strew
