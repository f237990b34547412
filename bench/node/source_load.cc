#include "bench/node/source_load.h"

#include "chunk/fragment_requests.h"
#include "node/repair/repair_settings.h"
#include "protocol/conversions.h"
#include "protocol/node_methods.h"

namespace strew::node_bench {
namespace {

constexpr uint32_t kFragmentBlockCount = kChunkBlockCount / kDataFragmentCount;

}  // namespace

// Each peer has one request outstanding. Together they ask a node for as much as one node asks of them.
SourceLoad::SourceLoad(DriverContext& context, uint32_t fragments_per_disk)
    : context_(context),
      chunks_per_index_(divide_rounding_up(fragments_per_disk, kFragmentCount)),
      peers_(RepairSettings().memory_bytes / (kFragmentBlockCount * kStoredBlockBytes)) {
  for (auto& peer : peers_) peer = std::make_unique<RpcClient>(context.runtime, context.key, context.peer_settings);
}

Chunk SourceLoad::get_chunk(uint32_t disk_id, uint32_t fragment_index, uint64_t chunk_index) const {
  const auto sequence = static_cast<uint32_t>(chunk_index % chunks_per_index_);
  return {
      {UINT32_MAX - fragment_index, VolumeId{disk_id}, 1 + fragment_index, sequence}, kChunkBlockCount, context_.code};
}

Task<> SourceLoad::write_fragments() {
  return context_.run_in_parallel(kDiskCount, [this](uint32_t index) { return fill_disk(1 + index); });
}

Task<> SourceLoad::fill_disk(uint32_t disk_id) {
  RpcClient& rpc = *peers_.front();
  Range range{.version = 1};
  range.layout.fill(DiskId{disk_id});
  for (uint32_t index = 0; index < kFragmentCount * chunks_per_index_; ++index) {
    const uint32_t fragment_index = index % kFragmentCount;
    const Chunk chunk = get_chunk(disk_id, fragment_index, index / kFragmentCount);
    const Buffer stored = generate_random_bytes(get_stored_fragment_bytes(chunk), context_.runtime.generate_random());
    write_block_checksums(chunk, fragment_index, 0, stored.span());
    get_value_or_abort(co_await rpc.call(kWriteFragment, context_.node_address,
                                         make_write_request(range, chunk, fragment_index, wire::TRAFFIC_FLUSH),
                                         {.timeout = kCallTimeout, .channel = Channel::kBulk, .payload = {stored}}));
  }
}

Task<> SourceLoad::read_as_client(RpcClient& rpc) {
  Runtime& runtime = context_.runtime;
  const uint32_t disk_id = 1 + runtime.generate_random() % kDiskCount;
  const uint32_t fragment_index = runtime.generate_random() % kFragmentCount;
  const Chunk chunk = get_chunk(disk_id, fragment_index, runtime.generate_random());
  const uint32_t block_count = 1 + runtime.generate_random() % 4;
  const uint32_t first_block = runtime.generate_random() % (kFragmentBlockCount - block_count + 1);
  const BlockRuns runs{{first_block, block_count}};
  const auto reply = get_value_or_abort(
      co_await rpc.call(kReadFragment, context_.node_address,
                        make_read_request(DiskId{disk_id}, chunk.id, fragment_index, runs, wire::TRAFFIC_CLIENT),
                        {.timeout = kCallTimeout}));
  get_value_or_abort(verify_stored_blocks(chunk, fragment_index, runs, flatten(reply.payload).span()));
}

// Returns what the repair of a random other fragment reads from this one.
BlockRuns SourceLoad::plan_repair_read(uint32_t fragment_index) {
  std::array<uint8_t, kFragmentCount> candidates{};
  for (size_t rank = 0; rank < kFragmentCount; ++rank) candidates[rank] = (fragment_index + rank) % kFragmentCount;
  const size_t lost_index = candidates[1 + context_.runtime.generate_random() % (kFragmentCount - 1)];
  const Chunk chunk = get_chunk(1, fragment_index, 0);
  const DecodePlan plan = get_value_or_abort(
      get_codec(chunk.code)
          .plan_decode(chunk, candidates, FragmentSet().set(lost_index), get_whole_fragment_run(chunk)));
  return plan.source_runs[fragment_index];
}

Task<> SourceLoad::run_repair_reads() {
  return context_.run_in_parallel(peers_.size(), [this](uint32_t index) { return run_peer(*peers_[index]); });
}

// As in a repair on a fast link, a request covers as many chunks as give the bytes of one fragment.
Task<> SourceLoad::run_peer(RpcClient& rpc) {
  Runtime& runtime = context_.runtime;
  while (!context_.outbound.is_stopping) {
    const uint32_t disk_id = 1 + runtime.generate_random() % kDiskCount;
    const uint32_t fragment_index = runtime.generate_random() % kFragmentCount;
    const BlockRuns runs = plan_repair_read(fragment_index);
    std::vector<Chunk> chunks(kFragmentBlockCount / count_blocks(runs));
    for (uint64_t index = runtime.generate_random(); Chunk & chunk : chunks) {
      chunk = get_chunk(disk_id, fragment_index, index++);
    }
    auto request = make_read_request(DiskId{disk_id}, chunks.front().id, fragment_index, runs, kRepairClass);
    for (const Chunk& chunk : std::span(chunks).subspan(1)) *request.add_further_chunks() = to_wire(chunk.id);
    const auto reply = get_value_or_abort(co_await rpc.call(
        kReadFragment, context_.node_address, request,
        {.timeout = kCallTimeout, .channel = Channel::kBackground, .priority = to_priority(kRepairClass)}));
    const Buffer stored = flatten(reply.payload);
    const size_t part_bytes = stored.size() / chunks.size();
    for (size_t index = 0; index < chunks.size(); ++index) {
      get_value_or_abort(verify_stored_blocks(chunks[index], fragment_index, runs,
                                              stored.span().subspan(index * part_bytes, part_bytes)));
    }
    context_.outbound.total_bytes += stored.size();
    co_await context_.outbound.wait_for_flow(context_.inbound);
  }
}

}  // namespace strew::node_bench
