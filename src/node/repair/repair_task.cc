#include "node/repair/repair_task.h"

#include <algorithm>

#include "base/scope_exit.h"
#include "chunk/fragment_requests.h"
#include "protocol/conversions.h"

namespace strew {
namespace {

constexpr int kMaxReportedChunks = 64;
// Bounds the number of small chunks in progress.
constexpr size_t kMinChunkCostBytes = 256 * kKiB;

FragmentSet find_stored_fragments(const ChunkInventory& inventory) {
  FragmentSet stored;
  for (const auto& [disk, fragments] : inventory.holders) stored |= fragments;
  return stored;
}

}  // namespace

RepairTask::RepairTask(RepairContext& context, const wire::ReconcileRequest& request, Range range, uint64_t sequence)
    : context_(context),
      range_(std::move(range)),
      traffic_class_(request.traffic_class()),
      account_{.priority = to_priority(traffic_class_), .sequence = sequence},
      is_scrub_(request.scrub()),
      avoided_sources_(request.avoided_source_mask()) {
  for (const wire::DiskInfo& disk : request.disks()) disks_[DiskId{disk.id()}] = disk;
  for (const wire::ChunkId& id : request.scrub_chunks()) scrub_chunks_.insert(from_wire(id));
}

void RepairTask::set_traffic_class(wire::TrafficClass traffic_class) {
  traffic_class_ = traffic_class;
  account_.priority = to_priority(traffic_class);
  context_.get_read_budget().wake_next_request();
}

Task<Result<wire::ReconcileResponse>> RepairTask::run() {
  const Result<> result = co_await repair_range();
  if (result) co_return make_response();
  context_.get_runtime().count_event("repair.range_superseded");
  co_return std::unexpected(result.error());
}

// Failed disks are queried only when the others do not suffice, because an unresponsive one costs a timeout.
Task<Result<>> RepairTask::repair_range() {
  CO_ASSIGN_OR_RETURN(RangeInventory inventory, co_await fence_and_list(context_, range_, disks_, false));
  if (!has_fence_quorum(range_, inventory.fenced_disks)) {
    CO_ASSIGN_OR_RETURN(inventory, co_await fence_and_list(context_, range_, disks_, true));
  }
  CO_RETURN_IF_ERROR(co_await repair_chunks(inventory));
  if (unrecoverable_chunks_.empty()) co_return {};

  // A chunk that was being written or deleted during the listing looks unrecoverable.
  context_.get_runtime().count_event("repair.range_relisted");
  co_await sleep_for(context_.get_settings().relist_delay);
  CO_ASSIGN_OR_RETURN(inventory, co_await fence_and_list(context_, range_, disks_, true));
  std::erase_if(inventory.chunks, [this](const auto& entry) { return !unrecoverable_chunks_.contains(entry.first); });
  unrecoverable_chunks_.clear();
  co_return co_await repair_chunks(inventory);
}

Task<Result<>> RepairTask::repair_chunks(const RangeInventory& inventory) {
  for (const DiskId home : list_homes(range_)) {
    if (!inventory.fenced_disks.contains(home)) unreachable_disks_.insert(home);
  }
  if (!has_fence_quorum(range_, inventory.fenced_disks)) {
    context_.get_runtime().count_event("repair.too_few_fenced");
    writable_.reset();
    co_return {};
  }
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!inventory.fenced_disks.contains(range_.layout[index])) writable_.reset(index);
  }

  TaskScope chunks(context_.get_runtime());
  for (const auto& [id, entry] : inventory.chunks) {
    if (is_superseded_) break;
    if ((find_missing_fragments(range_.layout, entry) & writable_).none() && !needs_scrub(id)) {
      if (find_stored_fragments(entry).count() < kDataFragmentCount) unrecoverable_chunks_.insert(id);
      continue;
    }
    co_await chunks.join(context_.get_settings().max_chunks_per_task - 1);
    const size_t read_bytes = needs_scrub(id)
                                  ? entry.chunk.block_count * kBlockBytes
                                  : estimate_read_bytes(entry.chunk, find_missing_fragments(range_.layout, entry));
    const size_t cost_bytes = std::max(read_bytes, kMinChunkCostBytes);
    RepairBudget::Reservation reservation = co_await context_.get_read_budget().reserve(account_, cost_bytes);
    // Stripes that lack several fragments do not wait for the pacer.
    if (account_.priority >= Priority::kRepair1Lost) co_await context_.get_pacer().wait_for_admission(cost_bytes);
    chunks.spawn(repair_chunk(entry, read_bytes, std::move(reservation)));
  }
  co_await chunks.join();
  if (is_superseded_) {
    co_return make_error(ErrorCode::kConflict, "a disk has seen a range version above {}", range_.version);
  }
  co_return {};
}

