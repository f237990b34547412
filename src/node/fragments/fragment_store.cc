#include "node/fragments/fragment_store.h"

#include <algorithm>

#include "chunk/codec/chunk_codec.h"
#include "placement/ring.h"
#include "protocol/conversions.h"
#include "protocol/space_reserve.h"
#include "runtime/thread.h"

namespace strew {
namespace {

constexpr size_t kSweepLookupCost = 8;
constexpr int kMaxListedChunkCount = 384;  // What one step of a MaintenanceTask can list.
// Up to this size, a write takes less time than waking a bulk thread.
constexpr size_t kMaxInlineWriteBytes = 32 * kKiB;
constexpr Duration kCollectionPollInterval = 10ms;
// Deletes need no admission, so this bounds how many wait for a hung disk.
constexpr Duration kDeleteSyncTimeout = 4s;

bool is_repair_or_rebalance(wire::TrafficClass traffic_class) {
  return traffic_class == wire::TRAFFIC_REPAIR_3_LOST || traffic_class == wire::TRAFFIC_REPAIR_2_LOST ||
         traffic_class == wire::TRAFFIC_REPAIR_1_LOST || traffic_class == wire::TRAFFIC_REBALANCE;
}

IoOwner get_owner(const FragmentRecord& record, wire::TrafficClass traffic_class) {
  return {traffic_class, std::to_underlying(record.chunk.id.volume)};
}

uint64_t hash_chunk_id(const ChunkId& id) { return hash_pair(id.get_serial(), std::to_underlying(id.volume)); }

uint32_t saturate_version(uint64_t version) { return std::min<uint64_t>(version, UINT32_MAX); }

Result<FragmentKey> parse_key(const ChunkId& id, uint32_t fragment_index) {
  if (fragment_index >= kFragmentCount) {
    return make_error(ErrorCode::kInvalidArgument, "fragment_index {} is not below {}", fragment_index, kFragmentCount);
  }
  return FragmentKey{id, static_cast<uint8_t>(fragment_index)};
}

auto make_not_found_error(const FragmentKey& key) {
  return make_error(ErrorCode::kNotFound, "the disk does not hold fragment {} of chunk {}/{}/{}", key.fragment_index,
                    key.chunk_id.volume, key.chunk_id.epoch, key.chunk_id.sequence);
}

Result<BlockRuns> parse_runs(const wire::ReadFragmentRequest& request) {
  BlockRuns runs;
  runs.reserve(std::min<size_t>(request.block_runs_size() / 2, kMaxFragmentBlocks));
  for (int index = 0; index + 1 < request.block_runs_size(); index += 2) {
    runs.push_back({request.block_runs(index), request.block_runs(index + 1)});
  }
  if (request.block_runs_size() % 2 == 0 && count_blocks(runs) <= kMaxFragmentBlocks) return runs;
  return make_error(ErrorCode::kInvalidArgument, "block_runs has {} numbers for {} blocks", request.block_runs_size(),
                    count_blocks(runs));
}

Result<> check_runs(const BlockRuns& runs, const Chunk& chunk) {
  for (const BlockRun& run : runs) {
    if (run.block_count > 0 && uint64_t{run.first_block} + run.block_count <= chunk.get_fragment_blocks()) continue;
    return make_error(ErrorCode::kInvalidArgument, "the run of {} blocks from {} is not within a fragment of {} blocks",
                      run.block_count, run.first_block, chunk.get_fragment_blocks());
  }
  return {};
}

BlockRuns merge_close_runs(const BlockRuns& runs) {
  BlockRuns spans;
  for (const BlockRun& run : runs) {
    const uint32_t end_block = spans.empty() ? UINT32_MAX : spans.back().first_block + spans.back().block_count;
    if (run.first_block >= end_block && run.first_block - end_block <= kMaxGcGapBlocks) {
      spans.back().block_count = run.first_block + run.block_count - spans.back().first_block;
    } else {
      spans.push_back(run);
    }
  }
  return spans;
}

// A fragment written with a later version belongs to a move back to this disk, which the range does not show yet.
bool may_drop(const FragmentEntry& entry, const Range& range, DiskId disk) {
  const FormerHome home{entry.get_key().fragment_index, disk};
  return range.layout[entry.fragment_index] != disk && !std::ranges::count(range.former_homes, home) &&
         entry.range_version <= range.version && entry.range_version != UINT32_MAX;
}

// Copies only the last, partial sector if stored is aligned, as large received payloads are.
BufferChain pad_to_sectors(const Buffer& stored) {
  const bool is_aligned = reinterpret_cast<uintptr_t>(stored.data()) % kSectorBytes == 0;
  const size_t shared_bytes = is_aligned ? stored.size() / kSectorBytes * kSectorBytes : 0;
  BufferChain sectors;
  if (shared_bytes > 0) sectors.push_back(stored.slice(0, shared_bytes));
  if (shared_bytes == stored.size()) return sectors;
  const Bytes rest = stored.span().subspan(shared_bytes);
  const Buffer& copy = sectors.emplace_back(Buffer::allocate_aligned(round_up(rest.size(), kSectorBytes)));
  std::fill(std::ranges::copy(rest, copy.begin()).out, copy.end(), uint8_t{0});
  return sectors;
}

}  // namespace

std::optional<FragmentKey> FragmentStore::visit_step(FragmentKey first, RingPosition last, MaintenanceTask& task,
                                                     auto visit) const {
  const std::optional<FragmentKey> next = get_index().visit_from(first, [&](const FragmentEntry& entry) {
    if (entry.chunk_id.position > last || !task.try_charge(1)) return false;
    visit(entry);
    return true;
  });
  return next && next->chunk_id.position <= last ? next : std::nullopt;
}

Task<Result<wire::WriteFragmentResponse>> FragmentStore::write(const wire::WriteFragmentRequest& request, Buffer stored,
                                                               WrittenData written) {
  CO_ASSIGN_OR_RETURN(const Chunk chunk, from_wire(request.chunk()));
  CO_ASSIGN_OR_RETURN(const FragmentKey key, parse_key(chunk.id, request.fragment_index()));
  if (auto refusal = find_refusal(request)) co_return std::move(*refusal);

  FragmentRecord record{chunk, key.fragment_index, saturate_version(request.range_version())};
  if (needs_data(key, request.traffic_class())) {
    CO_RETURN_IF_ERROR(check_catalog_capacity());
    if (written == nullptr) {
      CO_ASSIGN_OR_RETURN(written, co_await allocate_and_write(record, stored, request.traffic_class()));
    }
    if (get_index().find(key)) CO_RETURN_IF_ERROR(co_await io_.sync());
    if (auto refusal = find_refusal(request)) {
      io_.get_runtime().count_event("fragments.refused_after_write");
      co_return std::move(*refusal);
    }
    record.extents = written->take_extents();
    if (is_repair_or_rebalance(request.traffic_class())) repair_written_bytes_ += stored.size();
    if (request.replaces_corrupt_fragment()) ++checksum_error_count_;
  }
  if (const std::optional<FragmentRecord> existing = get_index().find(key)) {
    io_.get_runtime().count_event("fragments.written_again");
    const uint32_t range_version = std::max(record.range_version, existing->range_version);
    if (record.extents.empty()) record = *existing;
    record.range_version = range_version;
  }
  CO_RETURN_IF_ERROR(co_await catalog_.sync(catalog_.append(record)));
  wire::WriteFragmentResponse response;
  response.set_used_bytes(get_used_bytes());
  co_return response;
}

// Leaves each case that needs the main thread's state, or ends in a refusal, to write.
Task<Result<WrittenData>> FragmentStore::try_write_data(const wire::WriteFragmentRequest& request, Buffer stored) {
  STREW_CHECK(Executor::get_current_thread_kind() == ThreadKind::kBulk);
  CO_ASSIGN_OR_RETURN(const Chunk chunk, from_wire(request.chunk()));
  CO_ASSIGN_OR_RETURN(const FragmentKey key, parse_key(chunk.id, request.fragment_index()));
  const wire::TrafficClass traffic_class = request.traffic_class();
  if (!chunk.is_encrypted() || io_.is_out_of_space() || !needs_data(key, traffic_class)) co_return nullptr;
  const uint64_t reserved_bytes = traffic_class == wire::TRAFFIC_REPAIR_1_LOST
                                      ? get_collection_threshold_bytes()
                                      : get_reserved_bytes(catalog_.get_capacity_bytes(), traffic_class);
  WrittenData sectors = catalog_.reserve_sectors(count_fragment_sectors(chunk), reserved_bytes);
  if (sectors == nullptr) co_return nullptr;
  io_.get_runtime().count_event("fragments.written_on_calling_thread");
  Thread& thread = io_.get_runtime().get_current_thread();
  co_return co_await write_data({chunk, key.fragment_index}, std::move(stored), traffic_class, std::move(sectors),
                                thread, thread.get_scope());
}

// Only repair replaces a complete fragment.
bool FragmentStore::needs_data(const FragmentKey& key, wire::TrafficClass traffic_class) const {
  if (is_repair_or_rebalance(traffic_class)) return true;
  const std::optional<FragmentRecord> existing = get_index().find(key);
  return !existing || existing->is_incomplete;
}

Task<Result<WrittenData>> FragmentStore::allocate_and_write(const FragmentRecord& record, Buffer stored,
                                                            wire::TrafficClass traffic_class) {
  const bool is_plaintext = !record.chunk.is_encrypted();
  PlaintextMap& plaintext = catalog_.get_plaintext_map();
  while (is_plaintext && !plaintext.is_active()) CO_RETURN_IF_ERROR(co_await catalog_.record_plaintext_write());
  CO_ASSIGN_OR_RETURN(WrittenData sectors, allocate_fragment(record.chunk, traffic_class));
  if (is_plaintext) plaintext.add_extents(sectors->get_extents());
  Runtime& runtime = io_.get_runtime();
  Thread& thread = stored.size() > kMaxInlineWriteBytes ? runtime.choose_bulk_thread() : runtime.get_main_thread();
  co_return co_await write_data(record, std::move(stored), traffic_class, std::move(sectors), thread, data_writes_);
}

// Verifies and writes on thread. A task of scope, which belongs to the caller's thread, holds the sectors meanwhile.
Task<Result<WrittenData>> FragmentStore::write_data(FragmentRecord record, Buffer stored,
                                                    wire::TrafficClass traffic_class, WrittenData sectors,
                                                    Thread& thread, TaskScope& scope) {
  struct DataWrite {
    Result<> result;
    Event finished;
  };
  const DiskExtents extents = sectors->get_extents();
  if (extents.size() > 1) io_.get_runtime().count_event("fragments.split");
  const auto verify_and_write = [=, this]() -> Task<Result<>> {
    CO_RETURN_IF_ERROR(verify_stored_fragment(record.chunk, record.fragment_index, stored));
    co_return co_await io_.write(extents, pad_to_sectors(stored), get_owner(record, traffic_class),
                                 WriteMode::kUnsynced);
  };
  const auto shared = std::make_shared<DataWrite>();
  scope.spawn([verify_and_write, shared, held_sectors = sectors, &thread]() -> Task<> {
    shared->result = co_await thread.run(verify_and_write);
    shared->finished.set();
  });
  co_await shared->finished.wait();
  CO_RETURN_IF_ERROR(shared->result);
  co_return sectors;
}

std::optional<Result<wire::WriteFragmentResponse>> FragmentStore::find_refusal(
    const wire::WriteFragmentRequest& request) {
  const ChunkId id = from_wire(request.chunk().id());
  if (const Range* newer = get_fences().find_newer(id.position, id.position, request.range_version())) {
    io_.get_runtime().count_event("fragments.write_fenced");
    wire::WriteFragmentResponse response;
    *response.mutable_newer_range() = to_wire(*newer);
    response.set_used_bytes(get_used_bytes());
    return response;
  }
  if (vacated_.find_newer(id.position, id.position, request.range_version()) != nullptr) {
    io_.get_runtime().count_event("fragments.write_to_vacated_range");
    return make_error(ErrorCode::kFenced, "the disk has left the range since version {}", request.range_version());
  }
  tombstones_.expire(io_.get_runtime().now());
  if (!tombstones_.get_ids().contains(id)) return std::nullopt;
  io_.get_runtime().count_event("fragments.write_of_deleted_chunk");
  return make_error(ErrorCode::kConflict, "chunk {}/{}/{} was deleted", id.volume, id.epoch, id.sequence);
}

// Repair is faster than GC, and its reserve is smaller than that of clients, so it would stop their writes until GC had
// caught up. Only the first write of the queue can time out, so the minimum rate does not depend on the queue's length.
// A wait without any delete shows that there is no garbage, and repair then uses its reserve at full speed.
Task<> FragmentStore::wait_for_collection() {
  const uint64_t min_free_bytes = get_collection_threshold_bytes();
  const auto should_wait = [&] { return catalog_.get_free_bytes() < min_free_bytes && expects_deletes_; };
  if (!should_wait()) co_return;
  Runtime& runtime = io_.get_runtime();
  runtime.count_event("fragments.repair_waited_for_gc");
  const Semaphore::Permit permit = co_await collection_wait_lock_.acquire();
  const TimePoint start_time = runtime.now();
  while (should_wait()) {
    const TimePoint now = runtime.now();
    const bool is_gc_active = last_delete_time_ > now - settings_.collection_idle_timeout;
    if (is_gc_active && now >= start_time + settings_.max_collection_wait) break;
    if (now >= start_time + settings_.collection_idle_timeout) expects_deletes_ = false;
    co_await sleep_for(kCollectionPollInterval);
  }
}

uint64_t FragmentStore::get_collection_threshold_bytes() const {
  const uint64_t capacity_bytes = catalog_.get_capacity_bytes();
  return get_reserved_bytes(capacity_bytes, wire::TRAFFIC_CLIENT) + get_write_headroom_bytes(capacity_bytes);
}

Result<WrittenData> FragmentStore::allocate_fragment(const Chunk& chunk, wire::TrafficClass traffic_class) {
  if (io_.is_out_of_space()) return make_error(ErrorCode::kNoSpace, "the storage under the sparse disk is full");
  const uint64_t reserved_bytes = get_reserved_bytes(catalog_.get_capacity_bytes(), traffic_class);
  if (WrittenData sectors = catalog_.reserve_sectors(count_fragment_sectors(chunk), reserved_bytes)) return sectors;
  io_.get_runtime().count_event("fragments.no_space");
  return make_error(ErrorCode::kNoSpace, "the disk has {} free bytes, of which {} are reserved",
                    catalog_.get_free_bytes(), reserved_bytes);
}

Result<> FragmentStore::check_catalog_capacity() {
  if (catalog_.has_capacity_for_fragment()) return {};
  io_.get_runtime().count_event("fragments.catalog_full");
  return make_error(ErrorCode::kNoSpace, "the disk's catalog is full with {} fragments",
                    get_index().get_fragment_count());
}

Task<Result<StoredBlocks>> FragmentStore::read(const wire::ReadFragmentRequest& request, const wire::ChunkId& chunk,
                                               const bool* is_cancelled) {
  CO_ASSIGN_OR_RETURN(BlockRuns runs, parse_runs(request));
  co_return co_await read(from_wire(chunk), request.fragment_index(), std::move(runs), request.traffic_class(),
                          is_cancelled);
}

Task<Result<StoredBlocks>> FragmentStore::read(ChunkId id, uint32_t fragment_index, BlockRuns runs,
                                               wire::TrafficClass traffic_class, const bool* is_cancelled) {
  CO_ASSIGN_OR_RETURN(const FragmentKey key, parse_key(id, fragment_index));
  std::optional<FragmentRecord> record = get_index().find(key);
  while (record) {
    CO_RETURN_IF_ERROR(check_runs(runs, record->chunk));
    CO_ASSIGN_OR_RETURN(BufferChain stored, co_await read_runs(*record, runs, traffic_class, is_cancelled));
    // The sectors may have been reused if the fragment was deleted or replaced meanwhile.
    const bool is_encrypted = record->chunk.is_encrypted();
    const DiskExtents read_extents = std::move(record->extents);
    record = get_index().find(key);
    if (record && record->extents == read_extents) co_return StoredBlocks{std::move(stored), is_encrypted};
    io_.get_runtime().count_event("fragments.changed_during_read");
  }
  co_return make_not_found_error(key);
}

Task<Result<BufferChain>> FragmentStore::read_runs(const FragmentRecord& record, const BlockRuns& runs,
                                                   wire::TrafficClass traffic_class, const bool* is_cancelled) {
  const size_t stride = get_stored_block_bytes(record.chunk);
  const auto get_sectors = [&](const BlockRun& run) {
    const uint64_t offset = run.first_block * stride;
    return DiskExtent{offset / kSectorBytes,
                      divide_rounding_up(offset % kSectorBytes + run.block_count * stride, kSectorBytes)};
  };
  const BlockRuns spans = traffic_class == wire::TRAFFIC_GC ? merge_close_runs(runs) : runs;
  DiskExtents extents;
  extents.reserve(spans.size());
  for (const BlockRun& span : spans) {
    const DiskExtent part = get_sectors(span);
    std::ranges::copy(slice_extents(record.extents, part.first_sector, part.sector_count), std::back_inserter(extents));
  }
  IoOwner owner = get_owner(record, traffic_class);
  owner.is_cancelled = is_cancelled;
  CO_ASSIGN_OR_RETURN(const Buffer sectors, co_await io_.read(std::move(extents), owner));
  BufferChain stored;
  stored.reserve(runs.size());
  const auto* run = runs.begin();
  for (size_t offset = 0; const BlockRun& span : spans) {
    const size_t span_offset = offset + span.first_block * stride % kSectorBytes;
    for (uint32_t end_block = span.first_block; end_block < span.first_block + span.block_count; ++run) {
      stored.push_back(
          sectors.slice(span_offset + (run->first_block - span.first_block) * stride, run->block_count * stride));
      end_block = run->first_block + run->block_count;
    }
    offset += get_sectors(span).sector_count * kSectorBytes;
  }
  if (is_repair_or_rebalance(traffic_class)) repair_read_bytes_ += count_blocks(runs) * stride;
  co_return stored;
}

// A fragment that is replaced during the read may look corrupt. That costs only a repair task's second read.
Task<Result<>> FragmentStore::verify_fragment(const wire::ChunkId& chunk, uint32_t fragment_index) {
  CO_ASSIGN_OR_RETURN(const FragmentKey key, parse_key(from_wire(chunk), fragment_index));
  const std::optional<FragmentRecord> record = get_index().find(key);
  if (!record) co_return make_not_found_error(key);
  CO_ASSIGN_OR_RETURN(const Buffer sectors, co_await io_.read(record->extents, wire::TRAFFIC_SCRUB));
  const Bytes stored = sectors.span().first(get_stored_fragment_bytes(record->chunk));
  io_.get_runtime().count_event("fragments.scrubbed_bytes", stored.size());
  co_return verify_stored_fragment(record->chunk, key.fragment_index, stored);
}

Task<Result<>> FragmentStore::delete_chunks(const wire::DeleteChunksRequest& request) {
  MaintenanceTask task(io_.get_maintenance_lock());
  for (const wire::ChunkId& id : request.chunks()) {
    co_await task.charge(MaintenanceTask::kUpdateCost);
    delete_chunk(from_wire(id));
  }
  co_return co_await await_with_deadline(catalog_.sync(), io_.get_runtime().now() + kDeleteSyncTimeout);
}

void FragmentStore::delete_chunk(const ChunkId& id) {
  tombstones_.insert(id, io_.get_runtime().now());
  absl::InlinedVector<FragmentKey, 1> keys;
  get_index().visit_from({id}, [&](const FragmentEntry& entry) {
    if (entry.chunk_id == id) keys.push_back(entry.get_key());
    return entry.chunk_id == id;
  });
  for (const FragmentKey& key : keys) catalog_.append(key);
  if (keys.empty()) return;
  last_delete_time_ = io_.get_runtime().now();
  expects_deletes_ = true;
}

Result<> FragmentStore::raise_fence(const Range& range) {
  if (get_fences().covers(range)) return {};
  if (range.former_homes.size() > kMaxFormerHomes) {
    return make_error(ErrorCode::kInvalidArgument, "the range has {} former homes, more than {}",
                      range.former_homes.size(), kMaxFormerHomes);
  }
  if (!catalog_.has_capacity_for_fence() && !get_fences().covers({range.first, range.last})) {
    io_.get_runtime().count_event("fragments.catalog_full");
    return make_error(ErrorCode::kNoSpace, "the disk's catalog is full with {} fences",
                      get_fences().get_pieces().size());
  }
  catalog_.append(FenceRecord{range.first, range.last, range});
  return {};
}

Task<Result<wire::FenceRangeResponse>> FragmentStore::fence_range(const wire::FenceRangeRequest& request) {
  CO_ASSIGN_OR_RETURN(const Range range, from_wire(request.range()));
  co_await MaintenanceTask(io_.get_maintenance_lock()).charge(MaintenanceTask::kStepCost);
  wire::FenceRangeResponse response;
  if (const Range* newer = get_fences().find_newer(range.first, range.last, range.version)) {
    io_.get_runtime().count_event("fragments.fence_superseded");
    *response.mutable_newer_range() = to_wire(*newer);
    co_return response;
  }
  if (!request.list_only()) CO_RETURN_IF_ERROR(raise_fence(range));
  list_range(range, request.has_list_after() ? std::optional(from_wire(request.list_after())) : std::nullopt, response);
  CO_RETURN_IF_ERROR(co_await catalog_.sync());
  co_return response;
}

void FragmentStore::list_range(const Range& range, std::optional<ChunkId> after, wire::FenceRangeResponse& response) {
  const ChunkId first_id = std::max(ChunkId{.position = range.first}, after.value_or(ChunkId{}));
  std::optional<ChunkId> last_id;
  get_index().visit_from({first_id}, [&](const FragmentEntry& entry) {
    if (entry.chunk_id.position > range.last) return false;
    if (entry.chunk_id == after || entry.is_incomplete) return true;
    if (entry.chunk_id != last_id) {
      response.set_has_more(response.entries_size() == std::min(settings_.max_listing_count, kMaxListedChunkCount));
      if (response.has_more()) return false;
      *response.add_entries()->mutable_chunk() = to_wire(entry.get_chunk());
      last_id = entry.chunk_id;
    }
    wire::FenceRangeResponse::Entry& listed = *response.mutable_entries()->rbegin();
    listed.set_fragment_mask(listed.fragment_mask() | 1U << entry.fragment_index);
    return true;
  });

  tombstones_.expire(io_.get_runtime().now());
  const absl::btree_set<ChunkId>& deleted = tombstones_.get_ids();
  for (auto id = deleted.lower_bound(first_id); id != deleted.end() && id->position <= range.last; ++id) {
    if (response.has_more() && *id > *last_id) break;
    *response.add_deleted_chunks() = to_wire(*id);
  }
}

Task<Result<>> FragmentStore::drop_fragments(const wire::DropFragmentsRequest& request) {
  Result<> result;
  MaintenanceTask task(io_.get_maintenance_lock());
  for (const wire::Range& message : request.ranges()) {
    CO_ASSIGN_OR_RETURN(const Range range, from_wire(message));
    for (std::optional cursor = FragmentKey{{.position = range.first}}; cursor;) {
      co_await task.charge(MaintenanceTask::kUpdateCost);
      if (get_fences().find_newer(range.first, range.last, range.version) != nullptr) {
        io_.get_runtime().count_event("fragments.drop_superseded");
        result = make_error(ErrorCode::kConflict, "the disk has seen a range version above {}", range.version);
        break;
      }
      std::vector<FragmentKey> keys;
      cursor = visit_step(*cursor, range.last, task, [&](const FragmentEntry& entry) {
        if (!may_drop(entry, range, DiskId{request.disk()})) return;
        keys.push_back(entry.get_key());
        task.try_charge(MaintenanceTask::kUpdateCost);
      });
      if (keys.empty() && cursor) continue;
      // The catalog's preallocated sectors are kept for the fences of repair and takeover.
      if (keys.empty() && io_.is_out_of_space() && !get_fences().covers(range)) {
        result = make_error(ErrorCode::kNoSpace, "the storage under the sparse disk is full");
        break;
      }
      CO_RETURN_IF_ERROR(raise_fence(range));
      for (const FragmentKey& key : keys) catalog_.append(key);
      io_.get_runtime().count_event("fragments.dropped", keys.size());
    }
  }
  CO_RETURN_IF_ERROR(co_await catalog_.sync());
  co_return result;
}

Task<Result<wire::MeasureRangesResponse>> FragmentStore::measure_ranges(const wire::MeasureRangesRequest& request) {
  if (request.intervals_size() % 2 != 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "intervals has the odd size {}", request.intervals_size());
  }
  wire::MeasureRangesResponse response;
  MaintenanceTask task(io_.get_maintenance_lock());
  for (int index = 0; index < request.intervals_size() / 2; ++index) {
    const RingPosition first = request.intervals(2 * index);
    const RingPosition last = request.intervals(2 * index + 1);
    if (request.vacated_version() != 0 && first <= last) {
      vacated_.raise({first, last, {.version = request.vacated_version() + 1}});
    }
    wire::MeasureRangesResponse::Usage usage;
    const auto add_entry = [&](const FragmentEntry& entry) {
      if (entry.is_incomplete) return;
      const Chunk chunk = entry.get_chunk();
      const size_t stored_bytes = get_stored_fragment_bytes(chunk);
      const size_t read_bytes =
          get_codec(chunk.code).count_repair_blocks(chunk) * get_stored_block_bytes(chunk) / kFragmentCount;
      usage.set_repair_read_bytes(usage.repair_read_bytes() + read_bytes);
      usage.set_stored_bytes(usage.stored_bytes() + stored_bytes);
      usage.set_chunk_digest(usage.chunk_digest() + hash_chunk_id(chunk.id));
      usage.set_fragment_mask(usage.fragment_mask() | 1U << entry.get_key().fragment_index);
      if (!request.include_chunks()) return;
      usage.add_chunk_positions(entry.chunk_id.position);
      usage.add_chunk_stored_bytes(stored_bytes);
    };
    for (std::optional cursor = FragmentKey{{.position = first}}; cursor;) {
      co_await task.charge(MaintenanceTask::kUpdateCost);
      cursor = visit_step(*cursor, last, task, add_entry);
    }
    usage.set_interval_index(index);
    if (usage.stored_bytes() > 0) *response.add_usages() = std::move(usage);
  }
  co_return response;
}

Task<> FragmentStore::sweep(const SweepBatch& batch) {
  MaintenanceTask task(io_.get_maintenance_lock());
  for (std::optional cursor = FragmentKey{}; cursor;) {
    co_await task.charge(1);
    std::vector<ChunkId> garbage;
    cursor = visit_step(*cursor, UINT32_MAX, task, [&](const FragmentEntry& entry) {
      if (!batch.may_cover(entry.chunk_id.volume)) return;
      const bool is_garbage = batch.is_garbage(entry.chunk_id);
      task.try_charge(is_garbage ? MaintenanceTask::kUpdateCost : kSweepLookupCost);
      if (is_garbage) garbage.push_back(entry.chunk_id);
    });
    for (const ChunkId& id : garbage) delete_chunk(id);
    io_.get_runtime().count_event("fragments.swept", garbage.size());
  }
}

}  // namespace strew
