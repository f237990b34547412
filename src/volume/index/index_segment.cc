#include "volume/index/index_segment.h"

#include <algorithm>

#include "base/scope_exit.h"
#include "journal/serialization.h"

namespace strew {
namespace {

constexpr Duration kParseTime = 5us;  // Of a page.

}  // namespace

// Tries the interpolated page first, because each step of a binary search would miss the CPU's cache.
size_t IndexSegment::find_page(uint64_t block) const {
  const uint64_t first = description_.first_block();
  const uint64_t last = pages_.back().first_block;
  if (block >= first && block < last) {
    const size_t index = (block - first) * (pages_.size() - 1) / (last - first);
    if (pages_[index].first_block <= block && block < pages_[index + 1].first_block) return index;
  }
  return std::ranges::upper_bound(pages_, block, {}, &PageSlot::first_block) - pages_.begin() - 1;
}

uint64_t IndexSegment::get_page_offset(size_t index) const {
  return index < pages_.size() ? pages_[index].offset : description_.directory_offset();
}

bool IndexSegment::visit_extents(BlockRange range, ExtentVisitor visit, IndexAccess access) const {
  if (pages_.empty()) return visit({range, Extent::Kind::kUnknown});
  for (size_t index = find_page(range.first); range.first < range.end; ++index) {
    const uint64_t end = index + 1 < pages_.size() ? std::min(range.end, pages_[index + 1].first_block) : range.end;
    IndexPage* page = pages_[index].page.get();
    if (page != nullptr ? !page->visit_extents({range.first, end}, visit, access)
                        : !visit({{range.first, end}, Extent::Kind::kUnknown})) {
      return false;
    }
    range.first = end;
  }
  return true;
}

Result<std::vector<IndexSegment::PageSlot>> IndexSegment::parse_directory(Bytes bytes) const {
  wire::IndexDirectory directory;
  bool is_valid = parse_message(bytes, directory) && !directory.page_sizes().empty() &&
                  directory.page_sizes_size() == directory.first_block_deltas_size();
  std::vector<PageSlot> pages(directory.page_sizes_size());
  uint64_t first_block = 0;
  uint64_t offset = 0;
  for (int index = 0; index < directory.page_sizes_size() && is_valid; ++index) {
    const uint64_t delta = directory.first_block_deltas(index);
    is_valid = (delta == 0) == (index == 0) && delta < kBlockAddressLimit - first_block;
    first_block += delta;
    pages[index] = {first_block, offset};
    offset += directory.page_sizes(index);
  }
  if (!is_valid || offset != description_.directory_offset()) {
    return make_error(ErrorCode::kCorrupt, "an index directory of {} pages is malformed", pages.size());
  }
  return pages;
}

Task<Result<>> IndexSegment::load_directory(IndexAccess access) {
  const Semaphore::Permit lock = co_await directory_lock_.acquire(access);
  if (!pages_.empty()) co_return {};
  const Result<Buffer> bytes = co_await reader_.read_bytes(
      get_stream_layout(description_), description_.directory_offset(), description_.end_offset(), access);
  if (!pages_.empty()) co_return {};
  is_directory_lost_ = description_.chunks().empty() || has_error(bytes, ErrorCode::kDataLoss);
  if (is_directory_lost_) {
    pages_ = std::vector<PageSlot>(1);
  } else {
    CO_RETURN_IF_ERROR(bytes);
    CO_ASSIGN_OR_RETURN(pages_, parse_directory(bytes->span()));
  }
  reader_.directory_bytes += pages_.size() * sizeof(PageSlot);
  co_return {};
}

Result<> IndexSegment::add_page(size_t index, Bytes bytes, IndexAccess access) {
  if (pages_[index].page != nullptr) return {};
  ASSIGN_OR_RETURN(PackedExtents extents, PackedExtents::parse(bytes));
  reader_.cache.add_page(pages_[index].page, std::move(extents), access, reader_.is_cacheable);
  return {};
}

Task<Result<>> IndexSegment::load_pages(uint64_t block, size_t page_count, IndexAccess access) {
  ++load_count_;
  const ScopeExit end_load([this] { --load_count_; });
  if (pages_.empty()) CO_RETURN_IF_ERROR(co_await load_directory(access));
  const size_t first = find_page(block);
  size_t end = first;
  while (end < std::min(pages_.size(), first + page_count) && pages_[end].page == nullptr) ++end;
  if (end == first) co_return {};
  const uint64_t offset = get_page_offset(first);
  Result<Buffer> bytes;
  if (!is_directory_lost_) {
    bytes = co_await reader_.read_bytes(get_stream_layout(description_), offset, get_page_offset(end), access);
  }
  // The failure may be in one of the following pages.
  if (!bytes && end - first > 1) co_return co_await load_pages(block, 1, access);
  if (access == IndexAccess::kBackground) co_await reader_.cache.get_steps().wait_for_turn((end - first) * kParseTime);
  reader_.cache.evict_excess(access);
  if (is_directory_lost_ || has_error(bytes, ErrorCode::kDataLoss)) {
    // visit_extents limits it to the addresses of the page.
    const Extent lost{kAllBlocks, Extent::Kind::kLost};
    co_return add_page(first, pack_extents({&lost, 1}).span(), access);
  }
  CO_RETURN_IF_ERROR(bytes);
  for (size_t index = first; index < end; ++index) {
    const Bytes page =
        bytes->span().first(get_page_offset(index + 1) - offset).subspan(get_page_offset(index) - offset);
    CO_RETURN_IF_ERROR(add_page(index, page, access));
  }
  co_return {};
}

bool IndexSegment::unload() {
  if (load_count_ > 0 || pages_.empty()) return false;
  reader_.directory_bytes -= pages_.size() * sizeof(PageSlot);
  pages_ = std::vector<PageSlot>();
  return true;
}

}  // namespace strew
