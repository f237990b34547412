// The leader's requests to the gateways that serve a volume. Each is sent only once the staged state is committed.
#pragma once

#include "controller/control_state.h"
#include "protocol/gateway.pb.h"

namespace strew::api {

inline constexpr Duration kOwnerRetryDelay = 50ms;
inline constexpr Duration kOwnerCallTimeout = 500ms;
// A command waits this long for confirmations before it returns kBusy, and the HTTP server repeats it.
inline constexpr Duration kOwnerConfirmationTimeout = 1s;

inline Result<> get_first_error(const std::vector<Result<>>& results) {
  for (const Result<>& result : results) RETURN_IF_ERROR(result);
  return {};
}

// Returns kBusy for the empty address of a journal that a recovery has not confirmed.
Result<> check_gateway_address(std::string_view address);
Task<Result<wire::ForwardResponse>> call_gateway(ControlState& state, std::string address,
                                                 wire::ForwardRequest request);
// As call_gateway, but through one random node if the leader misses the gateway's heartbeats.
Task<Result<wire::ForwardResponse>> call_journal_gateway(ControlState& state, const JournalTable::Journal& journal,
                                                         wire::ForwardRequest request);
// Returns the address of each gateway that is up and reports a client of the volume.
std::vector<std::string> list_client_gateways(const ControlState& state, VolumeId volume);
// Sends the request to those of request.volume(), and ignores failures.
Task<> notify_forwarders(ControlState& state, wire::ForwardRequest request);

}  // namespace strew::api
