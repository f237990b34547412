// Deletes chunks in the background, with one batch in flight per disk. A delete stays in its disk's queue until the
// disk has made it durable, so a machine that was down catches up without a scan. What a full queue or a crash of this
// process drops is left to sweep.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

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
  Task<Result<>> send_batch(const wire::DiskInfo& disk, std::deque<ChunkId>& queue);
  bool has_ample_space(DiskId disk) const;
  void count_missed(size_t count);

  Runtime& runtime_;
  RpcClient& rpc_;
  const ClusterView& view_;
  DiskMonitor& monitor_;
  const ChunkClientSettings& settings_;
  std::map<DiskId, std::deque<ChunkId>> queues_;  // A disk has an entry while its drain_queue runs.
  absl::flat_hash_set<VolumeSerial> recent_serials_;
  std::deque<VolumeSerial> recent_order_;
  uint64_t missed_count_ = 0;
  TaskScope tasks_;
};

}  // namespace strew
