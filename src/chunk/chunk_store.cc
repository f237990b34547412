#include "chunk/chunk_store.h"

#include "runtime/task_scope.h"

namespace strew {

Task<RunResults> ChunkStore::read_client_runs(std::span<const ChunkRun> runs) {
  std::vector<Task<Result<BufferChain>>> reads;
  reads.reserve(runs.size());
  for (const auto& [chunk, first_block, block_count] : runs) {
    reads.push_back(read_chunk(chunk, first_block, block_count, wire::TRAFFIC_CLIENT));
  }
  return await_all(std::move(reads));
}

Task<Result<BufferChain>> ChunkStore::read_runs_for_gc(Chunk chunk, std::span<const BlockRun> runs) {
  BufferChain blocks;
  for (const BlockRun& run : runs) {
    CO_ASSIGN_OR_RETURN(BufferChain part,
                        co_await read_chunk(chunk, run.first_block, run.block_count, wire::TRAFFIC_GC));
    std::ranges::move(part, std::back_inserter(blocks));
  }
  co_return blocks;
}

}  // namespace strew
