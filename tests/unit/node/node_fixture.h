// A real node with two simulated disks, a minimal controller, and a client.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "chunk/codec/fragment_format.h"
#include "chunk/fragment_requests.h"
#include "node/disk/superblock.h"
#include "node/node.h"
#include "protocol/conversions.h"
#include "protocol/membership_methods.h"
#include "protocol/node_methods.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "runtime/simulator/simulator.h"

namespace strew {

inline Buffer make_content(uint64_t seed, size_t size) {
  Buffer content = Buffer::allocate(size);
  uint64_t state = seed;
  for (uint8_t& byte : content) byte = (state = state * 6364136223846793005 + 1442695040888963407) >> 56;
  return content;
}

inline Chunk make_chunk(uint32_t sequence, uint32_t fragment_blocks = 2) {
  return {{sequence * 1000, VolumeId{1}, 1, sequence}, static_cast<uint16_t>(fragment_blocks * kDataFragmentCount)};
}

inline Buffer make_fragment(const Chunk& chunk, size_t fragment_index = 0) {
  Buffer stored = make_content(chunk.id.sequence, get_stored_fragment_bytes(chunk));
  write_block_checksums(chunk, fragment_index, 0, stored.span());
  return stored;
}

// Disk 1 holds fragment index 0 unless another index is given.
inline wire::Range make_range(RingPosition first, RingPosition last, uint64_t version, size_t own_index = 0) {
  Range range{first, last, version};
  range.layout.fill(DiskId{99});
  range.layout[own_index] = DiskId{1};
  return to_wire(range);
}

template <typename T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

class NodeHarness {
 public:
  static constexpr uint64_t kDiskBytes = 16 * kMiB;

  struct RecoveredLane {
    uint64_t truncation = 0;
    bool is_complete = true;
    std::map<uint64_t, std::string> slices;
  };

  explicit NodeHarness(uint64_t seed = 1) : simulator(seed) {
    controller_server_.add_handler(kNodeHeartbeat, std::bind_front(&NodeHarness::handle_heartbeat, this));
    controller_server_.add_handler(kGetSweepRecords,
                                   [this](auto) -> Task<Result<Message<wire::GetSweepRecordsResponse>>> {
                                     co_return Message<wire::GetSweepRecordsResponse>{sweep_page};
                                   });
    STREW_CHECK(controller_server_.listen("controller:1").has_value());
  }
  ~NodeHarness() { node_process.crash(); }

  void spawn_node() {
    node_process.spawn([this]() -> Task<> {
      Node node(node_process, settings);
      const Result<> result = co_await node.run();
      ADD_FAILURE() << result.error().message;
    });
  }
  void restart_node() {
    node_process.crash();
    spawn_node();
    simulator.run_for(2s);
  }

  template <typename Request, typename Response>
  Task<Result<Message<Response>>> send(Method<Request, Response> method, Request request, BufferChain payload = {}) {
    co_return co_await client.call(method, settings.listen_address, request, {.payload = std::move(payload)});
  }
  template <typename Request, typename Response>
  Result<Message<Response>> call(Method<Request, Response> method, Request request, BufferChain payload = {}) {
    return client_process.run(send(method, std::move(request), std::move(payload)));
  }

  static wire::WriteFragmentRequest make_write(const Chunk& chunk, uint64_t version = 1,
                                               wire::TrafficClass traffic_class = wire::TRAFFIC_CLIENT) {
    wire::WriteFragmentRequest request;
    request.set_disk(1);
    *request.mutable_chunk() = to_wire(chunk);
    request.set_range_version(version);
    request.set_traffic_class(traffic_class);
    return request;
  }
  Result<Message<wire::WriteFragmentResponse>> write_fragment(const Chunk& chunk, uint64_t version = 1,
                                                              wire::TrafficClass traffic_class = wire::TRAFFIC_CLIENT) {
    return call(kWriteFragment, make_write(chunk, version, traffic_class), {make_fragment(chunk)});
  }
  // Gives kCorrupt if the content is not the expected one.
  Result<> check_fragment(const Chunk& chunk) {
    const BlockRun run = get_whole_fragment_run(chunk);
    ASSIGN_OR_RETURN(const auto reply,
                     call(kReadFragment, make_read_request(DiskId{1}, chunk.id, 0, {&run, 1}, wire::TRAFFIC_CLIENT)));
    if (std::ranges::equal(flatten(reply.payload), make_fragment(chunk))) return {};
    return make_error(ErrorCode::kCorrupt, "the content differs");
  }
  static wire::DeleteChunksRequest make_delete(const Chunk& chunk) {
    wire::DeleteChunksRequest request;
    request.set_disk(1);
    *request.add_chunks() = to_wire(chunk.id);
    return request;
  }
  static wire::FenceRangeRequest make_fence(const wire::Range& range) {
    wire::FenceRangeRequest request;
    request.set_disk(1);
    *request.mutable_range() = range;
    return request;
  }

