#include "volume/index/index_page.h"

#include <algorithm>

namespace strew {
namespace {

constexpr uint64_t kMaxScanBufferBytes = 8 * kMiB;
constexpr uint64_t kTypicalExtentBytes = 8;

}  // namespace

IndexPage::~IndexPage() {
  (is_in_scan_buffer_ ? cache_.scan_buffer_bytes_ : cache_.cached_bytes_) -= get_memory_bytes();
}

bool IndexPage::visit_extents(BlockRange range, ExtentVisitor visit, IndexAccess access) {
  if (access == IndexAccess::kClient) {
    is_referenced_ = true;
    if (std::exchange(is_in_scan_buffer_, false)) {
      unlink();
      cache_.cached_pages_.push_back(*this);
      cache_.scan_buffer_bytes_ -= get_memory_bytes();
      cache_.cached_bytes_ += get_memory_bytes();
    }
  }
  return extents_.visit_extents(range, Extent::Kind::kZeros, visit);
}

bool IndexCache::can_cache_base(uint64_t extent_count) const {
  return extent_count * kTypicalExtentBytes <= budget_bytes_ / 4;
}

uint64_t IndexCache::get_scan_buffer_limit() const { return std::min(budget_bytes_ / 8, kMaxScanBufferBytes); }

uint64_t IndexCache::get_cache_limit() const {
  return budget_bytes_ - std::min(unevictable_bytes_ + get_scan_buffer_limit(), budget_bytes_ / 4 * 3);
}

void IndexCache::evict_excess(IndexAccess access) {
  if (access == IndexAccess::kBackground) {
    while (scan_buffer_bytes_ > get_scan_buffer_limit()) scan_buffer_.front().slot_.reset();
    return;
  }
  while (cached_bytes_ > get_cache_limit()) {
    IndexPage& page = cached_pages_.front();
    cached_pages_.pop_front();
    if (std::exchange(page.is_referenced_, false)) {
      cached_pages_.push_back(page);
    } else {
      page.slot_.reset();
    }
  }
}

void IndexCache::add_page(std::unique_ptr<IndexPage>& slot, PackedExtents extents, IndexAccess access,
                          bool is_cacheable) {
  slot = std::make_unique<IndexPage>(*this, slot, std::move(extents));
  const uint64_t size_bytes = slot->get_memory_bytes();
  if (access == IndexAccess::kClient) {
    cached_pages_.push_back(*slot);
  } else if (is_cacheable && cached_bytes_ + size_bytes <= get_cache_limit()) {
    cached_pages_.push_front(*slot);
  } else {
    slot->is_in_scan_buffer_ = true;
    scan_buffer_.push_back(*slot);
  }
  (slot->is_in_scan_buffer_ ? scan_buffer_bytes_ : cached_bytes_) += size_bytes;
}

}  // namespace strew
