// A gateway whose volumes all have a busy guest, as the control plane sees it. It makes a gateway's calls to the
// leader at their real rates and sizes, but has no journal and no index. Without has_view, it discards the changes
// to the cluster view that the leader sends, and does not fetch those that nodes relay.
#pragma once

#include <set>

#include "bench/control/fleet.h"
#include "gateway/ownership/move_batcher.h"
#include "protocol/journal_service.pb.h"

namespace strew::control_bench {

class GatewayStandIn {
 public:
  GatewayStandIn(const Fleet& fleet, uint32_t index, bool has_view)
      : fleet_(fleet), index_(index), has_view_(has_view) {}

  Task<> run();

 private:
  template <typename Request, typename Response>
  Task<Response> call_until_answered(Method<Request, Response> method, Request request);
  Task<> follow_view();
  Task<> discard_view_changes();
  Task<> send_heartbeats();
  wire::GatewayHeartbeatRequest make_heartbeat(const wire::GatewayHeartbeatResponse& previous_reply);
  Task<> refresh_lanes();
  Task<> follow_catalog();
  Task<std::vector<wire::VolumeRecord>> list_volumes(uint64_t journal);
  Task<> take_over_journal(wire::JournalRecord record);
  Task<> adopt_volume(wire::VolumeRecord record);
  Task<> open_volumes();

  const Fleet& fleet_;
  const uint32_t index_;
  const bool has_view_;
  Runtime& runtime_ = fleet_.runtime;
  RpcClient rpc_{runtime_, fleet_.key};
  ControllerClient controller_{rpc_, fleet_.controller_addresses};
  Event view_loaded_;
  Event heartbeat_answered_;
  Event catalog_changed_;
  wire::JournalRecord journal_;
  std::set<uint32_t> volumes_;
  std::set<uint64_t> started_takeovers_;
  uint64_t report_number_ = 0;
  TimePoint next_rate_time_;
  std::optional<MoveBatcher> move_batcher_;
  TaskScope takeovers_{runtime_};
};

}  // namespace strew::control_bench
