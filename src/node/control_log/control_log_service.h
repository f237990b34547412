// Routes the requests of protocol/control_log.proto to the node's disks.
#pragma once

#include "node/disk_set.h"
#include "rpc/server.h"

namespace strew {

// disks must outlive server.
void add_control_log_handlers(RpcServer& server, DiskSet& disks);

}  // namespace strew
