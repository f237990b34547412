// A vhost-user-blk client with one queue. It has the roles of both QEMU and the guest's driver.
#pragma once

#include "load/connection.h"

namespace strew::load {

Result<std::unique_ptr<Connection>> connect_vhost(const std::string& socket_path, Duration timeout);

}  // namespace strew::load
