#include "node/catalog/extent_allocator.h"

#include "base/result.h"

namespace strew {

std::optional<DiskExtents> ExtentAllocator::allocate(uint64_t sector_count, uint64_t reserved_count) {
  const MutexLock lock(mutex_);
  if (sector_count + reserved_count > free_sector_count_) return std::nullopt;
  return take_best_fits(sector_count);
}

std::optional<DiskExtents> ExtentAllocator::allocate_up_to(uint64_t max_count, uint64_t min_count) {
  const MutexLock lock(mutex_);
  if (min_count > free_sector_count_) return std::nullopt;
  return take_best_fits(std::min(max_count, free_sector_count_.load()));
}

DiskExtents ExtentAllocator::take_best_fits(uint64_t sector_count) {
  DiskExtents extents;
  while (sector_count > 0) {
    auto best_fit = extents_by_size_.lower_bound({sector_count, 0});
    if (best_fit == extents_by_size_.end()) --best_fit;
    const DiskExtent taken{best_fit->second, std::min(sector_count, best_fit->first)};
    take_part({best_fit->second, best_fit->first}, taken);
    extents.push_back(taken);
    sector_count -= taken.sector_count;
  }
  return extents;
}

std::optional<DiskExtent> ExtentAllocator::find_free_extent(DiskExtent window) const {
  const MutexLock lock(mutex_);
  auto entry = counts_by_first_sector_.upper_bound(window.first_sector);
  if (entry != counts_by_first_sector_.begin()) --entry;
  for (; entry != counts_by_first_sector_.end() && entry->first < window.get_end_sector(); ++entry) {
    const uint64_t first_sector = std::max(entry->first, window.first_sector);
    const uint64_t end_sector = std::min(entry->first + entry->second, window.get_end_sector());
    if (first_sector < end_sector) return DiskExtent{first_sector, end_sector - first_sector};
  }
  return std::nullopt;
}

bool ExtentAllocator::try_allocate_extent(DiskExtent extent) {
  const MutexLock lock(mutex_);
  const auto next = counts_by_first_sector_.upper_bound(extent.first_sector);
  if (next == counts_by_first_sector_.begin()) return false;
  const DiskExtent source{std::prev(next)->first, std::prev(next)->second};
  if (extent.get_end_sector() > source.get_end_sector()) return false;
  take_part(source, extent);
  return true;
}

void ExtentAllocator::take_part(DiskExtent source, DiskExtent part) {
  erase_free_extent(source);
  for (const DiskExtent rest : {DiskExtent{source.first_sector, part.first_sector - source.first_sector},
                                DiskExtent{part.get_end_sector(), source.get_end_sector() - part.get_end_sector()}}) {
    if (rest.sector_count > 0) insert_free_extent(rest);
  }
  free_sector_count_ -= part.sector_count;
}

void ExtentAllocator::copy_from(const ExtentAllocator& source) {
  const MutexLock source_lock(source.mutex_);
  const MutexLock lock(mutex_);
  counts_by_first_sector_ = source.counts_by_first_sector_;
  extents_by_size_ = source.extents_by_size_;
  free_sector_count_ = source.get_free_sector_count();
}

void ExtentAllocator::release(const DiskExtents& extents) {
  if (extents.empty()) return;
  const MutexLock lock(mutex_);
  for (DiskExtent extent : extents) {
    auto next = counts_by_first_sector_.lower_bound(extent.first_sector);
    std::optional<DiskExtent> successor;
    std::optional<DiskExtent> predecessor;
    if (next != counts_by_first_sector_.end()) successor = {next->first, next->second};
    if (next != counts_by_first_sector_.begin()) predecessor = {std::prev(next)->first, std::prev(next)->second};
    STREW_CHECK(!successor || extent.get_end_sector() <= successor->first_sector);
    STREW_CHECK(!predecessor || predecessor->get_end_sector() <= extent.first_sector);

    free_sector_count_ += extent.sector_count;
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
}

void ExtentAllocator::erase_free_extent(DiskExtent extent) {
  counts_by_first_sector_.erase(extent.first_sector);
  extents_by_size_.erase({extent.sector_count, extent.first_sector});
}

}  // namespace strew
