// The RPC methods of membership_service.proto, which states their contracts.
#pragma once

#include "protocol/membership_service.pb.h"
#include "rpc/message.h"

namespace strew {

inline constexpr Method<wire::NodeHeartbeatRequest, wire::NodeHeartbeatResponse> kNodeHeartbeat{200};
inline constexpr Method<wire::GetSweepRecordsRequest, wire::GetSweepRecordsResponse> kGetSweepRecords{201};

}  // namespace strew
