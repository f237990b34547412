// What the gateways last reported about their clients, in the API's terms.
#pragma once

#include <map>

#include "controller/control_state.h"
#include "controller/http/api_json.h"

namespace strew::api {

// A copy, so it stays valid while the state changes. Silent gateways are left out.
class ClientReports {
 public:
  // With a volume, the others are left out.
  explicit ClientReports(const ControlState& state, std::optional<VolumeId> volume = std::nullopt);

  // False while a gateway that may be up has not reported in this term.
  bool is_complete() const { return is_complete_; }
  std::vector<std::string> list_gateways(VolumeId volume) const;
  // Returns the fields of a volume that describe its connections and their I/O.
  Json describe_clients(VolumeId volume) const;

 private:
  std::map<VolumeId, std::map<std::string, wire::VolumeClients>> clients_;  // By gateway name.
  bool is_complete_ = true;
};

// Returns the fields of a gateway that describe its connections and their I/O.
Json describe_gateway_io(const wire::GatewayHeartbeatRequest& report, const ClientTable& table);

}  // namespace strew::api
