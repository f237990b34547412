// A storage machine with 12 disks of 8 TB, as the control plane sees it. It stores no data, repairs in no time, and
// keeps only the position of a control log.
#pragma once

#include "bench/control/fleet.h"
#include "protocol/control_log.pb.h"
#include "protocol/membership_service.pb.h"
#include "rpc/server.h"

namespace strew::control_bench {

class NodeStandIn {
 public:
  NodeStandIn(const Fleet& fleet, uint32_t index, uint32_t port);

  // One start of the node. Cancelling it is a power loss.
  Task<> run();
  void fail_next_disk() { heartbeat_.mutable_disks(failed_count_++)->set_failure("the benchmark has failed it"); }

 private:
  void add_handlers(RpcServer& server);
  void apply_reply(const wire::NodeHeartbeatResponse& reply, uint64_t first_renewed_lane);
  wire::AppendControlLogResponse append_record(const wire::AppendControlLogRequest& request);

  const Fleet& fleet_;
  wire::NodeHeartbeatRequest heartbeat_;
  std::map<std::string, wire::ControlLogStatus> control_logs_;  // By UUID.
  int failed_count_ = 0;
};

}  // namespace strew::control_bench
