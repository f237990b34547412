#include "node/catalog/extent_allocator.h"

#include "base/result.h"

namespace strew {

std::optional<DiskExtents> ExtentAllocator::allocate(uint64_t sector_count) {
  if (sector_count > free_sector_count_) return std::nullopt;
  DiskExtents extents;
  while (sector_count > 0) {
    auto best_fit = extents_by_size_.lower_bound({sector_count, 0});
    if (best_fit == extents_by_size_.end()) --best_fit;
    const DiskExtent source{best_fit->second, best_fit->first};
    const DiskExtent taken{source.first_sector, std::min(sector_count, source.sector_count)};
    erase_free_extent(source);
    if (taken != source) insert_free_extent({taken.get_end_sector(), source.sector_count - taken.sector_count});
    extents.push_back(taken);
    sector_count -= taken.sector_count;
  }
  return extents;
}

void ExtentAllocator::release(const DiskExtents& extents) {
  for (DiskExtent extent : extents) {
    auto next = counts_by_first_sector_.lower_bound(extent.first_sector);
    std::optional<DiskExtent> successor;
    std::optional<DiskExtent> predecessor;
    if (next != counts_by_first_sector_.end()) successor = {next->first, next->second};
    if (next != counts_by_first_sector_.begin()) predecessor = {std::prev(next)->first, std::prev(next)->second};
    STREW_CHECK(!successor || extent.get_end_sector() <= successor->first_sector);
    STREW_CHECK(!predecessor || predecessor->get_end_sector() <= extent.first_sector);

    if (successor && successor->first_sector == extent.get_end_sector()) {
      erase_free_extent(*successor);
      extent.sector_count += successor->sector_count;
    }
    if (predecessor && predecessor->get_end_sector() == extent.first_sector) {
      erase_free_extent(*predecessor);
      extent = {predecessor->first_sector, predecessor->sector_count + extent.sector_count};
    }
    insert_free_extent(extent);
  }
}

void ExtentAllocator::insert_free_extent(DiskExtent extent) {
  counts_by_first_sector_.emplace(extent.first_sector, extent.sector_count);
  extents_by_size_.emplace(extent.sector_count, extent.first_sector);
  free_sector_count_ += extent.sector_count;
}

void ExtentAllocator::erase_free_extent(DiskExtent extent) {
  counts_by_first_sector_.erase(extent.first_sector);
  extents_by_size_.erase({extent.sector_count, extent.first_sector});
  free_sector_count_ -= extent.sector_count;
}

}  // namespace strew
