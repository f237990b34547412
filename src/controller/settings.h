// The settings of the controller role.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/units.h"
#include "controller/repair/placement_settings.h"
#include "rpc/message.h"

namespace strew {

class ClusterIdentity;
class DataKeyStore;

struct ControllerSettings {
  std::string name;
  std::string listen_address;
  std::string advertised_address;
  ClusterKey cluster_key;
  std::shared_ptr<DataKeyStore> data_key_store;       // Null for one in memory.
  std::shared_ptr<ClusterIdentity> cluster_identity;  // Shared with the API server. Null for its own.
  std::vector<std::string> controller_addresses;

  // The first map is built once this many machines have registered, and none has for registration_quiet_period.
  uint32_t initial_machine_count = 12;
  Duration registration_quiet_period = 1s;

  // A silent machine's disks are suspect after suspect_timeout, and failed after machine_grace_period. A disk that is
  // silent on a machine that answers is failed after disk_grace_period, or twice that if its node has started without
  // it.
  Duration suspect_timeout = 2s;
  Duration disk_grace_period = 30s;
  Duration machine_grace_period = 300s;
  // How often the disks' generations and repair counters are recorded.
  Duration progress_interval = 3s;

  // A silent gateway whose renewals the nodes do not report either is taken over after gateway_timeout, or after
  // takeover_timeout if one of its volumes is being looked up.
  Duration gateway_timeout = 4s;
  Duration takeover_timeout = 2s;
  // A volume that has a root and stays detached this long is offered to a gateway, for GC and sweep.
  Duration detached_volume_timeout = 10s;
  // How long a deleted volume can be restored. With 0, every deletion is permanent.
  Duration trash_retention = 24h;
  // That of the gateways. The trash is purged for a write only when it has used a part of it.
  Duration write_timeout = 20s;

  PlacementSettings placement;
};

}  // namespace strew
