#include "tests/unit/chunk/fake_cluster.h"

#include <numeric>
#include <random>

#include "chunk/codec/fragment_format.h"
#include "chunk/fragment_requests.h"
#include "protocol/conversions.h"
#include "protocol/gateway_methods.h"
#include "protocol/node_methods.h"
#include "protocol/view_methods.h"
#include "protocol/volume_methods.h"

namespace strew {
namespace {

// Adds a handler that does not suspend.
template <typename Request, typename Response>
void add_function(RpcServer& server, Method<Request, Response> method, auto function) {
  server.add_handler(method, [function](Message<Request> request) -> Task<Result<Message<Response>>> {
    co_return Message<Response>{.body = function(request.body)};
  });
}

}  // namespace

Buffer make_random_blocks(size_t block_count, uint64_t seed) {
  Buffer data = Buffer::allocate(block_count * kBlockBytes);
  std::ranges::generate(data, std::minstd_rand(seed + 1));
  return data;
}

FakeNode::FakeNode(SimulatedProcess& node_process, uint32_t id) : process(node_process), machine(id) {
  info.set_id(id);
  info.set_machine(id);
  info.set_address(fmt::format("node{}:1", id));
  info.set_capacity_bytes(kGiB);
  start();
}

void FakeNode::start() {
  process.spawn([this]() -> Task<> {
    RpcServer server(process, {});
    server.add_handler(kWriteFragment, std::bind_front(&FakeNode::write_fragment, this));
    server.add_handler(kReadFragment, std::bind_front(&FakeNode::read_fragment, this));
    server.add_handler(kReadBlocks, std::bind_front(&FakeNode::read_blocks, this));
    server.add_handler(kDeleteChunks, std::bind_front(&FakeNode::delete_chunks, this));
    STREW_CHECK(server.listen(info.address()).has_value());
    co_await sleep_until(kNoDeadline);
  });
}

Task<Result<>> FakeNode::wait_for_device() {
  busy_until = std::max(busy_until, process.now()) + service_time;
  co_await sleep_until(busy_until);
  if (error) co_return make_error(*error, "injected error");
  co_return {};
}

Task<Result<Message<wire::WriteFragmentResponse>>> FakeNode::write_fragment(
    Message<wire::WriteFragmentRequest> request) {
  Message<wire::WriteFragmentResponse> response;
  if (fence && request.body.range_version() < fence->version) {
    *response.body.mutable_newer_range() = to_wire(*fence);
    co_return response;
  }
  fragments[{from_wire(request.body.chunk().id()), request.body.fragment_index()}] =
      Buffer::copy_from(flatten(request.payload).span());
  if (const Result<> result = co_await wait_for_device(); !result) {
    fragments.erase({from_wire(request.body.chunk().id()), request.body.fragment_index()});
    co_return std::unexpected(result.error());
  }
  used_bytes += get_total_size(request.payload);
  response.body.set_machine(machine);
  response.body.set_used_bytes(used_bytes);
  co_return response;
}

Task<Result<Message<wire::Empty>>> FakeNode::read_fragment(Message<wire::ReadFragmentRequest> request) {
  ++read_count;
  CO_RETURN_IF_ERROR(co_await wait_for_device());
  const auto entry = fragments.find({from_wire(request.body.chunk()), request.body.fragment_index()});
  if (entry == fragments.end()) co_return make_error(ErrorCode::kNotFound, "no such fragment");
  Message<wire::Empty> response;
  const auto& runs = request.body.block_runs();
  for (int index = 0; index < runs.size(); index += 2) {
    response.payload.push_back(
        entry->second.slice(runs[index] * kStoredBlockBytes, runs[index + 1] * kStoredBlockBytes));
    read_block_count += runs[index + 1];
  }
  co_return response;
}

Task<Result<Message<wire::ReadBlocksResponse>>> FakeNode::read_blocks(Message<wire::ReadBlocksRequest> request) {
  ++read_count;
  CO_RETURN_IF_ERROR(co_await wait_for_device());
  CO_ASSIGN_OR_RETURN(const std::vector<FragmentRun> runs, parse_read_blocks_request(request.body));
  Message<wire::ReadBlocksResponse> response;
  for (const auto& [chunk, fragment_index, blocks] : runs) {
    const auto entry = fragments.find({chunk.id, fragment_index});
    if (entry == fragments.end()) {
      response.body.add_failures()->set_run_index(response.body.stored_bytes_size());
      response.body.mutable_failures()->rbegin()->set_code(std::to_underlying(ErrorCode::kNotFound));
      response.body.add_stored_bytes(0);
      continue;
    }
    response.payload.push_back(
        entry->second.slice(blocks.first_block * kStoredBlockBytes, blocks.block_count * kStoredBlockBytes));
    response.body.add_stored_bytes(response.payload.back().size());
    read_block_count += blocks.block_count;
  }
  co_return response;
}

Task<Result<Message<wire::DeleteChunksResponse>>> FakeNode::delete_chunks(Message<wire::DeleteChunksRequest> request) {
  ++delete_request_count;
  for (const wire::ChunkId& id : request.body.chunks()) {
    std::erase_if(fragments, [&](const auto& entry) { return entry.first.first == from_wire(id); });
  }
  Message<wire::DeleteChunksResponse> response;
  response.body.set_used_bytes(used_bytes);
  co_return response;
}

FakeCluster::FakeCluster(size_t node_count, uint32_t range_count, ChunkClientSettings settings)
    : client(process, rpc, controller, view, settings) {
  std::vector<DiskId> disks;
  for (uint32_t id = 1; id <= node_count; ++id) {
    nodes.emplace_back(simulator.add_process(fmt::format("node{}", id)), id);
    disks.push_back(DiskId{id});
  }
  std::mt19937 random(1);
  for (uint64_t index = 0; index < range_count; ++index) {
    Range& range = ranges.emplace_back(index * kRingPositionCount / range_count,
                                       (index + 1) * kRingPositionCount / range_count - 1, index + 1);
    std::copy_n(disks.begin(), kFragmentCount, range.layout.begin());
    std::ranges::shuffle(disks, random);
  }
  location.mutable_volume()->set_journal(1);
  location.set_serving_address("controller:1");
  start_controller();
  STREW_CHECK(view.get_data_keys().set_current_key(DataKey(Secret{1})).has_value());
  process.spawn(view.run());
  process.run(view.wait_until_loaded());
}

FakeCluster::~FakeCluster() {
  process.crash();
  controller_process.crash();
  for (FakeNode& node : nodes) node.process.crash();
}

void FakeCluster::start_controller() {
  controller_process.spawn([this]() -> Task<> {
    RpcServer server(controller_process, {});
    add_function(server, kGetClusterView, [this](const auto& request) { return make_view(request.range_version()); });
    add_function(server, kLocateVolume, [this](const auto& /*request*/) { return location; });
    add_function(server, kListChunks, [this](const auto& request) { return make_chunk_page(request.first_serial()); });
    add_function(server, kReportDamage, [this](const auto& request) {
      reports.insert(reports.end(), request.reports().begin(), request.reports().end());
      return wire::Empty();
    });
    STREW_CHECK(server.listen("controller:1").has_value());
    co_await sleep_until(kNoDeadline);
  });
}

wire::GetClusterViewResponse FakeCluster::make_view(uint64_t range_version) {
  constexpr int kPageSize = 100;
  wire::GetClusterViewResponse response;
  wire::ClusterViewChanges changes;
  for (FakeNode& node : nodes) {
    node.info.set_used_bytes(node.used_bytes);
    *changes.add_disks() = node.info;
  }
  for (const Range& range : ranges) {
    if (range.version <= range_version || changes.ranges_size() == kPageSize) continue;
    *changes.add_ranges() = to_wire(range);
    response.set_range_version(std::max(response.range_version(), range.version));
  }
  response.set_has_more(changes.ranges_size() == kPageSize);
  response.set_changes(changes.SerializeAsString());
  return response;
}

wire::ListChunksResponse FakeCluster::make_chunk_page(uint64_t first_serial) const {
  constexpr int kPageSize = 2;
  wire::ListChunksResponse response;
  for (const Chunk& chunk : listed_chunks) {
    if (chunk.id.get_serial() < first_serial) continue;
    response.set_has_more(response.chunks_size() == kPageSize);
    if (!response.has_more()) *response.add_chunks() = to_wire(chunk);
  }
  return response;
}

Task<Result<Chunk>> FakeCluster::start_write(const Buffer& data, wire::TrafficClass traffic_class) {
  return client.write_chunk(
      {data}, traffic_class, [this] { return ChunkId{.volume = kVolume, .epoch = 1, .sequence = ++last_sequence_}; },
      kNoDeadline);
}

Result<Chunk> FakeCluster::write(const Buffer& data, wire::TrafficClass traffic_class) {
  return process.run(start_write(data, traffic_class));
}

Chunk FakeCluster::write_completely(const Buffer& data) {
  const Chunk chunk = write(data).value();
  simulator.run_for(20ms);
  return chunk;
}

Result<Buffer> FakeCluster::read(const Chunk& chunk, uint32_t first_block, uint32_t block_count) {
  ASSIGN_OR_RETURN(const BufferChain blocks,
                   process.run(client.read_chunk(chunk, first_block, block_count, wire::TRAFFIC_CLIENT)));
  return flatten(blocks);
}

void FakeCluster::record_move(uint8_t fragment_index, size_t node_index) {
  Range& range = ranges.front();
  range.former_homes.push_back({fragment_index, range.layout[fragment_index]});
  range.layout[fragment_index] = DiskId{nodes[node_index].info.id()};
  ++range.version;
}

size_t FakeCluster::count_fragments() const {
  return std::transform_reduce(nodes.begin(), nodes.end(), size_t{0}, std::plus(),
                               [](const FakeNode& node) { return node.fragments.size(); });
}

size_t FakeCluster::count_reads() const {
  return std::transform_reduce(nodes.begin(), nodes.end(), size_t{0}, std::plus(), std::mem_fn(&FakeNode::read_count));
}

FragmentSet FakeCluster::get_reported_fragments() const {
  FragmentSet fragments;
  for (const wire::DamageReport& report : reports) fragments |= report.fragment_mask();
  return fragments;
}

}  // namespace strew
