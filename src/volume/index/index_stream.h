// A byte stream over chunks, which is how a base stores its segments and its own description.
#pragma once

#include <deque>
#include <functional>

#include "chunk/chunk_store.h"
#include "volume/index/index_page.h"

namespace strew {

using StreamChunks = google::protobuf::RepeatedPtrField<wire::Chunk>;

// Gets each failed read of an index chunk, and returns the error for it. With kDataLoss, the addresses that the
// unreadable part describes are lost, and the operation goes on.
using ReadErrorHandler = std::function<Error(const ChunkId&, Error)>;
using IndexChunkWriter = std::function<Task<Result<Chunk>>(BufferChain data)>;

// Validates the chunks, and returns the bytes that they hold.
Result<uint64_t> get_stream_capacity(const StreamChunks& chunks);
// Requires valid chunks.
void append_stream_chunks(const StreamChunks& stream, std::vector<Chunk>& chunks);

// What the segments of one base share.
struct IndexReader {
  // Requires a range within the stream's capacity.
  Task<Result<Buffer>> read_bytes(const StreamChunks& chunks, uint64_t offset, uint64_t end_offset, IndexAccess access);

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

 private:
  std::deque<Buffer> unwritten_blocks_;
  uint64_t size_bytes_ = 0;
};

}  // namespace strew
