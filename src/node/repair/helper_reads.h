// Merges the reads that consecutive chunks of a range need from one disk into one request.
//
// A transfer costs five messages whatever its size.
#pragma once

#include <list>

#include "node/repair/repair_context.h"

namespace strew {

class HelperReads {
 public:
  HelperReads(RepairContext& context, Executor& executor) : context_(context), scope_(executor) {}

  // Returns blocks that are not verified yet. disk outlives this object.
  Task<Result<Buffer>> read_fragment(const wire::DiskInfo& disk, Chunk chunk, size_t fragment_index, BlockRuns runs,
                                     wire::TrafficClass traffic_class);

 private:
  struct MergedRead {
    BlockRuns runs;
    ChunkFormat format;
    wire::ReadFragmentRequest request;
    bool is_sent = false;
    Result<Buffer> stored;
    Event finished;
  };

  Task<> send_request(const wire::DiskInfo& disk, MergedRead& read);

  RepairContext& context_;
  std::list<MergedRead> reads_;
  TaskScope scope_;
};

}  // namespace strew