Task<> RepairTask::repair_chunk(const ChunkInventory& inventory, size_t read_bytes,
                                RepairBudget::Reservation read_reservation) {
  const Chunk& chunk = inventory.chunk;
  const uint64_t write_bytes =
      get_stored_fragment_bytes(chunk) * find_missing_fragments(range_.layout, inventory).count();
  uint64_t counted_bytes = 0;
  const ScopeExit remove_counted_bytes([&] { partial_bytes_ -= counted_bytes; });
  const auto count_read = [&](size_t received_bytes) {
    const uint64_t share_bytes = write_bytes * received_bytes / std::max<uint64_t>(1, read_bytes + write_bytes);
    counted_bytes += share_bytes;
    partial_bytes_ += share_bytes;
  };
  RebuiltChunk rebuilt =
      co_await ChunkRebuilder(context_, range_.layout, disks_, inventory, writable_, avoided_sources_, traffic_class_)
          .run(needs_scrub(chunk.id), count_read);
  incomplete_ |= rebuilt.unavailable;
  unreachable_disks_.merge(rebuilt.unreachable_disks);
  if (rebuilt.is_unrecoverable) unrecoverable_chunks_.insert(chunk.id);

  size_t size_bytes = 0;
  for (const Buffer& fragment : rebuilt.fragments) size_bytes += fragment.size();
  const Semaphore::Permit write_reservation = co_await context_.get_write_budget(traffic_class_).acquire(size_bytes);
  read_reservation.release();
  TaskScope writes(context_.get_runtime());
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (rebuilt.fragments[index].empty() || !writable_[index]) continue;
    writes.spawn(write_fragment(chunk, index, std::move(rebuilt.fragments[index]), rebuilt.corrupt[index]));
  }
  co_await writes.join();
}

Task<> RepairTask::write_fragment(Chunk chunk, size_t index, Buffer fragment, bool is_replacement) {
  const DiskId disk = range_.layout[index];
  // Only a repair class replaces a fragment that exists.
  const wire::TrafficClass traffic_class =
      is_replacement ? std::clamp(traffic_class_, wire::TRAFFIC_REPAIR_3_LOST, wire::TRAFFIC_REPAIR_1_LOST)
                     : traffic_class_;
  Message<wire::WriteFragmentRequest> request{make_write_request(range_, chunk, index, traffic_class), {fragment}};
  const auto reply = co_await context_.write_fragment(disks_.at(disk), std::move(request));
  Runtime& runtime = context_.get_runtime();
  if (reply && reply->body.has_newer_range()) {
    is_superseded_ = true;
  } else if (reply) {
    written_bytes_ += fragment.size();
    runtime.count_event("repair.written_bytes", fragment.size());
  } else if (has_error(reply, ErrorCode::kConflict)) {
    runtime.count_event("repair.chunk_deleted");
  } else {
    runtime.count_event("repair.write_failed");
    writable_.reset(index);
    (has_error(reply, ErrorCode::kNoSpace) ? full_disks_ : unreachable_disks_).insert(disk);
  }
}

wire::ReconcileResponse RepairTask::make_response() const {
  wire::ReconcileResponse response;
  response.set_complete_mask((writable_ & ~incomplete_).to_ulong());
  for (const DiskId disk : unreachable_disks_) response.add_unreachable_disks(std::to_underlying(disk));
  for (const DiskId disk : full_disks_) response.add_full_disks(std::to_underlying(disk));
  for (const ChunkId& id : unrecoverable_chunks_) {
    if (response.unrecoverable_chunks_size() < kMaxReportedChunks) *response.add_unrecoverable_chunks() = to_wire(id);
  }
  response.set_written_bytes(written_bytes_);
  return response;
}

}  // namespace strew
