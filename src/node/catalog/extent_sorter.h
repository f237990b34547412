// Collects used extents by address, so that they can be sorted a bucket at a time.
#pragma once

#include <boost/sort/pdqsort/pdqsort.hpp>
#include <deque>
#include <vector>

#include "node/catalog/catalog_record.h"
#include "node/catalog/extent_allocator.h"
#include "runtime/runtime.h"

namespace strew {

class ExtentSorter {
 public:
  explicit ExtentSorter(uint64_t end_sector) : buckets_(divide_rounding_up(end_sector, kBucketSectors)) {}

  void add(const DiskExtents& extents) {
    for (const DiskExtent& extent : extents) {
      const uint32_t offset = extent.first_sector % kBucketSectors;
      buckets_[extent.first_sector / kBucketSectors].push_back(offset * kCountLimit + extent.sector_count);
    }
  }

  // Releases the sectors of area that no added extent covers.
  Task<Result<>> release_gaps(DiskExtent area, ExtentAllocator& allocator) {
    uint64_t next_sector = area.first_sector;
    for (size_t index = 0; index < buckets_.size(); ++index) {
      std::vector<uint32_t> bucket(buckets_[index].begin(), buckets_[index].end());
      if (bucket.empty()) continue;
      boost::sort::pdqsort_branchless(bucket.begin(), bucket.end());
      for (const uint32_t packed : bucket) {
        const uint64_t first_sector = index * kBucketSectors + packed / kCountLimit;
        if (first_sector < next_sector) {
          co_return make_error(ErrorCode::kCorrupt, "the catalog allocates sector {} twice", first_sector);
        }
        if (first_sector > next_sector) allocator.release({{next_sector, first_sector - next_sector}});
        next_sector = first_sector + packed % kCountLimit;
      }
      co_await yield_to_io();
    }
    if (next_sector < area.get_end_sector()) allocator.release({{next_sector, area.get_end_sector() - next_sector}});
    co_return {};
  }

 private:
  static constexpr uint64_t kBucketSectors = 1 << 21;
  static constexpr uint32_t kCountLimit = 1 << 11;
  static_assert(kMaxSegmentSectors < kCountLimit);  // No extent of a record is larger.

  std::vector<std::deque<uint32_t>> buckets_;
};

}  // namespace strew
