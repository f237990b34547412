// The methods of nvme_service.proto.
#pragma once

#include "protocol/nvme_service.pb.h"
#include "rpc/message.h"

namespace strew {

inline constexpr Method<wire::ListOutdatedHostsRequest, wire::ListOutdatedHostsResponse> kListOutdatedHosts{720};

}  // namespace strew
