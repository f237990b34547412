// The owner's side of the gateway's RPC service: forwarded requests and chunk listings.
#pragma once

#include <memory>

#include "gateway/ownership/journal_owner.h"
#include "rpc/server.h"

namespace strew {

// owner is null between two journals. It and settings outlive the server.
void add_gateway_handlers(RpcServer& server, const std::unique_ptr<JournalOwner>& owner,
                          const GatewaySettings& settings);

}  // namespace strew
