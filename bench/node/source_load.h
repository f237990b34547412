// Fragments on the node's disks, and the peers that read them for their own repairs.
#pragma once

#include "bench/node/driver_context.h"

namespace strew::node_bench {

class SourceLoad {
 public:
  SourceLoad(DriverContext& context, uint32_t fragments_per_disk);

  Task<> write_fragments();
  // Returns after context.outbound.is_stopping is set.
  Task<> run_repair_reads();
  // Reads and verifies 4 to 16 KiB at a random offset, as a gateway does.
  Task<> read_as_client(RpcClient& rpc);

 private:
  Chunk get_chunk(uint32_t disk_id, uint32_t fragment_index, uint64_t chunk_index) const;
  BlockRuns plan_repair_read(uint32_t fragment_index);
  Task<> fill_disk(uint32_t disk_id);
  Task<> run_peer(RpcClient& rpc);

  DriverContext& context_;
  uint32_t chunks_per_index_;  // On each disk, for each fragment index.
  std::vector<std::unique_ptr<RpcClient>> peers_;
};

}  // namespace strew::node_bench
