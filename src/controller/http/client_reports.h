// What the gateways last reported about their clients, in the API's terms.
#pragma once

#include <map>
#include <set>

#include "controller/control_state.h"
#include "controller/http/api_json.h"

namespace strew::api {

// As in wire::VolumeClients.
struct Throttling {
  double ratio = 0;
  double mean_wait_seconds = 0;
};

// A copy, so it stays valid while the state changes. Silent gateways are left out.
class ClientReports {
 public:
  // With a volume, the others are left out.
  explicit ClientReports(const ControlState& state, std::optional<VolumeId> volume = std::nullopt);

  std::vector<std::string> list_gateways(VolumeId volume) const;
  // The gateways without a current report on which the volume has a recorded client.
  std::set<std::string> list_unreported_gateways(const VolumeCatalog::Volume& volume) const;
  // Returns the fields of a volume that describe its connections and their I/O.
  Json describe_clients(VolumeId volume) const;
  // Of reads and writes together.
  wire::IoRates sum_rates(VolumeId volume) const;
  Throttling get_throttling(VolumeId volume) const;
  bool has_report(VolumeId volume) const { return clients_.contains(volume); }
  // Returns the `busiest` volumes by requests and the `slowest` by latency. Failures rank above any latency.
  // The `unreported` volumes cannot be ranked.
  Json describe_top_volumes(const VolumeCatalog& catalog) const;

 private:
  std::map<VolumeId, std::map<std::string, wire::VolumeClients>> clients_;  // By gateway name.
  std::set<std::string> unreported_gateways_;
};

// False while a gateway that may be up has not reported its clients in this term.
bool have_all_gateways_reported(const ControlState& state);

// Waits until each gateway with volumes has sent a heartbeat after the observed time start_time, for at most 1.5 s from
// that time. Returns one that has not.
Task<std::optional<std::string>> find_unconfirmed_gateway(const ControlState& state, Duration start_time);

// False if the volume's gateway is silent, or has not reported its usage to this leader.
bool is_usage_current(const ControlState& state, const VolumeCatalog::Volume& volume);
// In the first seconds of a term, waits up to 1.5 s until the usage of all volumes is current.
Task<> wait_for_first_usages(const ControlState& state);

// Returns the fields of a gateway that describe its connections and their I/O.
Json describe_gateway_io(const wire::GatewayHeartbeatRequest& report, const ClientTable& table);

}  // namespace strew::api
