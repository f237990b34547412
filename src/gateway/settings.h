// The settings of the gateway role.
#pragma once

#include <string>
#include <vector>

#include "chunk/chunk_client_settings.h"
#include "gateway/nbd/nbd_server.h"
#include "gateway/nvme/nvme_settings.h"
#include "gateway/routing/stored_clients.h"
#include "rpc/message.h"
#include "volume/settings.h"

namespace strew {

class ClusterIdentity;
class SharedMap;

class DataKeyStore;

struct GatewaySettings {
  std::string name;
  uint64_t id = 0;  // Outlives restarts and names, and is shared by the threads. With 0, the name identifies it.
  StoredClients stored_clients;
  bool has_client_processes = false;  // False in the simulator, whose process IDs are not the kernel's.
  std::string listen_address;
  std::string advertised_address;
  std::string nbd_listen_address;  // Empty for no NBD listener.
  std::string nbd_advertised_address;
  ClusterKey cluster_key;
  std::shared_ptr<DataKeyStore> data_key_store;       // Null for one in memory.
  std::shared_ptr<SharedMap> shared_map;              // Of all threads. Null for its own.
  std::shared_ptr<ClusterIdentity> cluster_identity;  // Likewise.
  std::vector<std::string> controller_addresses;
  // How long a write is retried before it fails with a retryable error.
  Duration write_timeout = 20s;
  Duration read_timeout = 25s;
  uint32_t bulk_thread_count = 0;  // The command line replaces 0 by a share of the cores.
  VolumeSettings volume;
  ChunkClientSettings chunk_client;
  NbdSettings nbd;  // Its limits on memory, requests and connections cover NVMe/TCP too.
  nvme::NvmeSettings nvme;
};

}  // namespace strew
