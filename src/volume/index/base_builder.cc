#include "volume/index/base_builder.h"

#include "journal/serialization.h"
#include "protocol/conversions.h"

namespace strew {

void BaseBuilder::add_extent(const Extent& extent) {
  if (extent.kind == Extent::Kind::kZeros) return;
  end_block_ = extent.blocks.end;
  if (page_.empty() || page_.back().chunk.id.sequence != extent.chunk.id.sequence) {
    page_.push_back(extent);
  } else {
    append_extent(page_, extent);
  }
  if (page_.size() <= settings_.index_page_extents) return;
  page_.pop_back();
  end_page();
  if (open_segment_.description.extent_count() >= settings_.index_segment_extents) end_segment();
  page_.push_back(extent);
}

void BaseBuilder::end_page() {
  auto& [description, directory, last_page_block, stream] = open_segment_;
  const bool is_first = directory.page_sizes().empty();
  if (is_first) description.set_first_block(page_.front().blocks.first);
  const uint64_t first_block = is_first ? 0 : page_.front().blocks.first;
  const Buffer packed = pack_extents(page_);
  directory.add_first_block_deltas(first_block - std::exchange(last_page_block, first_block));
  directory.add_page_sizes(packed.size());
  stream.append_bytes(packed.span());
  description.set_extent_count(description.extent_count() + page_.size());
  page_.clear();
}

void BaseBuilder::end_segment() {
  if (!page_.empty()) end_page();
  if (open_segment_.description.extent_count() == 0) return;
  Segment& segment = full_segments_.emplace_back(std::exchange(open_segment_, {}));
  segment.description.set_directory_offset(segment.stream.get_size_bytes());
  segment.stream.append_bytes(serialize_message(segment.directory).span());
  segment.description.set_end_offset(segment.stream.get_size_bytes());
}

Task<Result<>> BaseBuilder::write_full_segments() {
  for (; !full_segments_.empty(); full_segments_.pop_front()) {
    Segment& segment = full_segments_.front();
    wire::IndexSegment& description = segment.description;
    CO_ASSIGN_OR_RETURN(
        const uint32_t replicated_count,
        co_await segment.stream.finish_stream(write_chunk_, settings_.chunk_blocks, description.directory_offset(),
                                              *description.mutable_chunks()));
    description.set_replicated_chunk_count(replicated_count);
    *list_.add_segments() = std::move(description);
  }
  co_return {};
}

bool BaseBuilder::can_join_segment(const wire::IndexSegment& segment) const {
  const uint64_t open_count = open_segment_.description.extent_count() + page_.size();
  return open_count > 0 && open_count + segment.extent_count() <= settings_.index_segment_extents;
}

Task<Result<>> BaseBuilder::keep_segment(const wire::IndexSegment& segment, uint64_t end_block) {
  end_block_ = end_block;
  end_segment();
  CO_RETURN_IF_ERROR(co_await write_full_segments());
  *list_.add_segments() = segment;
  co_return {};
}

Task<Result<>> BaseBuilder::write_table(const ChunkTable& table, IndexStreamWriter& stream, wire::IndexBase& base) {
  const size_t page_chunk_count = size_t{2} * settings_.index_page_extents;
  for (uint64_t serial = 0; serial != kSerialLimit;) {
    wire::ChunkTable page;
    serial = table.visit_values(serial, kSerialLimit, page_chunk_count, [&](const ChunkUsage& usage) {
      if (usage.live_blocks == 0) return;
      *page.add_chunks() = to_wire(usage.chunk);
      page.add_live_blocks(usage.live_blocks);
      base.set_live_blocks(base.live_blocks() + usage.live_blocks);
      base.set_stored_blocks(base.stored_blocks() + usage.chunk.block_count);
    });
    if (!page.chunks().empty()) {
      const Buffer encoded = serialize_message(page);
      list_.add_table_page_sizes(encoded.size());
      stream.append_bytes(encoded.span());
    }
    co_await yield_to_io();
    CO_RETURN_IF_ERROR(
        co_await stream.write_chunks(write_chunk_, settings_.chunk_blocks, false, *base.mutable_chunks()));
  }
  co_return {};
}

Task<Result<wire::IndexBase>> BaseBuilder::finish_base(const ChunkTable& table) {
  end_segment();
  CO_RETURN_IF_ERROR(co_await write_full_segments());
  wire::IndexBase base;
  if (list_.segments().empty()) co_return base;
  base.set_is_segmented(true);
  base.set_end_block(end_block_);
  for (const wire::IndexSegment& segment : list_.segments()) {
    base.set_extent_count(base.extent_count() + segment.extent_count());
  }
  IndexStreamWriter stream;
  CO_RETURN_IF_ERROR(co_await write_table(table, stream, base));
  base.set_directory_offset(stream.get_size_bytes());
  list_.set_full_chunk_blocks(settings_.chunk_blocks);
  stream.append_bytes(serialize_message(list_).span());
  base.set_end_offset(stream.get_size_bytes());
  CO_ASSIGN_OR_RETURN(const uint32_t replicated_count,
                      co_await stream.finish_stream(write_chunk_, settings_.chunk_blocks, base.directory_offset(),
                                                    *base.mutable_chunks()));
  base.set_replicated_chunk_count(replicated_count);
  co_return base;
}

}  // namespace strew
