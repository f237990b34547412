// The RPC methods of control_log.proto, which states their contracts.
#pragma once

#include "protocol/common.pb.h"
#include "protocol/control_log.pb.h"
#include "rpc/message.h"

namespace strew {

inline constexpr Method<wire::OpenControlLogRequest, wire::ControlLogStatus> kOpenControlLog{150};
inline constexpr Method<wire::AppendControlLogRequest, wire::AppendControlLogResponse> kAppendControlLog{151};
inline constexpr Method<wire::ReadControlLogRequest, wire::ReadControlLogResponse> kReadControlLog{152};
inline constexpr Method<wire::DropControlLogRequest, wire::Empty> kDropControlLog{153};

}  // namespace strew
