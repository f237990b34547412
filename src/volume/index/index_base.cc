#include "volume/index/index_base.h"

#include <algorithm>
#include <numeric>

#include "base/scope_exit.h"
#include "journal/serialization.h"
#include "protocol/conversions.h"

namespace strew {
namespace {

// Pages of format version 1 take 20 times as long to parse.
constexpr size_t kMaxVersion1PageCount = 8;

bool is_valid_list(const wire::SegmentList& list, uint64_t table_bytes) {
  uint64_t min_first_block = 0;
  for (const wire::IndexSegment& segment : list.segments()) {
    if (segment.first_block() < min_first_block || segment.first_block() >= kBlockAddressLimit ||
        segment.directory_offset() >= segment.end_offset() ||
        segment.end_offset() > get_stream_capacity(get_stream_layout(segment)).value_or(0)) {
      return false;
    }
    min_first_block = segment.first_block() + 1;
  }
  const auto& sizes = list.table_page_sizes();
  return !list.segments().empty() && std::accumulate(sizes.begin(), sizes.end(), uint64_t{0}) == table_bytes;
}

}  // namespace

IndexBase::IndexBase(ChunkStore& store, IndexCache& cache, wire::IndexBase description, ReadErrorHandler handle_error)
    : description_(std::move(description)),
      reader_{store, cache, std::move(handle_error), cache.can_cache_base(description_.extent_count())} {}

size_t IndexBase::find_segment(uint64_t block) const {
  return std::ranges::upper_bound(boundaries_, block) - boundaries_.begin() - 1;
}

bool IndexBase::visit_extents(BlockRange range, ExtentVisitor visit, IndexAccess access) const {
  // A lost page stands for all addresses of its segment, which for the last one are unbounded.
  if (const uint64_t end_block = get_end_block(); range.end > end_block) {
    if (range.first < end_block && !visit_extents({range.first, end_block}, visit, access)) return false;
    return visit({.blocks = {std::max(range.first, end_block), range.end}});
  }
  if (segments_.empty()) return visit({range, Extent::Kind::kUnknown});
  for (size_t index = find_segment(range.first); range.first < range.end; ++index) {
    const uint64_t end = std::min(range.end, boundaries_[index + 1]);
    if (!segments_[index].visit_extents({range.first, end}, visit, access)) return false;
    range.first = end;
  }
  return true;
}

Task<Result<wire::SegmentList>> IndexBase::read_segment_list(IndexAccess access) {
  wire::SegmentList list;
  if (!description_.is_segmented()) {
    wire::IndexSegment& segment = *list.add_segments();
    *segment.mutable_chunks() = description_.chunks();
    segment.set_directory_offset(description_.directory_offset());
    segment.set_end_offset(description_.table_offset());
    list.add_table_page_sizes(description_.end_offset() - description_.table_offset());
    co_return list;
  }
  const Result<Buffer> bytes = co_await reader_.read_bytes(
      get_stream_layout(description_), description_.directory_offset(), description_.end_offset(), access);
  if (has_error(bytes, ErrorCode::kDataLoss)) {
    list.add_segments();
    co_return list;
  }
  CO_RETURN_IF_ERROR(bytes);
  if (!parse_message(bytes->span(), list) ||
      !is_valid_list(list, description_.directory_offset() - description_.table_offset())) {
    co_return make_error(ErrorCode::kCorrupt, "a segment list of {} bytes is malformed", bytes->size());
  }
  co_return list;
}

Task<Result<>> IndexBase::load_segments(IndexAccess access) {
  if (!segments_.empty()) co_return {};
  const Semaphore::Permit lock = co_await list_lock_.acquire(access);
  if (!segments_.empty()) co_return {};
  Result<wire::SegmentList> list = co_await read_segment_list(access);
  if (!segments_.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(list_, std::move(list));
  for (wire::IndexSegment& segment : std::exchange(*list_.mutable_segments(), {})) {
    boundaries_.push_back(segments_.empty() ? 0 : segment.first_block());
    segments_.emplace_back(reader_, std::move(segment));
  }
  boundaries_.push_back(kBlockAddressLimit);
  co_return {};
}

Task<Result<>> IndexBase::load_pages(uint64_t block, size_t page_count, IndexAccess access) {
  ++load_count_;
  const ScopeExit end_load([this] { --load_count_; });
  CO_RETURN_IF_ERROR(co_await load_segments(access));
  if (!description_.is_segmented()) page_count = std::min(page_count, kMaxVersion1PageCount);
  co_return co_await segments_[find_segment(block)].load_pages(block, page_count, access);
}

Task<Result<ChunkTable>> IndexBase::read_chunk_table(TableFilter filter) {
  CO_RETURN_IF_ERROR(co_await load_segments(IndexAccess::kBackground));
  if (get_segment(0).chunks().empty()) co_return make_error(ErrorCode::kDataLoss, "the segment list is lost");
  ChunkTable table;
  uint64_t offset = description_.table_offset();
  for (const uint32_t size_bytes : list_.table_page_sizes()) {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await reader_.read_bytes(get_stream_layout(description_), offset,
                                                                        offset + size_bytes, IndexAccess::kBackground));
    offset += size_bytes;
    wire::ChunkTable page;
    if (!parse_message(bytes.span(), page) || page.chunks_size() != page.live_blocks_size()) {
      co_return make_error(ErrorCode::kCorrupt, "a chunk table page of {} bytes is malformed", bytes.size());
    }
    for (int index = 0; index < page.chunks_size(); ++index) {
      CO_ASSIGN_OR_RETURN(const Chunk chunk, from_wire(page.chunks(index)));
      if (filter == TableFilter::kAllChunks || page.live_blocks(index) != chunk.block_count ||
          !description_.is_segmented() || chunk.block_count < list_.full_chunk_blocks() || !chunk.is_encrypted()) {
        table.find_or_insert(chunk.id.get_serial(), chunk, page.live_blocks(index));
      }
    }
  }
  co_return table;
}

Task<> IndexBase::unload() {
  for (IndexSegment& segment : segments_) {
    if (segment.unload()) co_await yield_to_io();
  }
  // A client may have loaded a segment again.
  if (load_count_ > 0 || reader_.directory_bytes > 0) co_return;
  segments_.clear();
  boundaries_.clear();
}

Task<> wait_for_next_step(const IndexBase* base) {
  if (base == nullptr) co_return co_await yield_to_io();
  co_await base->get_steps().wait_for_turn();
}

}  // namespace strew
