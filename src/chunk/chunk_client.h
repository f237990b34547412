// The ChunkStore of a real cluster. It needs no controller to read or write, only a loaded ClusterView.
#pragma once

#include <memory>

#include "chunk/chunk_client_settings.h"
#include "chunk/chunk_store.h"
#include "chunk/cluster_view.h"

namespace strew {

// Its background work starts with its construction. Its requests' tasks are destroyed before it.
class ChunkClient final : public ChunkStore {
 public:
  ChunkClient(Runtime& runtime, RpcClient& rpc, ControllerClient& controller, ClusterView& view,
              ChunkClientSettings settings = {});
  ~ChunkClient() override;

  Task<Result<Chunk>> write_chunk(BufferChain data, wire::TrafficClass traffic_class, IdAllocator allocate_id,
                                  TimePoint deadline) override;
  Task<Result<BufferChain>> read_chunk(Chunk chunk, uint32_t first_block, uint32_t block_count,
                                       wire::TrafficClass traffic_class) override;
  Task<RunResults> read_client_runs(std::span<const ChunkRun> runs) override;
  Task<Result<BufferChain>> read_runs_for_gc(Chunk chunk, std::span<const BlockRun> runs) override;
  void delete_chunk(const ChunkId& id) override;
  void request_check(const ChunkId& id) override;
  bool has_unreported_damage() const override;
  bool has_overdue_damage() const override;
  uint64_t get_first_unchecked_serial(VolumeId volume) const override;
  Result<> check_writable(wire::TrafficClass traffic_class) override;
  Code get_code() const override;
  double get_free_fraction() override;
  uint64_t get_missed_delete_count() const override;

 private:
  struct Components;

  std::unique_ptr<Components> components_;
};

}  // namespace strew
