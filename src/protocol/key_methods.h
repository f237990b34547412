// The methods of key_service.proto.
#pragma once

#include "protocol/key_service.pb.h"
#include "rpc/message.h"

namespace strew {

inline constexpr Method<wire::SyncDataKeysRequest, wire::SyncDataKeysResponse> kSyncDataKeys{740};
inline constexpr Method<wire::GetPeerKeyRequest, wire::GetPeerKeyResponse> kGetPeerKey{741};

wire::KeyReport make_key_report(const ClusterKey& key);
GatewayKeyPolicy get_gateway_key_policy();

}  // namespace strew
