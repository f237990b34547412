// The owner's side of the gateway's RPC service: forwarded requests and chunk listings.
#pragma once

#include <memory>

#include "gateway/routing/volume_router.h"
#include "rpc/server.h"

namespace strew {

// owner is null between two journals. It and router outlive the server.
void add_gateway_handlers(RpcServer& server, const std::unique_ptr<JournalOwner>& owner, VolumeRouter& router);

}  // namespace strew
