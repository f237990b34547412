// The cluster that the stand-ins of one process belong to.
#pragma once

#include "bench/node/driver_context.h"
#include "chunk/cluster_view.h"

namespace strew::control_bench {

using node_bench::get_value_or_abort;

struct Fleet {
  Runtime& runtime;
  ClusterKey key;
  std::vector<std::string> controller_addresses;
  uint32_t machine_count;
  std::string state_directory;
  std::string node_host;  // The address of this host.
};

// What the gateways of one process share, since a map and connections to all nodes for each would not fit on a host.
struct SharedGatewayState {
  RpcClient node_rpc;
  std::optional<ClusterView> view;  // The first gateway keeps it current.
  uint32_t rate_factor = 1;         // Divides the intervals of the periodic requests.
};

}  // namespace strew::control_bench
