// Makes the node rebuild fragments. This side is the controller that assigns the ranges, and the helpers that it reads.
//
// Each disk of the node is the target of one range, with its own lost index and 11 helpers. When the range is complete,
// the node is told to drop it and to rebuild it again.
#pragma once

#include <mutex>

#include "bench/node/driver_context.h"
#include "placement/range.h"
#include "protocol/node.pb.h"
#include "rpc/server.h"

namespace strew::node_bench {

class TargetLoad {
 public:
  // The helpers listen on kDiskCount * kFragmentCount ports from first_port.
  TargetLoad(DriverContext& context, uint32_t chunks_per_range, uint16_t first_port);

  Task<> encode_chunks();
  // Returns after context.inbound.is_stopping is set, and each last rebuilt fragment has matched its original.
  Task<> run_repairs();
  bool has_rebuilt_each_range() const { return rebuilt_range_count_ == kDiskCount; }

 private:
  // A longer range is encoded again as the repair advances.
  static constexpr uint32_t kCachedChunksPerRange = 48;

  struct CachedChunk {
    std::mutex mutex;
    Buffer data;
    std::optional<uint32_t> sequence;
    StoredFragments fragments;
  };

  Buffer get_fragment(uint32_t range_index, uint32_t sequence, uint32_t fragment_index);
  Chunk get_chunk(uint32_t range_index, uint32_t sequence) const;
  wire::ReconcileRequest make_reconcile_request(const Range& range) const;
  Task<> repair_repeatedly(uint32_t range_index);
  Task<> compare_rebuilt_blocks(Chunk chunk, BlockRun run);
  Task<Result<Message<wire::FenceRangeResponse>>> list_range(Message<wire::FenceRangeRequest> request) const;
  Task<Result<Message<wire::Empty>>> read_fragments(Message<wire::ReadFragmentRequest> request);

  DriverContext& context_;
  uint32_t chunks_per_range_;
  uint16_t first_port_;
  std::vector<std::array<CachedChunk, kCachedChunksPerRange>> cached_chunks_{kDiskCount};  // By range index.
  std::atomic<uint32_t> rebuilt_range_count_ = 0;
  RpcClient rpc_{context_.runtime, context_.key};
  RpcServer server_{context_.runtime, context_.key, context_.peer_settings};
};

}  // namespace strew::node_bench
