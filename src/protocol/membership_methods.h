// The RPC methods of membership_service.proto, which states their contracts.
#pragma once

#include "protocol/membership_service.pb.h"
#include "rpc/message.h"

namespace strew {

// The request names the cluster. A leader on an empty etcd finds the nodes that it can recover from by it.
inline constexpr Method<wire::NodeHeartbeatRequest, wire::NodeHeartbeatResponse> kNodeHeartbeat{
    .number = 200, .is_cross_cluster = true};
inline constexpr Method<wire::GetSweepRecordsRequest, wire::GetSweepRecordsResponse> kGetSweepRecords{201};

}  // namespace strew
