// In-memory nodes, a controller and a gateway's chunk list, behind real RPC on the simulator. Each node has one disk.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "chunk/chunk_client.h"
#include "protocol/gateway.pb.h"
#include "protocol/node.pb.h"
#include "protocol/volume_service.pb.h"
#include "rpc/server.h"
#include "runtime/simulator/simulator.h"

namespace strew {

Buffer make_random_blocks(size_t block_count, uint64_t seed);

struct FakeNode {
  FakeNode(SimulatedProcess& node_process, uint32_t id);
  void start();

  Task<Result<>> wait_for_device();
  Task<Result<Message<wire::WriteFragmentResponse>>> write_fragment(Message<wire::WriteFragmentRequest> request);
  Task<Result<Message<wire::Empty>>> read_fragment(Message<wire::ReadFragmentRequest> request);
  Task<Result<Message<wire::ReadBlocksResponse>>> read_blocks(Message<wire::ReadBlocksRequest> request);
  Task<Result<Message<wire::DeleteChunksResponse>>> delete_chunks(Message<wire::DeleteChunksRequest> request);

  SimulatedProcess& process;
  wire::DiskInfo info;  // What the controller says.
  uint32_t machine;     // What the node says.
  std::map<std::pair<ChunkId, size_t>, Buffer> fragments;
  uint64_t used_bytes = 0;
  Duration service_time = 200us;  // The device serves one request at a time.
  TimePoint busy_until = TimePoint::min();
  std::optional<ErrorCode> error;
  std::optional<Range> fence;
  size_t read_count = 0;
  size_t read_block_count = 0;
  size_t delete_request_count = 0;
};

class FakeCluster {
 public:
  static constexpr VolumeId kVolume{7};

  explicit FakeCluster(size_t node_count = 12, uint32_t range_count = 1, ChunkClientSettings settings = {});
  ~FakeCluster();

  void start_controller();
  // Lets the client poll.
  void propagate_changes() { simulator.run_for(600ms); }
  Task<Result<Chunk>> start_write(const Buffer& data, wire::TrafficClass traffic_class = wire::TRAFFIC_CLIENT);
  Result<Chunk> write(const Buffer& data, wire::TrafficClass traffic_class = wire::TRAFFIC_CLIENT);
  // Returns when the chunk's stragglers have finished too.
  Chunk write_completely(const Buffer& data);
  Result<Buffer> read(const Chunk& chunk, uint32_t first_block, uint32_t block_count);
  // Records a move in the first range.
  void record_move(uint8_t fragment_index, size_t node_index);
  size_t count_fragments() const;
  size_t count_reads() const;
  FragmentSet get_reported_fragments() const;

  Simulator simulator{1};
  std::deque<FakeNode> nodes;  // With one range, node i holds fragment i.
  std::vector<Range> ranges;
  std::vector<wire::DamageReport> reports;
  std::vector<Chunk> listed_chunks;
  wire::LocateVolumeResponse location;
  SimulatedProcess& controller_process = simulator.add_process("controller");
  SimulatedProcess& process = simulator.add_process("client");
  RpcClient rpc{process, {}};
  ControllerClient controller{rpc, {"controller:1"}};
  ClusterView view{process, rpc, controller};
  ChunkClient client;

 private:
  wire::GetClusterViewResponse make_view(uint64_t range_version);
  wire::ListChunksResponse make_chunk_page(uint64_t first_serial) const;

  uint32_t last_sequence_ = 0;
};

}  // namespace strew
