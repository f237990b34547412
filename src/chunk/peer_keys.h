// How two gateways that have only gateway keys get a common key. A node derives it, so no controller is needed.
#pragma once

#include "chunk/cluster_view.h"
#include "protocol/key_methods.h"

namespace strew {

// The node's handler.
Task<Result<Message<wire::GetPeerKeyResponse>>> serve_peer_key(const ClusterKey& key,
                                                               Message<wire::GetPeerKeyRequest> request);
// A PeerKeySource.
Task<Result<Secret>> fetch_peer_key(RpcClient& rpc, const ClusterView& view, KeySet own_keys, GatewayKeyId server_id);

}  // namespace strew
