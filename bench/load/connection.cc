#include "load/connection.h"

#include "load/nbd_connection.h"
#include "load/nvme_connection.h"
#include "load/vhost_connection.h"

namespace strew::load {

Result<std::unique_ptr<Connection>> open_connection(const std::string& uri, Duration timeout) {
  constexpr std::string_view kVhostPrefix = "vhost:";
  if (uri.starts_with(kVhostPrefix)) return connect_vhost(uri.substr(kVhostPrefix.size()), timeout);
  if (uri.starts_with(kNvmeUriPrefix)) return connect_nvme(uri, timeout);
  return NbdConnection::connect(uri, timeout);
}

}  // namespace strew::load
