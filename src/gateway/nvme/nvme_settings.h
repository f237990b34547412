// The settings of the NVMe/TCP target.
#pragma once

#include <functional>
#include <string>

#include "runtime/runtime.h"

namespace strew::nvme {

struct PendingConnect;

struct NvmeSettings {
  std::string listen_address;  // Empty for no listener.
  std::string advertised_address;
  // From the start of a connection until its Connect command.
  Duration connect_timeout = 10s;
  // From then until the queue is ready, which includes waiting for a takeover of the volume.
  Duration handshake_timeout = 60s;
  // For each I/O queue: payloads in both directions, unsent replies included.
  uint64_t max_request_bytes = 64 * kMiB;
  // If set, it is asked at each Connect, and returns true if another server has taken the connection. It must choose
  // the same server for all connections of a volume. The socket has no operation in progress.
  std::function<Task<bool>(std::string export_name, Socket&, const PendingConnect&)> move_connection;
};

}  // namespace strew::nvme
