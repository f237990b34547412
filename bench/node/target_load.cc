// A range's index is also its only ring position and its lost fragment index, and one less than its target's disk ID.
#include "bench/node/target_load.h"

#include "chunk/fragment_requests.h"
#include "protocol/conversions.h"
#include "protocol/node_methods.h"

namespace strew::node_bench {
namespace {

constexpr uint32_t kFirstHelperId = 100;  // Of its disk and of its machine.

Range make_range_of_helpers(uint32_t range_index, uint64_t version) {
  Range range{range_index, range_index, version};
  for (uint32_t id = kFirstHelperId + range_index * kFragmentCount; DiskId & disk : range.layout) disk = DiskId{id++};
  return range;
}

Buffer slice_run(const Buffer& fragment, BlockRun run) {
  return fragment.slice(run.first_block * kStoredBlockBytes, run.block_count * kStoredBlockBytes);
}

}  // namespace

TargetLoad::TargetLoad(DriverContext& context, uint32_t chunks_per_range, uint16_t first_port)
    : context_(context), chunks_per_range_(chunks_per_range), first_port_(first_port) {
  constexpr auto kAffinity = RpcServer::Affinity::kConnectionThread;
  server_.add_handler(kFenceRange, std::bind_front(&TargetLoad::list_range, this), nullptr, kAffinity);
  server_.add_handler(kReadFragment, std::bind_front(&TargetLoad::read_fragments, this), nullptr, kAffinity);
  for (size_t index = 0; index < kDiskCount * kFragmentCount; ++index) {
    get_value_or_abort(server_.listen(get_loopback_address(first_port + index)));
  }
}

Chunk TargetLoad::get_chunk(uint32_t range_index, uint32_t sequence) const {
  return {{range_index, VolumeId{kFirstHelperId + range_index}, 1, sequence}, kChunkBlockCount, context_.code};
}

Buffer TargetLoad::get_fragment(uint32_t range_index, uint32_t sequence, uint32_t fragment_index) {
  CachedChunk& cached = cached_chunks_.at(range_index)[sequence % kCachedChunksPerRange];
  const std::scoped_lock lock(cached.mutex);
  if (std::exchange(cached.sequence, sequence) != sequence) {
    cached.fragments =
        get_codec(context_.code).encode_chunk(get_chunk(range_index, sequence), {cached.data}, DataKey(Secret{}));
  }
  return cached.fragments.at(fragment_index);
}

Task<> TargetLoad::encode_chunks() {
  return context_.run_in_parallel(kDiskCount, [this](uint32_t range_index) -> Task<> {
    const Buffer data = generate_random_bytes((kChunkBlockCount + kCachedChunksPerRange) * kBlockBytes,
                                              context_.runtime.generate_random());
    for (uint32_t sequence = 0; sequence < std::min(chunks_per_range_, kCachedChunksPerRange); ++sequence) {
      cached_chunks_[range_index][sequence].data = data.slice(sequence * kBlockBytes, kChunkBlockCount * kBlockBytes);
      get_fragment(range_index, sequence, 0);
    }
    co_return;
  });
}

Task<Result<Message<wire::FenceRangeResponse>>> TargetLoad::list_range(Message<wire::FenceRangeRequest> request) const {
  Message<wire::FenceRangeResponse> response;
  for (uint32_t sequence = 0; sequence < chunks_per_range_; ++sequence) {
    wire::FenceRangeResponse::Entry& entry = *response.body.add_entries();
    *entry.mutable_chunk() = to_wire(get_chunk(request.body.range().first(), sequence));
    entry.set_fragment_mask(1U << (request.body.disk() - kFirstHelperId) % kFragmentCount);
  }
  co_return response;
}

Task<Result<Message<wire::Empty>>> TargetLoad::read_fragments(Message<wire::ReadFragmentRequest> request) {
  const wire::ReadFragmentRequest& body = request.body;
  Message<wire::Empty> response{.is_payload_ciphertext = true};
  const auto append_runs = [&](const wire::ChunkId& id) {
    const Buffer fragment = get_fragment(id.position(), id.sequence(), body.fragment_index());
    for (int index = 0; index < body.block_runs_size(); index += 2) {
      response.payload.push_back(slice_run(fragment, {body.block_runs(index), body.block_runs(index + 1)}));
    }
  };
  append_runs(body.chunk());
  for (const wire::ChunkId& id : body.further_chunks()) append_runs(id);
  context_.inbound.total_bytes += get_total_size(response.payload);
  co_return response;
}

wire::ReconcileRequest TargetLoad::make_reconcile_request(const Range& range) const {
  wire::ReconcileRequest request;
  request.set_task_id(range.version);
  *request.mutable_range() = to_wire(range);
  request.set_traffic_class(kRepairClass);
  for (const DiskId disk_id : range.layout) {
    const uint32_t id = std::to_underlying(disk_id);
    const bool is_helper = id >= kFirstHelperId;
    wire::DiskInfo& disk = *request.add_disks();
    disk.set_id(id);
    disk.set_machine(is_helper ? id : kNodeMachine);
    disk.set_address(is_helper ? get_loopback_address(first_port_ + id - kFirstHelperId) : context_.node_address);
  }
  return request;
}

Task<> TargetLoad::run_repairs() {
  return context_.run_in_parallel(kDiskCount, [this](uint32_t range_index) { return repair_repeatedly(range_index); });
}

Task<> TargetLoad::repair_repeatedly(uint32_t range_index) {
  const CallOptions options{.timeout = kCallTimeout};
  for (uint64_t version = 1;; version += 2) {
    Range range = make_range_of_helpers(range_index, version);
    range.layout[range_index] = DiskId{1 + range_index};
    const wire::ReconcileRequest request = make_reconcile_request(range);
    wire::ReconcileResponse response;
    do {
      response = get_value_or_abort(co_await rpc_.call(kReconcile, context_.node_address, request, options)).body;
    } while (response.is_running());
    const Chunk sample = get_chunk(range_index, context_.runtime.generate_random() % chunks_per_range_);
    STREW_CHECK(FragmentSet(response.complete_mask()).all());
    STREW_CHECK(response.written_bytes() == chunks_per_range_ * get_stored_fragment_bytes(sample));
    if (version == 1) ++rebuilt_range_count_;
    if (context_.inbound.is_stopping) break;

    const uint32_t block_index = context_.runtime.generate_random() % sample.get_fragment_blocks();
    co_await compare_rebuilt_blocks(sample, {block_index, 1});
    wire::DropFragmentsRequest drop;
    drop.set_disk(1 + range_index);
    *drop.add_ranges() = to_wire(make_range_of_helpers(range_index, version + 1));
    get_value_or_abort(co_await rpc_.call(kDropFragments, context_.node_address, drop, options));
    co_await context_.inbound.wait_for_flow(context_.outbound);
  }
  for (uint32_t sequence = 0; sequence < chunks_per_range_; ++sequence) {
    const Chunk chunk = get_chunk(range_index, sequence);
    co_await compare_rebuilt_blocks(chunk, get_whole_fragment_run(chunk));
  }
}

Task<> TargetLoad::compare_rebuilt_blocks(Chunk chunk, BlockRun run) {
  const uint32_t index = chunk.id.position;
  const auto reply = get_value_or_abort(
      co_await rpc_.call(kReadFragment, context_.node_address,
                         make_read_request(DiskId{1 + index}, chunk.id, index, std::array{run}, wire::TRAFFIC_CLIENT),
                         {.timeout = kCallTimeout}));
  STREW_CHECK(
      std::ranges::equal(flatten(reply.payload), slice_run(get_fragment(index, chunk.id.sequence, index), run)));
}

}  // namespace strew::node_bench
