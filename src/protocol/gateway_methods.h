// The RPC methods of gateway.proto, which states their contracts.
#pragma once

#include "protocol/gateway.pb.h"
#include "rpc/message.h"

namespace strew {

inline constexpr Method<wire::RelayToGatewayRequest, wire::ForwardResponse> kRelayToGateway{360};
inline constexpr Method<wire::ListChunksRequest, wire::ListChunksResponse> kListChunks{300};
inline constexpr Method<wire::ForwardRequest, wire::ForwardResponse> kForward{301};
inline constexpr Method<wire::CaptureSnapshotRequest, wire::CaptureSnapshotResponse> kCaptureSnapshot{320};
inline constexpr Method<wire::HoldWritesRequest, wire::HoldWritesResponse> kHoldWrites{321};
inline constexpr Method<wire::FlattenVolumeRequest, wire::FlattenVolumeResponse> kFlattenVolume{351};
inline constexpr Method<wire::ListLossRangesRequest, wire::ListLossRangesResponse> kListLossRanges{760};

}  // namespace strew
