// Deletes chunks in the background, with one batch in flight per disk. It is best effort: sweep is the guarantee.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>

#include "chunk/disk_monitor.h"
#include "runtime/task_scope.h"

namespace strew {

class ChunkDeleter {
 public:
  ChunkDeleter(Runtime& runtime, RpcClient& rpc, const ClusterView& view, DiskMonitor& monitor,
               const ChunkClientSettings& settings)
      : runtime_(runtime), rpc_(rpc), view_(view), monitor_(monitor), settings_(settings), tasks_(runtime) {}

  // Sends the delete to the layout and the former homes of the chunk's range.
  void delete_chunk(const ChunkId& id);

  // Whether the chunk is among the latest deleted. Its missing fragments are then no damage.
  bool was_deleted(const ChunkId& id) const { return recent_serials_.contains({id.volume, id.get_serial()}); }
  uint64_t get_missed_count() const { return missed_count_; }

 private:
  using VolumeSerial = std::pair<VolumeId, uint64_t>;

  void record_deletion(const ChunkId& id);
  void queue_delete(DiskId disk, const ChunkId& id);
  Task<> drain_queue(DiskId disk);
  Task<bool> send_batch(DiskId disk, const std::vector<ChunkId>& chunks);
  void count_missed(size_t count);

  Runtime& runtime_;
  RpcClient& rpc_;
  const ClusterView& view_;
  DiskMonitor& monitor_;
  const ChunkClientSettings& settings_;
  absl::flat_hash_map<DiskId, std::vector<ChunkId>> queues_;  // A disk has an entry while its drain_queue runs.
  absl::flat_hash_set<VolumeSerial> recent_serials_;
  std::deque<VolumeSerial> recent_order_;
  uint64_t missed_count_ = 0;
  TaskScope tasks_;
};

}  // namespace strew
