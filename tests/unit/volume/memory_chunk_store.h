// Holds the chunks of an index in memory. Like a real store, it suspends for each request.
#pragma once

#include <map>

#include "volume/index/index_merge.h"

namespace strew {

class MemoryChunkStore final : public ChunkStore {
 public:
  Task<Result<Chunk>> write_chunk(BufferChain data, wire::TrafficClass /*traffic_class*/, IdAllocator allocate_id,
                                  TimePoint /*deadline*/) override {
    const Chunk chunk{allocate_id(), static_cast<uint16_t>(get_total_size(data) / kBlockBytes)};
    STREW_CHECK(data.size() == chunk.block_count);
    chunks_[chunk.id] = std::move(data);
    written_blocks_ += chunk.block_count;
    co_await yield_to_io();
    co_return chunk;
  }
  Task<Result<BufferChain>> read_chunk(Chunk chunk, uint32_t first_block, uint32_t block_count,
                                       wire::TrafficClass traffic_class) override {
    ++read_count_;
    client_read_count_ += traffic_class == wire::TRAFFIC_CLIENT ? 1 : 0;
    read_blocks_ += block_count;
    co_await yield_to_io();
    if (!chunks_.contains(chunk.id))
      co_return make_error(ErrorCode::kNotFound, "chunk {} was deleted", chunk.id.sequence);
    const std::span blocks = std::span(chunks_.at(chunk.id)).subspan(first_block, block_count);
    co_return BufferChain(blocks.begin(), blocks.end());
  }
  void delete_chunk(const ChunkId& id) override { chunks_.erase(id); }
  void request_check(const ChunkId& /*id*/) override {}
  bool has_unreported_damage() const override { return false; }
  bool has_overdue_damage() const override { return false; }
  uint64_t get_first_unchecked_serial(VolumeId /*volume*/) const override { return UINT64_MAX; }
  Result<> check_writable(wire::TrafficClass /*traffic_class*/) override { return {}; }
  Code get_code() const override { return Code::kReedSolomon; }
  double get_free_fraction() override { return 1; }
  uint64_t get_missed_delete_count() const override { return 0; }

  IndexChunkWriter make_writer() {
    return [this](BufferChain data) {
      return write_chunk(
          std::move(data), wire::TRAFFIC_FLUSH, [this] { return ChunkId{.sequence = ++last_sequence_}; }, kNoDeadline);
    };
  }
  uint64_t get_read_count() const { return read_count_; }
  uint64_t get_client_read_count() const { return client_read_count_; }
  uint64_t get_read_blocks() const { return read_blocks_; }
  uint64_t get_written_blocks() const { return written_blocks_; }
  size_t get_chunk_count() const { return chunks_.size(); }

 private:
  std::map<ChunkId, BufferChain> chunks_;
  uint32_t last_sequence_ = 0;
  uint64_t read_count_ = 0;
  uint64_t client_read_count_ = 0;
  uint64_t read_blocks_ = 0;
  uint64_t written_blocks_ = 0;
};

}  // namespace strew
