// A non-blocking NVMe/TCP host with one I/O queue, for an attachment without authentication.
#pragma once

#include "load/connection.h"

namespace strew::load {

inline constexpr std::string_view kNvmeUriPrefix = "nvme://";

// `uri` is nvme://HOST:PORT/SUBSYSTEM_NQN?host=HOST_NQN. Each step blocks for at most `timeout`.
Result<std::unique_ptr<Connection>> connect_nvme(const std::string& uri, Duration timeout);

}  // namespace strew::load
