// The RPC methods of api_service.proto, which states their contracts.
#pragma once

#include "protocol/api_service.pb.h"
#include "rpc/message.h"

namespace strew {

inline constexpr Method<wire::ApiRequest, wire::ApiResponse> kApi{212};

}  // namespace strew
