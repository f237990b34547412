// Holds the chunks of an index base in memory.
#pragma once

#include <map>

#include "volume/index/index_merge.h"

namespace strew {

class MemoryChunkStore final : public ChunkStore {
 public:
  Task<Result<Chunk>> write_chunk(BufferChain data, wire::TrafficClass /*traffic_class*/,
                                  IdAllocator allocate_id) override {
    const Chunk chunk{allocate_id(), static_cast<uint16_t>(get_total_size(data) / kBlockBytes)};
    chunks_[chunk.id] = flatten(data);
    co_return chunk;
  }
  Task<Result<BufferChain>> read_chunk(Chunk chunk, uint32_t first_block, uint32_t block_count,
                                       wire::TrafficClass /*traffic_class*/) override {
    ++read_count_;
    co_return BufferChain{chunks_.at(chunk.id).slice(first_block * kBlockBytes, block_count * kBlockBytes)};
  }
  void delete_chunk(const ChunkId& id) override { chunks_.erase(id); }
  void request_check(const ChunkId& /*id*/) override {}
  bool has_unreported_damage() const override { return false; }
  uint64_t get_first_unchecked_serial(VolumeId /*volume*/) const override { return UINT64_MAX; }
  Result<> check_writable(wire::TrafficClass /*traffic_class*/) override { return {}; }
  Code get_code() const override { return Code::kReedSolomon; }
  double get_free_fraction() override { return 1; }
  uint64_t get_missed_delete_count() const override { return 0; }

  BaseChunkWriter make_writer() {
    return [this](Buffer data) {
      return write_chunk({std::move(data)}, wire::TRAFFIC_FLUSH,
                         [this] { return ChunkId{.sequence = ++last_sequence_}; });
    };
  }
  uint64_t get_read_count() const { return read_count_; }

 private:
  std::map<ChunkId, Buffer> chunks_;
  uint32_t last_sequence_ = 0;
  uint64_t read_count_ = 0;
};

}  // namespace strew
