// The processes of a cluster, with what each has last reported about its build and its keys.
#pragma once

#include "controller/control_state.h"

namespace strew::api {

struct ReportedProcess {
  std::string role;
  std::string name;
  std::string version;  // Empty until it has reported in this term.
  ClusterVersionInterval cluster_versions;
  wire::KeyReport keys;
};
using ReportedProcesses = std::vector<ReportedProcess>;

// Those that hold data or may write it, also if they are silent. Any other is checked when it registers.
ReportedProcesses list_nodes_and_gateways(const ControlState& state);
ReportedProcess describe_leader(const ControlState& state);
// Includes the leader. The addresses of those that do not answer are added to silent_addresses, unless it is null.
Task<ReportedProcesses> probe_controllers(ControlState& state, std::vector<std::string>* silent_addresses = nullptr);

}  // namespace strew::api
