// Builds an index base as version 1 of the root format stores it.
#pragma once

#include "journal/serialization.h"
#include "protocol/conversions.h"
#include "volume/index/index_base.h"

namespace strew {

// Requires ascending, stored extents. Each gets a page of its own.
inline Task<Result<wire::IndexBase>> write_version_1_base(std::vector<Extent> extents, uint32_t chunk_blocks,
                                                          IndexChunkWriter write_chunk) {
  wire::IndexBase base;
  wire::IndexDirectory directory;
  IndexStreamWriter stream;
  absl::btree_map<uint64_t, ChunkUsage> usages;
  uint64_t previous_block = 0;
  for (const Extent& extent : extents) {
    const Buffer page = encode_extents({&extent, 1});
    const uint64_t first_block = usages.empty() ? 0 : extent.blocks.first;
    directory.add_first_block_deltas(first_block - std::exchange(previous_block, first_block));
    directory.add_page_sizes(page.size());
    stream.append_bytes(page.span());
    ChunkUsage& usage = usages.try_emplace(extent.chunk.id.get_serial(), ChunkUsage{extent.chunk}).first->second;
    usage.live_blocks += extent.blocks.get_count();
  }
  wire::ChunkTable table;
  for (const auto& [serial, usage] : usages) {
    base.set_live_blocks(base.live_blocks() + usage.live_blocks);
    base.set_stored_blocks(base.stored_blocks() + usage.chunk.block_count);
    if (usage.live_blocks == chunk_blocks) continue;
    *table.add_chunks() = to_wire(usage.chunk);
    table.add_live_blocks(usage.live_blocks);
  }
  base.set_extent_count(extents.size());
  base.set_directory_offset(stream.get_size_bytes());
  stream.append_bytes(serialize_message(directory).span());
  base.set_table_offset(stream.get_size_bytes());
  stream.append_bytes(serialize_message(table).span());
  base.set_end_offset(stream.get_size_bytes());
  CO_RETURN_IF_ERROR(co_await stream.write_chunks(write_chunk, chunk_blocks, true, *base.mutable_chunks()));
  co_return base;
}

}  // namespace strew