  template <typename Request>
  static Request make_lane_request(uint64_t lane, uint32_t incarnation = 0) {
    Request request;
    request.mutable_target()->set_disk(1);
    request.mutable_target()->set_incarnation(incarnation);
    request.mutable_target()->set_lane(lane);
    request.mutable_target()->set_journal(100 + lane);
    return request;
  }
  static Buffer make_slice(uint64_t lane, uint64_t sequence, size_t size) {
    return make_content(lane << 32 | sequence, size);
  }
  Task<Result<Message<wire::AppendSliceResponse>>> send_append(uint64_t lane, uint64_t sequence, size_t size,
                                                               uint64_t truncation) {
    auto request = make_lane_request<wire::AppendSliceRequest>(lane);
    request.set_sequence(sequence);
    request.set_truncation(truncation);
    return send(kAppendSlice, request, {make_slice(lane, sequence, size)});
  }
  Result<Message<wire::AppendSliceResponse>> append_slice(uint64_t lane, uint64_t sequence, size_t size = 600,
                                                          uint64_t truncation = 0) {
    return client_process.run(send_append(lane, sequence, size, truncation));
  }
  Result<Message<wire::RenewLeaseResponse>> renew_lease(uint64_t lane, uint64_t truncation = 0) {
    auto request = make_lane_request<wire::RenewLeaseRequest>(lane);
    request.set_truncation(truncation);
    return call(kRenewLease, request);
  }
  // Reads all pages, and checks the content of each slice.
  Result<RecoveredLane> recover_lane(uint64_t lane, uint32_t incarnation = 0) {
    RecoveredLane recovered;
    auto request = make_lane_request<wire::RecoverLaneRequest>(lane, incarnation);
    while (true) {
      ASSIGN_OR_RETURN(const auto page, call(kRecoverLane, request));
      recovered.truncation = page.body.truncation();
      recovered.is_complete = recovered.is_complete && page.body.is_complete();
      const Buffer payload = flatten(page.payload);
      for (size_t index = 0, offset = 0; std::cmp_less(index, page.body.sequences_size());
           offset += page.body.slice_sizes(index++)) {
        const uint64_t sequence = page.body.sequences(index);
        const Buffer slice = payload.slice(offset, page.body.slice_sizes(index));
        EXPECT_TRUE(std::ranges::equal(slice, make_slice(lane, sequence, slice.size())));
        recovered.slices[sequence] = to_string_view(slice);
        request.set_first_sequence(sequence + 1);
      }
      if (!page.body.has_more()) return recovered;
    }
  }

  const wire::NodeHeartbeatRequest::Disk& get_report(int disk_index = 0) { return last_heartbeat.disks(disk_index); }
  // Returns the offset on the first disk of the start of content, which must not cross a 512-byte unit.
  uint64_t find_on_disk(Bytes content) const {
    const Buffer image = disk.read_bytes(0, kDiskBytes);
    const auto found = std::ranges::search(image, content);
    STREW_CHECK(!found.empty());
    return found.begin() - image.begin();
  }

  Simulator simulator;
  SimulatedProcess& node_process = simulator.add_process("node");
  SimulatedProcess& controller_process = simulator.add_process("controller");
  SimulatedProcess& client_process = simulator.add_process("client");
  SimulatedDisk& disk = node_process.add_disk("/disk0", kDiskBytes);
  SimulatedDisk& other_disk = node_process.add_disk("/disk1", kDiskBytes);
  const DiskAreas areas = compute_disk_areas(kDiskBytes / kSectorBytes);
  NodeSettings settings{.name = "node",
                        .listen_address = "node:1",
                        .controller_addresses = {"controller:1"},
                        .disk_paths = {"/disk0", "/disk1"}};

  bool is_controller_up = true;
  std::string cluster_id = "cluster";
  bool are_journals_encrypted = false;
  uint64_t key_retirement_id = 0;
  uint64_t next_lane = 0;
  std::vector<uint64_t> live_lanes;
  std::vector<wire::AddedDevice> added_devices;
  std::optional<wire::NodeHeartbeatResponse::DiskList> machine_disks;
  bool are_loading_disks_contested = false;
  wire::GetSweepRecordsResponse sweep_page;
  wire::NodeHeartbeatRequest last_heartbeat;
  RpcClient client{client_process, settings.cluster_key};

 private:
  struct KnownDisk {
    wire::NodeHeartbeatResponse::Disk assignment;
    uint64_t generation = 0;
    uint64_t start_id = 0;
  };

  Task<Result<Message<wire::NodeHeartbeatResponse>>> handle_heartbeat(Message<wire::NodeHeartbeatRequest> request) {
    if (!is_controller_up) co_return make_error(ErrorCode::kNotLeader, "no leader");
    if (!request.body.cluster_id().empty() && request.body.cluster_id() != cluster_id) {
      co_return make_error(ErrorCode::kConflict, "another cluster");
    }
    last_heartbeat = request.body;
    Message<wire::NodeHeartbeatResponse> response;
    response.body.set_cluster_id(cluster_id);
    response.body.set_control_version(77);
    response.body.set_machine(5);
    response.body.set_next_lane(next_lane);
    response.body.mutable_added_devices()->Assign(added_devices.begin(), added_devices.end());
    if (machine_disks) *response.body.mutable_machine_disks() = *machine_disks;
    response.body.set_are_journals_encrypted(are_journals_encrypted);
    response.body.set_key_retirement_id(key_retirement_id);
    for (const auto& report : request.body.disks()) {
      if (are_loading_disks_contested) response.body.add_contested_uuids(report.loading_uuid());
      if (report.uuid().empty()) continue;
      KnownDisk& known = known_disks_[report.uuid()];
      if (known.assignment.id() == 0) known.assignment.set_id(known_disks_.size());
      if (std::exchange(known.start_id, request.body.start_id()) != request.body.start_id()) {
        if (report.start_generation() < known.generation)
          known.assignment.set_incarnation(known.assignment.incarnation() + 1);
        known.assignment.set_min_generation(known.generation);
      }
      known.generation = std::max(known.generation, report.generation());
      known.assignment.set_uuid(report.uuid());
      known.assignment.mutable_live_lanes()->Assign(live_lanes.begin(), live_lanes.end());
      *response.body.add_disks() = known.assignment;
    }
    co_return response;
  }

  std::map<std::string, KnownDisk> known_disks_;
  RpcServer controller_server_{controller_process, settings.cluster_key};
};

// Starts with a registered node.
class NodeTest : public testing::Test, public NodeHarness {
 protected:
  NodeTest() { restart_node(); }
};

}  // namespace strew
