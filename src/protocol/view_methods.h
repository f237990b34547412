// The RPC methods of view_service.proto, which states their contracts.
#pragma once

#include "protocol/view_service.pb.h"
#include "rpc/message.h"

namespace strew {

inline constexpr Method<wire::GetClusterViewRequest, wire::GetClusterViewResponse> kGetClusterView{203};
inline constexpr Method<wire::ReportDamageRequest, wire::Empty> kReportDamage{204};
inline constexpr Method<wire::Empty, wire::ProbeControllerResponse> kProbeController{219};
inline constexpr Method<wire::GetMapPageRequest, wire::GetMapPageResponse> kGetMapPage{500};

}  // namespace strew
