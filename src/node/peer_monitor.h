// Observes other nodes for the controller's SlownessDetector, and keeps the connections that repair needs open.
#pragma once

#include <map>

#include "chunk/avoidance.h"
#include "node/node_settings.h"
#include "node/repair/repair_worker.h"
#include "node/standby_connections.h"

namespace strew {

class PeerMonitor {
 public:
  PeerMonitor(Runtime& runtime, const NodeSettings& settings, RpcClient& rpc, RepairWorker& repair)
      : runtime_(runtime),
        rpc_(rpc),
        repair_(repair),
        standby_(rpc, settings.max_standby_connections),
        tasks_(runtime) {}

  // Returns what was observed since the previous call.
  wire::TransferReport take_report();
  void apply_heartbeat_reply(const wire::NodeHeartbeatResponse& reply);

 private:
  Task<> run_probe(wire::LinkProbe probe);
  Task<Duration> find_retransmission(const wire::LinkProbe& probe, Duration probe_latency);

  Runtime& runtime_;
  RpcClient& rpc_;
  RepairWorker& repair_;
  wire::TransferReport report_;
  Duration scheduling_delay_{};
  uint64_t reported_sent_bytes_ = 0;
  std::map<uint32_t, Avoidance> backoffs_;  // By machine ID.
  StandbyConnections standby_;
  TaskScope tasks_;
};

}  // namespace strew
