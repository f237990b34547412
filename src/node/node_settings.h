// The identity, disks and component settings of one node.
#pragma once

#include <string>
#include <vector>

#include "node/disk/disk_settings.h"
#include "node/repair/repair_settings.h"
#include "rpc/message.h"
#include "rpc/settings.h"

namespace strew {

struct NodeSettings {
  std::string name;
  std::string listen_address;
  std::string advertised_address;
  ClusterKey cluster_key;
  std::vector<std::string> controller_addresses;
  std::vector<std::string> disk_paths;
  std::string rack;  // Empty for none.
  // Formats a device that holds foreign data. A device with a valid Strew superblock is never formatted.
  bool force_format = false;
  uint32_t bulk_thread_count = 0;
  // The idle connections to other nodes that it keeps open for repair. The nodes of a local cluster share this number.
  uint32_t max_standby_connections = 49'152;

  Duration heartbeat_interval = 500ms;
  Duration sweep_interval = 5s;             // Between two pulls of urgent sweep records.
  Duration sweep_rotation_interval = 600s;  // Between two steps of the rotation through all sweep records.
  DiskSettings disk;
  RepairSettings repair;
  RpcSettings rpc;
};

}  // namespace strew
