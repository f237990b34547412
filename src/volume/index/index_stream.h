// A byte stream over chunks, which is how a base stores its segments and its own description.
#pragma once

#include <deque>
#include <functional>

#include "chunk/chunk_store.h"
#include "journal/block_set.h"
#include "volume/index/index_page.h"

namespace strew {

using StreamChunks = google::protobuf::RepeatedPtrField<wire::Chunk>;

// Gets each failed read of an index chunk, and returns the error for it. With kDataLoss, the addresses that the
// unreadable part describes are lost, and the operation goes on.
using ReadErrorHandler = std::function<Error(const ChunkId&, Error)>;
using IndexChunkWriter = std::function<Task<Result<Chunk>>(BufferChain data)>;

// The chunks of a stream. Each of the last replicated_count has a copy of its blocks in every data fragment.
struct StreamLayout {
  bool is_replicated(int chunk_index) const {
    return std::cmp_less_equal(chunks.size() - chunk_index, replicated_count);
  }

  const StreamChunks& chunks;
  uint32_t replicated_count = 0;
};

// For a wire::IndexBase or a wire::IndexSegment, which outlives the result.
template <typename Description>
StreamLayout get_stream_layout(const Description& description) {
  return {description.chunks(), description.replicated_chunk_count()};
}

// The blocks of a chunk that hold each copy of its content.
std::vector<BlockRange> list_chunk_copies(uint32_t block_count, bool is_replicated);
// Validates the chunks, and returns the bytes that they hold.
Result<uint64_t> get_stream_capacity(StreamLayout layout);
// Requires valid chunks.
void append_stream_chunks(const StreamChunks& stream, std::vector<Chunk>& chunks);

// What the segments of one base share.
struct IndexReader {
  // Requires a range within the stream's capacity. A replicated chunk gives kDataLoss only if every copy does.
  Task<Result<Buffer>> read_bytes(StreamLayout layout, uint64_t offset, uint64_t end_offset, IndexAccess access);

  ChunkStore& store;
  IndexCache& cache;
  ReadErrorHandler handle_error;
  bool is_cacheable = true;
  bool has_lost_part = false;  // A read has returned kDataLoss.
  uint64_t directory_bytes = 0;
};

class IndexStreamWriter {
 public:
  void append_bytes(Bytes bytes);
  uint64_t get_size_bytes() const { return size_bytes_; }
  // Writes the whole chunks of the stream so far, or all of it, and adds them to chunks.
  Task<Result<>> write_chunks(const IndexChunkWriter& write_chunk, uint32_t chunk_blocks, bool is_final,
                              StreamChunks& chunks);
  // Writes the rest of the stream, and replicates its blocks from the one with replicated_offset on. Those survive the
  // loss of any 7 fragments. Returns the number of replicated chunks.
  Task<Result<uint32_t>> finish_stream(const IndexChunkWriter& write_chunk, uint32_t chunk_blocks,
                                       uint64_t replicated_offset, StreamChunks& chunks);

 private:
  std::deque<Buffer> unwritten_blocks_;
  uint64_t size_bytes_ = 0;
};

}  // namespace strew
