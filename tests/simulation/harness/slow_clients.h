// NBD clients that stall, as paused VMs do, while the other faults hit their gateways and their volumes.
#pragma once

#include <set>

#include "tests/simulation/harness/cluster.h"

namespace strew {

class SlowClients {
 public:
  explicit SlowClients(SimulatedCluster& cluster) : cluster_(cluster), clients_(cluster.get_admin()) {}

  // Starts clients that stop in the negotiation, inside a payload, or before their replies. No byte of such a payload
  // may reach the volume, which the workload's history checks. Returns false if the gateway has them already.
  bool start_clients(const ClusterMember& gateway);
  // Requires that the other faults have ended. Checks that each of those gateways serves another client, and then
  // closes the stalled connections.
  Result<> check_and_close();

 private:
  Task<Result<std::unique_ptr<Socket>>> open_export(std::string address, VolumeId volume);
  Task<Result<>> run_stalled_client(std::string address, VolumeId volume, size_t client_index);
  Task<Result<>> probe_gateway(std::string address);

  SimulatedCluster& cluster_;
  std::set<std::string> addresses_;
  TaskScope clients_;
};

}  // namespace strew
