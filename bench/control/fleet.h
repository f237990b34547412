// The cluster that the stand-ins of one process belong to.
#pragma once

#include "bench/node/driver_context.h"

namespace strew::control_bench {

using node_bench::get_loopback_address;
using node_bench::get_value_or_abort;

struct Fleet {
  Runtime& runtime;
  ClusterKey key;
  std::vector<std::string> controller_addresses;
  uint32_t machine_count;
  Event& map_loaded;  // By the one gateway of this process that keeps a view.
};

}  // namespace strew::control_bench
