#include "volume/index/index_base.h"

#include "base/scope_exit.h"
#include "journal/serialization.h"
#include "protocol/conversions.h"

namespace strew {

IndexBase::IndexBase(ChunkStore& store, IndexCache& cache, wire::IndexBase description, ReadErrorHandler handle_error)
    : store_(store), cache_(cache), description_(std::move(description)), handle_error_(std::move(handle_error)) {}

size_t IndexBase::find_page(uint64_t block) const {
  return std::ranges::upper_bound(pages_, block, {}, &PageSlot::first_block) - pages_.begin() - 1;
}

bool IndexBase::visit_extents(BlockRange range, ExtentVisitor visit) const {
  if (pages_.empty()) return visit({range, Extent::Kind::kUnknown});
  for (size_t index = find_page(range.first); range.first < range.end; ++index) {
    const uint64_t end = index + 1 < pages_.size() ? std::min(range.end, pages_[index + 1].first_block) : range.end;
    IndexPage* page = pages_[index].page.get();
    if (page != nullptr ? !page->visit_extents({range.first, end}, visit)
                        : !visit({{range.first, end}, Extent::Kind::kUnknown})) {
      return false;
    }
    range.first = end;
  }
  return true;
}

Task<Result<Buffer>> IndexBase::read_bytes(uint64_t offset, uint64_t end_offset) {
  if (offset == end_offset) co_return Buffer();
  const BlockRange blocks{offset / kBlockBytes, divide_rounding_up(end_offset, kBlockBytes)};
  BufferChain data;
  uint64_t chunk_first = 0;
  for (const wire::Chunk& entry : description_.chunks()) {
    const BlockRange part{std::max(blocks.first, chunk_first), std::min(blocks.end, chunk_first + entry.block_count())};
    if (part.first < part.end) {
      const Chunk chunk = from_wire(entry).value();
      Result<BufferChain> pieces =
          co_await store_.read_chunk(chunk, part.first - chunk_first, part.get_count(), wire::TRAFFIC_CLIENT);
      if (!pieces) co_return std::unexpected(handle_error_(chunk.id, std::move(pieces.error())));
      std::ranges::move(*pieces, std::back_inserter(data));
    }
    chunk_first += entry.block_count();
  }
  co_return flatten(data).slice(offset % kBlockBytes, end_offset - offset);
}

Result<> IndexBase::set_directory(const wire::IndexDirectory& directory) {
  const int page_count = directory.page_sizes_size();
  std::vector<PageSlot> pages(page_count);
  bool is_valid = page_count > 0 && page_count == directory.first_block_deltas_size();
  uint64_t first_block = 0;
  uint64_t offset = 0;
  for (int index = 0; index < page_count && is_valid; ++index) {
    const uint64_t delta = directory.first_block_deltas(index);
    is_valid = (delta == 0) == (index == 0) && delta < kBlockAddressLimit - first_block;
    first_block += delta;
    pages[index] = {first_block, offset, directory.page_sizes(index)};
    offset += pages[index].size_bytes;
  }
  if (!is_valid || offset != description_.directory_offset()) {
    return make_error(ErrorCode::kCorrupt, "an index directory of {} pages is malformed", page_count);
  }
  pages_ = std::move(pages);
  return {};
}

Task<Result<>> IndexBase::load_directory() {
  const Semaphore::Permit lock = co_await directory_lock_.acquire();
  if (!pages_.empty()) co_return {};
  const Result<Buffer> bytes = co_await read_bytes(description_.directory_offset(), description_.table_offset());
  is_directory_lost_ = has_error(bytes, ErrorCode::kDataLoss);
  if (is_directory_lost_) {
    pages_ = std::vector<PageSlot>(1);
    co_return {};
  }
  if (!bytes) co_return std::unexpected(bytes.error());
  wire::IndexDirectory directory;
  if (!parse_message(bytes->span(), directory))
    co_return make_error(ErrorCode::kCorrupt, "an index directory is malformed");
  co_return set_directory(directory);
}

void IndexBase::set_page_lost(size_t index) {
  const uint64_t end_block = index + 1 < pages_.size() ? pages_[index + 1].first_block : kBlockAddressLimit;
  const Extent lost{{pages_[index].first_block, end_block}, Extent::Kind::kLost};
  if (pages_[index].page == nullptr) IndexPage::create(cache_, pages_[index].page, {&lost, 1});
}

Task<Result<>> IndexBase::load_pages(uint64_t block, size_t page_count) {
  ++load_count_;
  const ScopeExit end_load([this] { --load_count_; });
  if (pages_.empty()) CO_RETURN_IF_ERROR(co_await load_directory());
  const size_t first = find_page(block);
  size_t end = first;
  while (end < std::min(pages_.size(), first + page_count) && pages_[end].page == nullptr) ++end;
  if (end == first) co_return {};
  const Result<Buffer> bytes =
      co_await read_bytes(pages_[first].offset, pages_[end - 1].offset + pages_[end - 1].size_bytes);
  // The failure may be in one of the following pages.
  if (!bytes && end - first > 1) co_return co_await load_pages(block, 1);
  if (is_directory_lost_ || has_error(bytes, ErrorCode::kDataLoss)) {
    set_page_lost(first);
    co_return {};
  }
  if (!bytes) co_return std::unexpected(bytes.error());
  cache_.evict_excess();
  for (PageSlot& slot : std::span(pages_).subspan(first, end - first)) {
    if (slot.page != nullptr) continue;
    CO_ASSIGN_OR_RETURN(const std::vector<Extent> extents,
                        decode_extents(bytes->span().subspan(slot.offset - pages_[first].offset, slot.size_bytes)));
    if (extents.size() > kMaxPageExtents)
      co_return make_error(ErrorCode::kCorrupt, "an index page has {} extents", extents.size());
    IndexPage::create(cache_, slot.page, extents);
  }
  co_return {};
}

Task<Result<ChunkTable>> IndexBase::read_chunk_table() {
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await read_bytes(description_.table_offset(), description_.end_offset()));
  wire::ChunkTable message;
  if (!parse_message(bytes.span(), message) || message.chunks_size() != message.live_blocks_size()) {
    co_return make_error(ErrorCode::kCorrupt, "a chunk table of {} bytes is malformed", bytes.size());
  }
  ChunkTable table;
  for (int index = 0; index < message.chunks_size(); ++index) {
    CO_ASSIGN_OR_RETURN(const Chunk chunk, from_wire(message.chunks(index)));
    table.emplace_hint(table.end(), chunk.id.get_serial(), ChunkUsage{chunk, message.live_blocks(index)});
  }
  co_return table;
}

void IndexBase::unload() {
  if (load_count_ == 0) pages_ = std::vector<PageSlot>();
}

}  // namespace strew
