#include "volume/index/index_page.h"

#include <absl/container/flat_hash_map.h>

namespace strew {

void IndexPage::create(IndexCache& cache, std::unique_ptr<IndexPage>& slot, std::span<const Extent> extents) {
  slot = std::make_unique<IndexPage>(cache, slot);
  IndexPage& page = *slot;
  absl::flat_hash_map<uint64_t, uint16_t> chunk_indexes;
  page.entries_.reserve(extents.size());
  for (const Extent& extent : extents) {
    if (extent.kind == Extent::Kind::kStored) {
      const auto [entry, is_new] = chunk_indexes.try_emplace(extent.chunk.id.get_serial(), page.chunks_.size());
      if (is_new) page.chunks_.push_back(extent.chunk);
      page.entries_.push_back({extent.blocks.end, static_cast<uint32_t>(extent.blocks.get_count()), entry->second,
                               static_cast<uint16_t>(extent.chunk_offset)});
    }
    for (uint64_t first = extent.blocks.first; extent.kind == Extent::Kind::kLost && first < extent.blocks.end;) {
      const auto count = static_cast<uint32_t>(std::min<uint64_t>(UINT32_MAX, extent.blocks.end - first));
      first += count;
      page.entries_.push_back({first, count, kLostChunkIndex, 0});
    }
  }
  if (!page.entries_.empty()) {
    page.blocks_ = {page.entries_.front().end - page.entries_.front().block_count, page.entries_.back().end};
  }
  page.chunks_.shrink_to_fit();
  cache.page_bytes_ += page.get_memory_bytes();
  cache.pages_.push_back(page);
}

IndexPage::~IndexPage() { cache_.page_bytes_ -= get_memory_bytes(); }

uint64_t IndexPage::get_memory_bytes() const {
  return sizeof(IndexPage) + entries_.capacity() * sizeof(Entry) + chunks_.capacity() * sizeof(Chunk);
}

// Starts at the interpolated index, because each step of a binary search over the whole page would miss the cache.
std::vector<IndexPage::Entry>::const_iterator IndexPage::find_entry(uint64_t block) const {
  if (block < blocks_.first || block >= blocks_.end) return block < blocks_.first ? entries_.begin() : entries_.end();
  size_t first = std::min((block - blocks_.first) * entries_.size() / blocks_.get_count(), entries_.size() - 1);
  size_t end = first + 1;
  for (size_t step = 4; first > 0 && entries_[first - 1].end > block; step *= 2)
    end = std::exchange(first, first - std::min(first, step));
  for (size_t step = 4; entries_[end - 1].end <= block; step *= 2)
    first = std::exchange(end, std::min(entries_.size(), end + step));
  return std::ranges::upper_bound(entries_.begin() + static_cast<ptrdiff_t>(first),
                                  entries_.begin() + static_cast<ptrdiff_t>(end), block, {}, &Entry::end);
}

bool IndexPage::visit_extents(BlockRange range, ExtentVisitor visit) {
  is_referenced_ = true;
  for (auto next = find_entry(range.first); next != entries_.end(); ++next) {
    const uint64_t first = next->end - next->block_count;
    if (first >= range.end) break;
    if (range.first < first && !visit({.blocks = {range.first, first}})) return false;
    Extent extent{{first, next->end}, Extent::Kind::kLost};
    if (next->chunk_index != kLostChunkIndex) {
      extent = {extent.blocks, Extent::Kind::kStored, chunks_[next->chunk_index], next->chunk_offset};
    }
    if (!visit(extent.slice({std::max(first, range.first), std::min(next->end, range.end)}))) return false;
    range.first = next->end;
  }
  return range.first >= range.end || visit({.blocks = range});
}

void IndexCache::evict_excess() {
  const uint64_t limit_bytes = budget_bytes_ - std::min(unevictable_bytes_, budget_bytes_ / 4 * 3);
  while (page_bytes_ > limit_bytes) {
    IndexPage& page = pages_.front();
    pages_.pop_front();
    if (std::exchange(page.is_referenced_, false)) {
      pages_.push_back(page);
    } else {
      page.slot_.reset();
    }
  }
}

}  // namespace strew
