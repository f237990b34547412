// The RPC methods of node.proto, which states their contracts.
#pragma once

#include "protocol/node.pb.h"
#include "rpc/message.h"

namespace strew {

inline constexpr Method<wire::WriteFragmentRequest, wire::WriteFragmentResponse> kWriteFragment{100};
inline constexpr Method<wire::ReadFragmentRequest, wire::Empty> kReadFragment{101};
inline constexpr Method<wire::DeleteChunksRequest, wire::DeleteChunksResponse> kDeleteChunks{102};
inline constexpr Method<wire::FenceRangeRequest, wire::FenceRangeResponse> kFenceRange{103};
inline constexpr Method<wire::DropFragmentsRequest, wire::Empty> kDropFragments{104};
inline constexpr Method<wire::MeasureRangesRequest, wire::MeasureRangesResponse> kMeasureRanges{105};
inline constexpr Method<wire::AppendSliceRequest, wire::AppendSliceResponse> kAppendSlice{106};
inline constexpr Method<wire::RenewLeaseRequest, wire::RenewLeaseResponse> kRenewLease{107};
inline constexpr Method<wire::RecoverLaneRequest, wire::RecoverLaneResponse> kRecoverLane{108};
inline constexpr Method<wire::ReconcileRequest, wire::ReconcileResponse> kReconcile{109};
inline constexpr Method<wire::ProbeNodeRequest, wire::ProbeNodeResponse> kProbeNode{110};
inline constexpr Method<wire::ScrubFragmentsRequest, wire::ScrubFragmentsResponse> kScrubFragments{340};
inline constexpr Method<wire::ReadBlocksRequest, wire::ReadBlocksResponse> kReadBlocks{111};
inline constexpr Method<wire::Empty, wire::Empty> kEcho{310};  // Returns the payload of the request.

}  // namespace strew
