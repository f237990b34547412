// Reads blocks of a chunk, with one FragmentRead for each data fragment that holds some of them.
#pragma once

#include "chunk/read/fragment_read.h"
#include "chunk/write/chunk_writer.h"

namespace strew {

class ChunkReader {
 public:
  ChunkReader(ChunkContext& context, const ChunkWriter& writer) : context_(context), writer_(writer) {}

  Task<Result<BufferChain>> read_chunk(Chunk chunk, uint32_t first_block, uint32_t block_count,
                                       wire::TrafficClass traffic_class);

 private:
  static constexpr size_t kSizeClassCount = 3;

  Task<Result<Buffer>> read_fragment(const Chunk& chunk, size_t index, BlockRun run, wire::TrafficClass traffic_class);
  // Returns whether the range at the position has another version than known_version afterwards. It fails if no
  // controller answers.
  Task<Result<bool>> refresh_range(RingPosition position, uint64_t known_version);
  void report_absence(const ChunkId& id);
  HedgePolicy& get_policy(uint32_t block_count, wire::TrafficClass traffic_class);

  ChunkContext& context_;
  const ChunkWriter& writer_;
  std::array<HedgePolicy, kSizeClassCount> client_policies_;
  std::array<HedgePolicy, kSizeClassCount> background_policies_;
};

}  // namespace strew
