#include "chunk/write/chunk_deleter.h"

#include "protocol/conversions.h"

namespace strew {
namespace {

constexpr size_t kMaxRecentDeletionCount = 16384;
constexpr size_t kMaxAttempts = 3;
constexpr Duration kRetryDelay = 1s;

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
  while (!queues_[disk].empty()) {
    const std::vector<ChunkId> chunks = std::exchange(queues_[disk], {});
    if (!co_await send_batch(disk, chunks)) count_missed(chunks.size());
  }
  queues_.erase(disk);
}

Task<bool> ChunkDeleter::send_batch(DiskId disk, const std::vector<ChunkId>& chunks) {
  wire::DeleteChunksRequest request;
  request.set_disk(std::to_underlying(disk));
  for (const ChunkId& id : chunks) *request.add_chunks() = to_wire(id);
  for (size_t attempt = 0; attempt < kMaxAttempts; ++attempt) {
    if (attempt > 0) co_await sleep_for(kRetryDelay);
    const wire::DiskInfo* info = view_.find_disk(disk);
    if (info == nullptr || info->state() == wire::DISK_FAILED) break;
    const auto reply = co_await rpc_.call(kDeleteChunks, info->address(), request, {.channel = Channel::kBulk});
    if (!reply) continue;
    monitor_.record_used_bytes(disk, reply->body.used_bytes());
    co_return true;
  }
  co_return false;
}

void ChunkDeleter::count_missed(size_t count) {
  missed_count_ += count;
  runtime_.count_event("chunk.delete_missed", count);
}

}  // namespace strew
