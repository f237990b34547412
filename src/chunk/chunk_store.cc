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

}  // namespace strew
