// A gateway whose volumes all have a busy guest, as the control plane sees it. It makes a gateway's calls to the
// leader at their real rates and sizes, but has no journal and no index. Lookups, client records, moves and damage
// reports run the gateway's own code. After a restart all guests connect at once, before the view is loaded.
//
// Only the first of a process keeps a view. The others discard the changes that the leader sends and the relayed disk
// table, and do not fetch the pages of the map.
#pragma once

#include <set>

#include "bench/control/fleet.h"
#include "chunk/damage_reporter.h"
#include "gateway/ownership/move_batcher.h"
#include "gateway/routing/client_registry.h"
#include "gateway/routing/volume_locator.h"
#include "protocol/journal_service.pb.h"

namespace strew::control_bench {

class GatewayStandIn {
 public:
  GatewayStandIn(const Fleet& fleet, SharedGatewayState& shared, uint32_t index);

  Task<> run();

 private:
  static constexpr Duration kRetryDelay = 100ms;  // A real gateway's.

  template <typename Request, typename Response>
  Task<Response> call_until_answered(Method<Request, Response> method, Request request,
                                     Duration retry_delay = kRetryDelay);
  Task<> connect_guest(uint32_t volume);
  Task<Result<bool>> open_session(uint32_t volume);
  Task<> follow_view();
  Task<> discard_view_changes();
  Task<Result<wire::GatewayHeartbeatResponse>> send_heartbeat(wire::GatewayHeartbeatRequest request);
  Task<> send_heartbeats();
  wire::GatewayHeartbeatRequest make_heartbeat(const wire::GatewayHeartbeatResponse& previous_reply);
  Task<> refresh_lanes();
  Task<> follow_catalog();
  Task<std::vector<wire::VolumeRecord>> list_volumes(uint64_t journal);
  Task<> take_over_journal(wire::JournalRecord record);
  Task<> adopt_volume(wire::VolumeRecord record);
  Task<> list_snapshots(wire::VolumeRecord former_record);

  const Fleet& fleet_;
  SharedGatewayState& shared_;
  const GatewaySettings settings_;
  const bool has_view_;
  Runtime& runtime_ = fleet_.runtime;
  RpcClient rpc_{runtime_, fleet_.key};
  ControllerClient controller_{rpc_, fleet_.controller_addresses};
  ClusterView& view_;
  ViewFeed feed_{shared_.node_rpc, controller_};  // Unless has_view_.
  TakeoverListings listings_;
  VolumeLocator locator_{runtime_, shared_.node_rpc, controller_, view_, listings_};
  ClientRegistry clients_{runtime_, controller_, settings_};
  DamageReporter damage_reporter_{runtime_, controller_, settings_.chunk_client};
  const uint64_t start_id_ = runtime_.generate_random();
  Event view_loaded_;
  Event heartbeat_answered_;
  Event catalog_changed_;
  wire::JournalRecord journal_;
  std::set<uint32_t> volumes_;            // Those of this journal.
  std::set<uint32_t> recovered_volumes_;  // Those that a takeover has loaded.
  Condition volume_state_changed_;
  std::set<uint64_t> started_takeovers_;
  uint64_t report_number_ = 0;
  TimePoint next_rate_time_;
  TimePoint last_contact_time_ = runtime_.now();
  std::optional<MoveBatcher> move_batcher_;
  TaskScope snapshot_listings_{runtime_};
  TaskScope takeovers_{runtime_};
};

}  // namespace strew::control_bench
