#include "controller/http/gateway_calls.h"

#include "protocol/gateway_methods.h"

namespace strew::api {
namespace {

Task<Result<wire::ForwardResponse>> call_through_node(ControlState& state, std::string gateway_address,
                                                      wire::ForwardRequest request) {
  CO_RETURN_IF_ERROR(check_gateway_address(gateway_address));
  CO_RETURN_IF_ERROR(co_await state.store.sync(kHolderQuorumTimeout));
  std::vector<std::string> addresses;
  for (const auto& [id, machine] : state.registry.get_machines()) {
    if (state.detector.is_heartbeat_recent(id)) addresses.push_back(machine.record.address());
  }
  if (addresses.empty()) co_return make_error(ErrorCode::kUnavailable, "no node can relay the request");
  wire::RelayToGatewayRequest relayed;
  relayed.set_gateway_address(std::move(gateway_address));
  *relayed.mutable_request() = std::move(request);
  const std::string& address = addresses[state.runtime.generate_random() % addresses.size()];
  CO_ASSIGN_OR_RETURN(auto reply,
                      co_await state.rpc.call(kRelayToGateway, address, relayed, {.timeout = kOwnerCallTimeout}));
  co_return std::move(reply.body);
}

}  // namespace

Result<> check_gateway_address(std::string_view address) {
  if (address.empty()) return make_error(ErrorCode::kBusy, "its gateway has not reported since the recovery");
  return {};
}

Task<Result<wire::ForwardResponse>> call_gateway(ControlState& state, std::string address,
                                                 wire::ForwardRequest request) {
  CO_RETURN_IF_ERROR(check_gateway_address(address));
  CO_RETURN_IF_ERROR(co_await state.store.sync(kHolderQuorumTimeout));
  CO_ASSIGN_OR_RETURN(auto reply, co_await state.rpc.call(kForward, address, request, {.timeout = kOwnerCallTimeout}));
  co_return std::move(reply.body);
}

Task<Result<wire::ForwardResponse>> call_journal_gateway(ControlState& state, const JournalTable::Journal& journal,
                                                         wire::ForwardRequest request) {
  const auto call = state.journals.is_gateway_up(journal) ? call_gateway : call_through_node;
  return call(state, journal.record.address(), std::move(request));
}

std::vector<std::string> list_client_gateways(const ControlState& state, VolumeId volume) {
  std::vector<std::string> addresses;
  for (const JournalTable::Journal* journal : state.journals.list_reporters(volume)) {
    if (journal->clients.get_reports().at(volume).connection_count() > 0)
      addresses.push_back(journal->record.address());
  }
  return addresses;
}

Task<> notify_forwarders(ControlState& state, wire::ForwardRequest request) {
  std::vector<Task<Result<wire::ForwardResponse>>> calls;
  for (const std::string& address : list_client_gateways(state, VolumeId{request.volume()})) {
    calls.push_back(call_gateway(state, address, request));
  }
  co_await await_all(std::move(calls));
}

}  // namespace strew::api
