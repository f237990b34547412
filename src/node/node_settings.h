// The identity, disks and component settings of one node.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "node/disk/disk_settings.h"
#include "node/repair/repair_settings.h"
#include "rpc/message.h"
#include "rpc/settings.h"
#include "runtime/thread_index.h"

namespace strew {

class DataKeyStore;

struct NodeSettings {
  std::string name;
  std::string listen_address;
  std::string advertised_address;
  ClusterKey cluster_key;
  std::shared_ptr<DataKeyStore> data_key_store;  // Null for one in memory.
  std::vector<std::string> controller_addresses;
  std::vector<std::string> disk_paths;
  std::string rack;  // Empty for none.
  // Formats a device that holds foreign data. A device with a valid Strew superblock is never formatted.
  bool force_format = false;
  uint32_t bulk_thread_count = 0;
  uint32_t latency_thread_count = 0;  // With fewer than 2, the main thread serves the small requests.
  // The idle connections to other nodes that it keeps open for repair. The nodes of a local cluster share this number.
  uint32_t max_standby_connections = 49'152;

  Duration heartbeat_interval = 500ms;
  Duration sweep_interval = 5s;             // Between two pulls of urgent sweep records.
  Duration sweep_rotation_interval = 600s;  // Between two steps of the rotation through all sweep records.
  DiskSettings disk;
  RepairSettings repair;
  RpcSettings rpc;

  const std::string& get_advertised_address() const {
    return advertised_address.empty() ? listen_address : advertised_address;
  }
};

// Replaces the thread counts that are 0, for one of node_count nodes that share core_count cores. A configured number
// of bulk threads tells how many cores the node may use. journal/design/latency-threads.md has the measurements.
inline void choose_thread_counts(NodeSettings& settings, uint32_t core_count, uint32_t node_count) {
  constexpr uint32_t kMaxDefaultBulkThreadCount = 8;
  // One core is left to the main thread.
  const uint32_t worker_core_count =
      settings.bulk_thread_count != 0 ? settings.bulk_thread_count : (core_count - 1) / node_count;
  if (settings.bulk_thread_count == 0) {
    settings.bulk_thread_count = std::clamp<uint32_t>(worker_core_count, 1, kMaxDefaultBulkThreadCount);
  }
  if (settings.latency_thread_count == 0) {
    settings.latency_thread_count = std::clamp<uint32_t>(worker_core_count, 2, kMaxLatencyThreadCount + 1) - 1;
  }
}

}  // namespace strew
