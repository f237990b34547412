// The methods of key_service.proto.
#pragma once

#include "protocol/key_service.pb.h"
#include "rpc/message.h"

namespace strew {

inline constexpr Method<wire::SyncDataKeysRequest, wire::SyncDataKeysResponse> kSyncDataKeys{740};

}  // namespace strew
