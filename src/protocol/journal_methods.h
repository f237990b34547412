// The RPC methods of journal_service.proto, which states their contracts.
#pragma once

#include "protocol/journal_service.pb.h"
#include "protocol/records.pb.h"
#include "rpc/message.h"

namespace strew {

inline constexpr Method<wire::OpenJournalRequest, wire::JournalRecord> kOpenJournal{205};
inline constexpr Method<wire::UpdateLanesRequest, wire::JournalRecord> kUpdateLanes{206};
inline constexpr Method<wire::GatewayHeartbeatRequest, wire::GatewayHeartbeatResponse> kGatewayHeartbeat{207};
inline constexpr Method<wire::DecideJournalRequest, wire::JournalRecord> kDecideJournal{211};

}  // namespace strew
