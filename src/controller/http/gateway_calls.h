// The leader's requests to the gateways that serve a volume. Each is sent only once the staged state is committed.
#pragma once

#include "controller/control_state.h"
#include "protocol/gateway.pb.h"

namespace strew::api {

inline constexpr Duration kOwnerRetryDelay = 50ms;
inline constexpr Duration kOwnerCallTimeout = 500ms;
// A command waits this long for confirmations before it returns kBusy, and the HTTP server repeats it.
inline constexpr Duration kOwnerConfirmationTimeout = 1s;

Task<Result<wire::ForwardResponse>> call_gateway(ControlState& state, std::string address,
                                                 wire::ForwardRequest request);
// As call_gateway, but through one random node if the leader misses the gateway's heartbeats.
Task<Result<wire::ForwardResponse>> call_journal_gateway(ControlState& state, const JournalTable::Journal& journal,
                                                         wire::ForwardRequest request);
// Sends the request to each gateway that is up and reports a client of request.volume(), and ignores failures.
Task<> notify_forwarders(ControlState& state, wire::ForwardRequest request);

}  // namespace strew::api
