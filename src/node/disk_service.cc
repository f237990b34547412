#include "node/disk_service.h"

#include "protocol/conversions.h"
#include "protocol/node_methods.h"
#include "runtime/thread_safety.h"

namespace strew {
namespace {

RequestDemand get_read_demand(const wire::ReadFragmentRequest& request) {
  uint64_t block_count = 0;
  for (int index = 1; index < request.block_runs_size(); index += 2) block_count += request.block_runs(index);
  if (request.traffic_class() == wire::TRAFFIC_GC) block_count += request.block_runs_size() / 2 * kMaxGcGapBlocks;
  const size_t chunk_count = std::min(1 + request.further_chunks_size(), kMaxChunksPerRead);
  return {.resource = request.disk(),
          .flow = request.chunk().volume(),
          .response_bytes = std::min<uint64_t>(block_count, kMaxFragmentBlocks) * kStoredBlockBytes * chunk_count};
}

RequestDemand get_read_blocks_demand(const wire::ReadBlocksRequest& request) {
  uint64_t block_count = 0;
  for (int index = kNumbersPerRun - 1; index < request.runs_size(); index += kNumbersPerRun) {
    block_count += request.runs(index);
  }
  return {.resource = request.disk(),
          .flow = request.runs_size() >= kNumbersPerRun ? request.runs(1) : 0,  // The volume of the first run.
          .response_bytes = std::min<uint64_t>(block_count, kMaxFragmentBlocks) * kStoredBlockBytes};
}

RequestDemand get_write_demand(const wire::WriteFragmentRequest& request) {
  return {.resource = request.disk(), .flow = request.chunk().id().volume()};
}

// A scrub holds one fragment at a time.
RequestDemand get_scrub_demand(const wire::ScrubFragmentsRequest& request) {
  return {.resource = request.disk(), .response_bytes = kMaxFragmentBlocks * kStoredBlockBytes};
}

RequestDemand get_append_demand(const wire::AppendSliceRequest& request) {
  return {.resource = request.target().disk()};
}

RequestDemand get_recovery_demand(const wire::RecoverLaneRequest& request) {
  return {.resource = request.target().disk(), .response_bytes = kMaxSliceBytes};
}

template <typename Request>
RequestDemand get_catalog_demand(const Request& request) {
  return {.resource = request.disk()};
}

Task<Result<Message<wire::WriteFragmentResponse>>> finish_write(Disk& disk, const wire::WriteFragmentRequest& request,
                                                                Buffer stored, WrittenData written) {
  CO_RETURN_IF_ERROR(disk.check_writable());
  FragmentStore& fragments = disk.get_fragments();
  if (written == nullptr && request.traffic_class() == wire::TRAFFIC_REPAIR_1_LOST)
    co_await fragments.wait_for_collection();
  Message<wire::WriteFragmentResponse> response;
  CO_ASSIGN_OR_RETURN(response.body, co_await fragments.write(request, std::move(stored), std::move(written)));
  response.body.set_machine(std::to_underlying(disk.get_machine()));
  co_return response;
}

}  // namespace

void DiskService::add_handlers(RpcServer& server) {
  server.add_handler(kWriteFragment, std::bind_front(&DiskService::write_fragment, this), get_write_demand,
                     RpcServer::Affinity::kConnectionThread);
  server.add_handler(kReadFragment, std::bind_front(&DiskService::read_fragment, this), get_read_demand,
                     RpcServer::Affinity::kConnectionThread);
  server.add_handler(kReadBlocks, std::bind_front(&DiskService::read_blocks, this), get_read_blocks_demand,
                     RpcServer::Affinity::kConnectionThread);
  server.add_handler(kScrubFragments, std::bind_front(&DiskService::scrub_fragments, this), get_scrub_demand,
                     RpcServer::Affinity::kConnectionThread);
  server.add_handler(kDeleteChunks, std::bind_front(&DiskService::delete_chunks, this));
  server.add_handler(kFenceRange, std::bind_front(&DiskService::fence_range, this), get_catalog_demand);
  server.add_handler(kDropFragments, std::bind_front(&DiskService::drop_fragments, this), get_catalog_demand);
  server.add_handler(kMeasureRanges, std::bind_front(&DiskService::measure_ranges, this));
  server.add_handler(kAppendSlice, std::bind_front(&DiskService::append_slice, this), get_append_demand,
                     RpcServer::Affinity::kLatencyThread);
  server.add_handler(kRenewLease, std::bind_front(&DiskService::renew_lease, this), nullptr,
                     RpcServer::Affinity::kLatencyThread);
  server.add_handler(kRecoverLane, std::bind_front(&DiskService::recover_lane, this), get_recovery_demand);
}

Task<Result<Message<wire::WriteFragmentResponse>>> DiskService::write_fragment(
    Message<wire::WriteFragmentRequest> request) {
  CO_ASSIGN_OR_RETURN(PendingWrite pending, co_await start_write(std::move(request)));
  co_return co_await runtime_.get_main_thread().run(std::move(pending));
}

Task<Result<PendingWrite>> DiskService::start_write(Message<wire::WriteFragmentRequest> request) {
  const DiskId id{request.body.disk()};
  CO_ASSIGN_OR_RETURN(Disk * disk, co_await find_readable_disk(id));
  CO_RETURN_IF_ERROR(check_traffic_class(request.body.traffic_class()));
  Buffer stored = flatten(request.payload);
  WrittenData written;
  if (Executor::get_current_thread_kind() == ThreadKind::kBulk && disk->is_writable_as(id)) {
    CO_ASSIGN_OR_RETURN(written, co_await disk->get_fragments().try_write_data(request.body, stored));
  }
  co_return PendingWrite(
      [disk, body = std::move(request.body), data = std::move(stored), sectors = std::move(written)]() mutable {
        return finish_write(*disk, body, std::move(data), std::move(sectors));
      });
}

// A disk that fails later fails its reads.
Task<Result<Disk*>> DiskService::find_readable_disk(DiskId id) {
  auto& known_disks = known_disks_[Executor::get_current_thread_index()];
  if (const auto entry = known_disks.find(id); entry != known_disks.end()) {
    if (!entry->second->has_io_failed()) co_return entry->second;
    known_disks.erase(entry);
  }
  CO_ASSIGN_OR_RETURN(Disk * disk, co_await runtime_.get_main_thread().run(
                                       [this, id]() -> Task<Result<Disk*>> { co_return disks_.find_open_disk(id); }));
  co_return known_disks[id] = disk;
}

Task<Result<Message<wire::Empty>>> DiskService::read_fragment(Message<wire::ReadFragmentRequest> request) {
  CO_ASSIGN_OR_RETURN(Disk * disk, co_await find_readable_disk(DiskId{request.body.disk()}));
  CO_RETURN_IF_ERROR(check_traffic_class(request.body.traffic_class()));
  Message<wire::Empty> response{.is_payload_ciphertext = true};
  const auto append_blocks = [&](StoredBlocks& stored) {
    std::ranges::move(stored.pieces, std::back_inserter(response.payload));
    response.is_payload_ciphertext &= stored.is_encrypted;
  };
  const int further_count = request.body.further_chunks_size();
  if (further_count == 0) {
    CO_ASSIGN_OR_RETURN(StoredBlocks stored, co_await read_runs(*disk, request, request.body.chunk()));
    append_blocks(stored);
    co_return response;
  }
  if (further_count >= kMaxChunksPerRead) {
    co_return make_error(ErrorCode::kInvalidArgument, "further_chunks has {} entries, and the limit is {}",
                         further_count, kMaxChunksPerRead - 1);
  }
  std::vector<Task<Result<StoredBlocks>>> reads;
  reads.reserve(1 + further_count);
  reads.push_back(read_runs(*disk, request, request.body.chunk()));
  for (const wire::ChunkId& chunk : request.body.further_chunks()) reads.push_back(read_runs(*disk, request, chunk));
  for (Result<StoredBlocks>& stored : co_await await_all(std::move(reads))) {
    if (!stored) co_return std::unexpected(std::move(stored.error()));
    response.payload.reserve((1 + further_count) * stored->pieces.size());
    append_blocks(*stored);
  }
  co_return response;
}

Task<Result<StoredBlocks>> DiskService::read_runs(Disk& disk, const Message<wire::ReadFragmentRequest>& request,
                                                  const wire::ChunkId& chunk) {
  Result<StoredBlocks> stored = co_await disk.get_fragments().read(request.body, chunk, request.is_cancelled);
  if (has_error(stored, ErrorCode::kCorrupt)) {
    co_await report_unreadable_fragment(from_wire(chunk), request.body.fragment_index());
  }
  co_return stored;
}

// Each run is a disk operation of its own, so that an unreadable sector is attributed to its fragment.
Task<Result<Message<wire::ReadBlocksResponse>>> DiskService::read_blocks(Message<wire::ReadBlocksRequest> request) {
  CO_ASSIGN_OR_RETURN(const std::vector<FragmentRun> runs, parse_read_blocks_request(request.body));
  CO_ASSIGN_OR_RETURN(Disk * disk, co_await find_readable_disk(DiskId{request.body.disk()}));
  absl::InlinedVector<Result<StoredBlocks>, 1> results(runs.size());
  TaskScope reads(co_await get_executor());
  for (size_t index = 0; index < runs.size(); ++index) {
    reads.spawn(read_client_run(*disk, runs[index], request.is_cancelled, results[index]));
  }
  co_await reads.join();
  Message<wire::ReadBlocksResponse> response{.is_payload_ciphertext = true};
  for (Result<StoredBlocks>& stored : results) {
    if (has_error(stored, ErrorCode::kIo) || has_error(stored, ErrorCode::kClosed)) {
      co_return std::unexpected(std::move(stored.error()));
    }
    if (!stored) {
      wire::ReadBlocksResponse::Failure& failure = *response.body.add_failures();
      failure.set_run_index(response.body.stored_bytes_size());
      failure.set_code(std::to_underlying(stored.error().code));
      failure.set_message(stored.error().message);
    }
    response.body.add_stored_bytes(stored ? get_total_size(stored->pieces) : 0);
    if (!stored) continue;
    std::ranges::move(stored->pieces, std::back_inserter(response.payload));
    response.is_payload_ciphertext &= stored->is_encrypted;
  }
  co_return response;
}

Task<> DiskService::read_client_run(Disk& disk, const FragmentRun& run, const bool* is_cancelled,
                                    Result<StoredBlocks>& stored) {
  stored = co_await disk.get_fragments().read(run.chunk.id, run.fragment_index, {run.blocks}, wire::TRAFFIC_CLIENT,
                                              is_cancelled);
  if (has_error(stored, ErrorCode::kCorrupt)) co_await report_unreadable_fragment(run.chunk.id, run.fragment_index);
}

// A drive retries an unreadable sector for seconds, so a reader that hedges never sees the error.
Task<> DiskService::report_unreadable_fragment(ChunkId id, uint32_t fragment_index) {
  return runtime_.get_main_thread().run(
      [this, id, fragment_index]() -> Task<> { co_return damage_reporter_.report_corrupt(id, fragment_index); });
}

Task<Result<Message<wire::ScrubFragmentsResponse>>> DiskService::scrub_fragments(
    Message<wire::ScrubFragmentsRequest> request) {
  if (request.body.chunks_size() > kMaxChunksPerRead) {
    co_return make_error(ErrorCode::kInvalidArgument, "chunks has {} entries, and the limit is {}",
                         request.body.chunks_size(), kMaxChunksPerRead);
  }
  CO_ASSIGN_OR_RETURN(Disk * disk, co_await find_readable_disk(DiskId{request.body.disk()}));
  Message<wire::ScrubFragmentsResponse> response;
  for (const wire::ChunkId& chunk : request.body.chunks()) {
    const Result<> result = co_await disk->get_fragments().verify_fragment(chunk, request.body.fragment_index());
    if (has_error(result, ErrorCode::kCorrupt) || has_error(result, ErrorCode::kNotFound)) {
      *response.body.add_damaged_chunks() = chunk;
    } else {
      CO_RETURN_IF_ERROR(result);
    }
  }
  co_return response;
}

Task<Result<Message<wire::DeleteChunksResponse>>> DiskService::delete_chunks(
    Message<wire::DeleteChunksRequest> request) {
  CO_ASSIGN_OR_RETURN(Disk * disk, disks_.find_open_disk(DiskId{request.body.disk()}));
  CO_RETURN_IF_ERROR(co_await disk->get_fragments().delete_chunks(request.body));
  Message<wire::DeleteChunksResponse> response;
  response.body.set_used_bytes(disk->get_fragments().get_used_bytes());
  co_return response;
}

Task<Result<Message<wire::FenceRangeResponse>>> DiskService::fence_range(Message<wire::FenceRangeRequest> request) {
  CO_ASSIGN_OR_RETURN(Disk * disk, disks_.find_registered_disk(DiskId{request.body.disk()}));
  Message<wire::FenceRangeResponse> response;
  CO_ASSIGN_OR_RETURN(response.body, co_await disk->get_fragments().fence_range(request.body));
  co_return response;
}

Task<Result<Message<wire::Empty>>> DiskService::drop_fragments(Message<wire::DropFragmentsRequest> request) {
  CO_ASSIGN_OR_RETURN(Disk * disk, disks_.find_registered_disk(DiskId{request.body.disk()}));
  CO_RETURN_IF_ERROR(co_await disk->get_fragments().drop_fragments(request.body));
  co_return Message<wire::Empty>{};
}

Task<Result<Message<wire::MeasureRangesResponse>>> DiskService::measure_ranges(
    Message<wire::MeasureRangesRequest> request) {
  // The reply ends the leader's restart check, after which status counts the disk.
  CO_ASSIGN_OR_RETURN(Disk * disk, disks_.find_registered_disk(DiskId{request.body.disk()}));
  Message<wire::MeasureRangesResponse> response;
  CO_ASSIGN_OR_RETURN(response.body, co_await disk->get_fragments().measure_ranges(request.body));
  co_return response;
}

// Only a thread's first request for a disk, and a request that is refused, wait for the main thread.
Task<Result<Disk*>> DiskService::find_lane_member(const wire::LaneTarget& target) {
  const DiskId id{target.disk()};
  auto& known_disks = known_disks_[Executor::get_current_thread_index()];
  const auto entry = known_disks.find(id);
  if (entry != known_disks.end() && entry->second->has_writable_identity(id, target.incarnation())) {
    co_return entry->second;
  }
  CO_ASSIGN_OR_RETURN(Disk * disk, co_await runtime_.get_main_thread().run([this, target]() -> Task<Result<Disk*>> {
    co_return check_lane_member(target);
  }));
  co_return known_disks[id] = disk;
}

Result<Disk*> DiskService::check_lane_member(const wire::LaneTarget& target) const {
  assert_main_thread();
  ASSIGN_OR_RETURN(Disk * disk, disks_.find_open_disk(DiskId{target.disk()}));
  RETURN_IF_ERROR(disk->check_writable());
  if (const uint32_t incarnation = disk->find_superblock()->incarnation; incarnation != target.incarnation()) {
    return make_error(ErrorCode::kConflict, "disk {} has incarnation {}, not {}", target.disk(), incarnation,
                      target.incarnation());
  }
  return disk;
}

Task<Result<Message<wire::AppendSliceResponse>>> DiskService::append_slice(Message<wire::AppendSliceRequest> request) {
  CO_ASSIGN_OR_RETURN(Disk * disk, co_await find_lane_member(request.body.target()));
  disk->get_scheduler().record_journal_append();
  Message<wire::AppendSliceResponse> response;
  if (request.body.has_renewal()) {
    *request.body.mutable_renewal()->mutable_target() = request.body.target();
    if (auto renewal = disk->get_lanes().renew_lease(request.body.renewal()))
      *response.body.mutable_renewal() = *renewal;
  }
  CO_RETURN_IF_ERROR(co_await disk->get_lanes().append(request.body, flatten(request.payload)));
  response.body.set_machine(std::to_underlying(disk->get_machine()));
  co_return response;
}

Task<Result<Message<wire::RenewLeaseResponse>>> DiskService::renew_lease(Message<wire::RenewLeaseRequest> request) {
  CO_ASSIGN_OR_RETURN(Disk * disk, co_await find_lane_member(request.body.target()));
  Message<wire::RenewLeaseResponse> response;
  CO_ASSIGN_OR_RETURN(response.body, disk->get_lanes().renew_lease(request.body));
  co_return response;
}

Task<Result<Message<wire::RecoverLaneResponse>>> DiskService::recover_lane(Message<wire::RecoverLaneRequest> request) {
  CO_ASSIGN_OR_RETURN(Disk * disk, disks_.find_registered_disk(DiskId{request.body.target().disk()}));
  CO_ASSIGN_OR_RETURN(Message<wire::RecoverLaneResponse> response, co_await disk->get_lanes().recover(request.body));
  CO_RETURN_IF_ERROR(disk->cache_registration());
  if (!check_lane_member(request.body.target())) {
    response.body.set_is_complete(false);
    response.body.set_is_rolled_back(true);
    response.body.clear_first_sequence_since_open();
  }
  co_return response;
}

}  // namespace strew
