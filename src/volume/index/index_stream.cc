#include "volume/index/index_stream.h"

#include <algorithm>

#include "protocol/conversions.h"

namespace strew {

Result<uint64_t> get_stream_capacity(const StreamChunks& chunks) {
  uint64_t capacity_bytes = 0;
  for (const wire::Chunk& entry : chunks) {
    ASSIGN_OR_RETURN(const Chunk chunk, from_wire(entry));
    capacity_bytes += chunk.block_count * kBlockBytes;
  }
  return capacity_bytes;
}

void append_stream_chunks(const StreamChunks& stream, std::vector<Chunk>& chunks) {
  for (const wire::Chunk& chunk : stream) chunks.push_back(from_wire(chunk).value());
}

Task<Result<Buffer>> IndexReader::read_bytes(const StreamChunks& chunks, uint64_t offset, uint64_t end_offset,
                                             IndexAccess access) {
  if (offset == end_offset) co_return Buffer();
  const BlockRange blocks{offset / kBlockBytes, divide_rounding_up(end_offset, kBlockBytes)};
  const wire::TrafficClass traffic_class = access == IndexAccess::kClient ? wire::TRAFFIC_CLIENT : wire::TRAFFIC_GC;
  BufferChain data;
  uint64_t chunk_first = 0;
  for (const wire::Chunk& entry : chunks) {
    const BlockRange part{std::max(blocks.first, chunk_first), std::min(blocks.end, chunk_first + entry.block_count())};
    if (part.first < part.end) {
      const Chunk chunk = from_wire(entry).value();
      Result<BufferChain> pieces =
          co_await store.read_chunk(chunk, part.first - chunk_first, part.get_count(), traffic_class);
      if (!pieces) {
        Error error = handle_error(chunk.id, std::move(pieces.error()));
        has_lost_part = has_lost_part || error.code == ErrorCode::kDataLoss;
        co_return std::unexpected(std::move(error));
      }
      std::ranges::move(*pieces, std::back_inserter(data));
    }
    chunk_first += entry.block_count();
  }
  co_return flatten(data).slice(offset % kBlockBytes, end_offset - offset);
}

void IndexStreamWriter::append_bytes(Bytes bytes) {
  while (!bytes.empty()) {
    const size_t offset = size_bytes_ % kBlockBytes;
    if (offset == 0) unwritten_blocks_.push_back(Buffer::allocate_zeroed(kBlockBytes));
    const size_t count = std::min(bytes.size(), kBlockBytes - offset);
    std::copy_n(bytes.data(), count, unwritten_blocks_.back().data() + offset);
    bytes = bytes.subspan(count);
    size_bytes_ += count;
  }
}

Task<Result<>> IndexStreamWriter::write_chunks(const IndexChunkWriter& write_chunk, uint32_t chunk_blocks,
                                               bool is_final, StreamChunks& chunks) {
  // The last block may be partly filled.
  while (unwritten_blocks_.size() > (is_final ? 0 : chunk_blocks)) {
    BufferChain data;
    for (; !unwritten_blocks_.empty() && data.size() < chunk_blocks; unwritten_blocks_.pop_front()) {
      data.push_back(std::move(unwritten_blocks_.front()));
    }
    CO_ASSIGN_OR_RETURN(const Chunk chunk, co_await write_chunk(std::move(data)));
    *chunks.Add() = to_wire(chunk);
  }
  co_return {};
}

}  // namespace strew
