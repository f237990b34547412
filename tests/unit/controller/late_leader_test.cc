// A leader whose commits or whose thread are the bottleneck must not count its own delay against nodes and gateways.
#include "protocol/journal_methods.h"
#include "protocol/volume_methods.h"
#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

class LateLeaderTest : public ControllerTest {
 protected:
  // Sends the leader ten times as many heartbeats of the gateway as it can serve.
  void overload_leader(const ScriptedGateway& gateway, Duration duration) {
    SimulatedProcess& leader = *wait_for_leader().process;
    leader.set_event_cost("controller.request_started", 10ms);
    for (const Duration end_time = simulator.get_time() + duration; simulator.get_time() < end_time;) {
      calls.spawn(client_rpc.call(kGatewayHeartbeat, leader.name + ":1", gateway.heartbeat));
      simulator.run_for(1ms);
    }
  }

  TaskScope calls{client_process};
};

// The registrations are 60 transactions of 100 ms each, and every reply waits for what is staged before it.
TEST_F(LateLeaderTest, RegistrationsAfterAPowerLossCauseNoTimeoutAndNoSuspicion) {
  controller_settings.initial_machine_count = 200;
  controller_settings.placement.ranges_per_disk = 12;
  start_cluster(controller_settings.initial_machine_count, 12);
  ASSERT_TRUE(simulator.run_until([&] { return simulator.get_event_count("control_log.holders_created") > 0; }, 60s));
  wire::LocateVolumeRequest lookup;
  lookup.set_volume(create_volume("volume"));

  metadata.set_faults({.extra_latency = 50ms});
  for (ScriptedNode& node : nodes) {
    node.reply = make_error(ErrorCode::kUnavailable, "the node has restarted");
    restart_node(node);
  }
  const auto has_reply = [](const ScriptedNode& node) { return node.reply.has_value(); };
  for (const Duration deadline = simulator.get_time() + 15s; !std::ranges::all_of(nodes, has_reply);) {
    ASSERT_LT(simulator.get_time(), deadline);
    const Result<wire::LocateVolumeResponse> location = call(kLocateVolume, lookup);
    ASSERT_TRUE(location) << location.error().message;
  }
  EXPECT_GT(count_events("registration_deferred"), 0);
  EXPECT_EQ(count_events("disk_suspect"), 0);
  EXPECT_EQ(count_events("term_started"), 1);
}

// The overload outlasts the pause of the failure detector, and the leader refuses 9 of 10 heartbeats.
TEST_F(LateLeaderTest, RefusedHeartbeatsDoNotReplaceARecoverer) {
  start_cluster();
  ScriptedGateway& owner = start_gateway("owner");
  ASSERT_TRUE(move_volume(owner.journal.id(), create_volume("volume"), 0, 0, owner.journal.id()));
  start_gateway("recoverer");
  owner.process->cut_power();
  ASSERT_TRUE(simulator.run_until([&] { return count_events("takeover_started") == 1; }, 10s));

  overload_leader(start_gateway("other"), 90s);
  EXPECT_GT(count_events("request_shed"), 5 * count_events("request_started"));
  EXPECT_EQ(count_events("takeover_started"), 1);
  EXPECT_EQ(count_events("term_started"), 1);
}

TEST_F(LateLeaderTest, ManyLateMachinesAreSuspectedOnlyAfterALongerSilence) {
  start_cluster();
  const ScriptedGateway& gateway = start_gateway("gateway");
  overload_leader(gateway, 35s);
  for (size_t index = 0; index < 5; ++index) nodes[index].process->cut_power();
  overload_leader(gateway, 3s);  // An idle leader suspects them after 2 s.
  EXPECT_EQ(count_events("disk_suspect"), 0);
  overload_leader(gateway, 7s);
  EXPECT_EQ(count_events("disk_suspect"), 10);
}

}  // namespace
}  // namespace strew
