// Reads blocks of a data fragment in spite of faults, with one FragmentRead for each version of its range.
#pragma once

#include "chunk/read/fragment_read.h"
#include "chunk/write/chunk_writer.h"

namespace strew {

class ChunkReader {
 public:
  ChunkReader(ChunkContext& context, const ChunkWriter& writer) : context_(context), writer_(writer) {}

  // Returns the client's data. If batched has a batch, that is the first direct read.
  Task<Result<BufferChain>> read_fragment(FragmentSelection target, wire::TrafficClass traffic_class,
                                          BatchedRun batched);
  // As ChunkStore::read_runs_for_gc.
  Task<Result<BufferChain>> read_runs_for_gc(Chunk chunk, std::span<const BlockRun> runs);
  HedgePolicy& get_policy(uint32_t block_count, wire::TrafficClass traffic_class);

 private:
  static constexpr size_t kSizeClassCount = 3;

  // Returns whether the range at the position has another version than known_version afterwards. It fails if no
  // controller answers.
  Task<Result<bool>> refresh_range(RingPosition position, uint64_t known_version);
  void report_absence(const ChunkId& id);

  ChunkContext& context_;
  const ChunkWriter& writer_;
  std::array<HedgePolicy, kSizeClassCount> client_policies_;
  std::array<HedgePolicy, kSizeClassCount> background_policies_;
};

}  // namespace strew
