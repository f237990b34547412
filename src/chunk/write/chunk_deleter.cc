#include "chunk/write/chunk_deleter.h"

#include <algorithm>

#include "protocol/conversions.h"
#include "protocol/node_methods.h"
#include "protocol/space_reserve.h"

namespace strew {
namespace {

constexpr size_t kMaxRecentDeletionCount = 16384;
constexpr size_t kMaxBatchChunkCount = 512;
// A request costs a commit of the disk's catalog and three wake-ups, so deletes that follow one wait for each other.
constexpr Duration kBatchInterval = 50ms;
// More than a disk can be sent in that time.
constexpr uint64_t kMinFreeBytesForBatching = 64 * kMiB;
constexpr Duration kMinRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = 30s;
constexpr int kStallToRetryDelayRatio = 16;
constexpr Duration kMaxStallTime = 24h;

}  // namespace

void ChunkDeleter::delete_chunk(const ChunkId& id) {
  record_deletion(id);
  const std::optional<Range> range = view_.get_map().find_range(id.position);
  if (!range) return count_missed(kFragmentCount);
  for (const DiskId disk : range->layout) queue_delete(disk, id);
  for (const FormerHome& home : range->former_homes) queue_delete(home.disk, id);
}

void ChunkDeleter::record_deletion(const ChunkId& id) {
  if (!recent_serials_.emplace(id.volume, id.get_serial()).second) return;
  recent_order_.emplace_back(id.volume, id.get_serial());
  if (recent_order_.size() <= kMaxRecentDeletionCount) return;
  recent_serials_.erase(recent_order_.front());
  recent_order_.pop_front();
}

void ChunkDeleter::queue_delete(DiskId disk, const ChunkId& id) {
  const auto [entry, is_new] = queues_.try_emplace(disk);
  if (entry->second.size() >= settings_.max_queued_deletes) return count_missed(1);
  entry->second.push_back(id);
  if (is_new) tasks_.spawn(drain_queue(disk));
}

Task<> ChunkDeleter::drain_queue(DiskId disk) {
  co_await defer_until_idle();
  std::deque<ChunkId>& queue = queues_.at(disk);
  TimePoint last_progress_time = runtime_.now();
  while (!queue.empty()) {
    const wire::DiskInfo* info = view_.find_disk(disk);
    const Duration stall_time = runtime_.now() - last_progress_time;
    // A removed disk is erased. Counting its deletes as missed would make every volume publish an urgent sweep record.
    if (info != nullptr && info->is_removed()) break;
    if (info == nullptr || stall_time > kMaxStallTime) {
      count_missed(queue.size());
      break;
    }
    if (info->state() != wire::DISK_FAILED && co_await send_batch(*info, queue)) {
      last_progress_time = runtime_.now();
      if (queue.size() < kMaxBatchChunkCount && has_ample_space(disk)) co_await sleep_for(kBatchInterval);
    } else {
      runtime_.count_event("chunk.delete_postponed");
      co_await sleep_for(std::clamp(stall_time / kStallToRetryDelayRatio, kMinRetryDelay, kMaxRetryDelay));
    }
  }
  queues_.erase(disk);
}

Task<Result<>> ChunkDeleter::send_batch(const wire::DiskInfo& disk, std::deque<ChunkId>& queue) {
  wire::DeleteChunksRequest request;
  request.set_disk(disk.id());
  for (size_t index = 0; index < std::min(queue.size(), kMaxBatchChunkCount); ++index)
    *request.add_chunks() = to_wire(queue[index]);
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await rpc_.call(kDeleteChunks, disk.address(), request, {.channel = Channel::kBulk}));
  monitor_.record_used_bytes(DiskId{disk.id()}, reply.body.used_bytes());
  queue.erase(queue.begin(), queue.begin() + request.chunks_size());
  co_return {};
}

bool ChunkDeleter::has_ample_space(DiskId disk) const {
  const wire::DiskInfo* info = view_.find_disk(disk);
  if (info == nullptr) return false;
  const uint64_t reserved_bytes = get_reserved_bytes(info->capacity_bytes(), wire::TRAFFIC_CLIENT);
  return monitor_.estimate_used_bytes(*info, runtime_.now()) + reserved_bytes + kMinFreeBytesForBatching <
         info->capacity_bytes();
}

void ChunkDeleter::count_missed(size_t count) {
  missed_count_ += count;
  runtime_.count_event("chunk.delete_missed", count);
}

}  // namespace strew
