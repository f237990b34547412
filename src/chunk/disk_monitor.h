// Combines the controller's view of each disk with what this client has seen of it, which is newer and is the only
// source while no controller answers. An observation expires, and for client requests it only changes preferences.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "chunk/avoidance.h"
#include "chunk/chunk_client_settings.h"
#include "chunk/cluster_view.h"
#include "scheduling/request_window.h"

namespace strew {

enum class Access : uint8_t { kRead, kWrite };

class DiskMonitor {
 public:
  DiskMonitor(Runtime& runtime, const ClusterView& view, const ChunkClientSettings& settings)
      : runtime_(runtime), view_(view), settings_(settings) {}

  // Whether the controller considers the disk to be up or draining.
  static bool is_up(const wire::DiskInfo* disk) {
    return disk != nullptr && (disk->state() == wire::DISK_UP || disk->state() == wire::DISK_DRAINING);
  }
  bool is_up(DiskId disk) const { return is_up(view_.find_disk(disk)); }
  // Whether this client has recently seen the disk fail or stall.
  bool is_avoided(DiskId disk, Access access, TimePoint now) const;
  // Whether a read of the disk has failed or was late since its last timely one.
  bool has_missed_read(DiskId disk) const;
  bool is_healthy(DiskId disk, Access access, TimePoint now) const {
    const wire::DiskInfo* info = view_.find_disk(disk);
    return is_up(info) && !info->is_slow() && !is_avoided(disk, access, now);
  }
  // Whether the disk is not up, and a background read of it has timed out within the last background_timeout.
  bool is_unresponsive(DiskId disk) const;
  // Includes this client's writes in progress.
  uint64_t estimate_used_bytes(const wire::DiskInfo& disk, TimePoint now) const;

  void record_success(DiskId disk, Access access);
  void record_stall(DiskId disk, Access access);
  // A reconstruction finished before the disk's own reply. Several in a row count as a stall.
  void record_late_read(DiskId disk);
  // Ignores errors that say nothing about the disk's health.
  void record_error(DiskId disk, const Error& error);
  void record_background_timeout(DiskId disk);
  void record_used_bytes(DiskId disk, uint64_t used_bytes);
  void add_pending_bytes(DiskId disk, int64_t delta_bytes) { observations_[disk].pending_bytes += delta_bytes; }
  // For client reads on the foreground channel.
  RequestWindow& get_read_window(DiskId disk);

 private:
  struct Observation {
    std::array<Avoidance, 2> avoidances;  // By Access. Slow background writes say little about reads.
    uint32_t late_read_count = 0;
    TimePoint unresponsive_expiry = TimePoint::min();
    uint64_t used_bytes = 0;
    TimePoint used_bytes_expiry = TimePoint::min();
    uint64_t pending_bytes = 0;
  };

  Runtime& runtime_;
  const ClusterView& view_;
  const ChunkClientSettings& settings_;
  absl::flat_hash_map<DiskId, Observation> observations_;
  absl::node_hash_map<DiskId, RequestWindow> read_windows_;
};

}  // namespace strew
