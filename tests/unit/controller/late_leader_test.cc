// A leader whose commits or whose thread are the bottleneck must not count its own delay against nodes and gateways.
#include "protocol/journal_methods.h"
#include "protocol/view_methods.h"
#include "protocol/volume_methods.h"
#include "runtime/linux/etcd_store.h"
#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

class LateLeaderTest : public ControllerTest {
 protected:
  // Starts 200 machines of 12 disks.
  void start_large_cluster() {
    controller_settings.initial_machine_count = 200;
    controller_settings.placement.ranges_per_disk = 12;
    start_cluster(controller_settings.initial_machine_count, 12);
    ASSERT_TRUE(simulator.run_until([&] { return simulator.get_event_count("control_log.holders_created") > 0; }, 60s));
  }

  void restart_nodes() {
    for (ScriptedNode& node : nodes) {
      node.reply = make_error(ErrorCode::kUnavailable, "the node has restarted");
      restart_node(node);
    }
  }

  bool have_all_nodes_registered() const {
    return std::ranges::all_of(nodes, [](const ScriptedNode& node) { return node.reply.has_value(); });
  }

  // Sends the leader ten times as many requests as it can serve.
  template <typename Request, typename Response>
  void overload_leader(Method<Request, Response> method, const Request& request, Duration duration) {
    SimulatedProcess& leader = *wait_for_leader().process;
    leader.set_event_cost("controller.request_started", 10ms);
    for (const Duration end_time = simulator.get_time() + duration; simulator.get_time() < end_time;) {
      calls.spawn(client_rpc.call(method, leader.name + ":1", request));
      simulator.run_for(1ms);
    }
  }

  TaskScope calls{client_process};
};

// The registrations are 60 transactions of 100 ms each, and every reply waits for what is staged before it.
TEST_F(LateLeaderTest, RegistrationsAfterAPowerLossCauseNoTimeoutAndNoSuspicion) {
  ASSERT_NO_FATAL_FAILURE(start_large_cluster());
  wire::LocateVolumeRequest lookup;
  lookup.set_volume(create_volume("volume"));

  metadata.set_faults({.extra_latency = 50ms});
  restart_nodes();
  for (const Duration deadline = simulator.get_time() + 15s; !have_all_nodes_registered();) {
    ASSERT_LT(simulator.get_time(), deadline);
    const Result<wire::LocateVolumeResponse> location = call(kLocateVolume, lookup);
    ASSERT_TRUE(location) << location.error().message;
  }
  EXPECT_GT(count_events("registration_deferred"), 0);
  EXPECT_EQ(count_events("disk_suspect"), 0);
  EXPECT_EQ(count_events("term_started"), 1);
}

// A commit took 70 ms at 1,000 machines on VMs, where the registrations may take 10 of the 60 s. A fifth of those
// machines get a fifth of that time.
TEST_F(LateLeaderTest, RegistrationsFitTheirShareOfTheTimeAfterAPowerLoss) {
  metadata.set_max_change_count(EtcdStore::kMaxChangeCount);
  ASSERT_NO_FATAL_FAILURE(start_large_cluster());
  metadata.set_faults({.extra_latency = 35ms});
  const Duration start_time = simulator.get_time();
  restart_nodes();
  ASSERT_TRUE(simulator.run_until([&] { return have_all_nodes_registered(); }, 15s));
  const double registration_seconds = to_seconds(simulator.get_time() - start_time);
  EXPECT_LE(registration_seconds, 2);
}

TEST_F(LateLeaderTest, FloodOfPollsRefusesNoPageOfTheMap) {
  start_cluster();
  overload_leader(kGetClusterView, {}, 2s);
  wire::GetMapPageRequest request;
  request.set_last_version(1);
  size_t page_count = 0;
  calls.spawn([&]() -> Task<> {
    while (page_count < 20 && co_await leader_client.call(kGetMapPage, request)) ++page_count;
  });
  overload_leader(kGetClusterView, {}, 10s);
  EXPECT_GT(count_events("request_refused_early"), 0);
  EXPECT_EQ(page_count, 20);
  calls.cancel_all();
}

// The overload outlasts the pause of the failure detector, and the leader refuses 9 of 10 heartbeats.
TEST_F(LateLeaderTest, RefusedHeartbeatsDoNotReplaceARecoverer) {
  start_cluster();
  ScriptedGateway& owner = start_gateway("owner");
  ASSERT_TRUE(move_volume(owner.journal.id(), create_volume("volume"), 0, 0, owner.journal.id()));
  start_gateway("recoverer");
  owner.process->cut_power();
  ASSERT_TRUE(simulator.run_until([&] { return count_events("takeover_started") == 1; }, 10s));

  overload_leader(kGatewayHeartbeat, start_gateway("other").heartbeat, 90s);
  EXPECT_GT(count_events("request_shed"), 5 * count_events("request_started"));
  EXPECT_EQ(count_events("takeover_started"), 1);
  EXPECT_EQ(count_events("term_started"), 1);
}

TEST_F(LateLeaderTest, SlowPoliciesRunLessOftenOnlyWhileRequestsWait) {
  start_cluster();
  wait_for_leader().process->set_event_cost("controller.policies_evaluated", 50ms);
  uint64_t start_count = count_events("policies_evaluated");
  simulator.run_for(10s);
  EXPECT_GE(count_events("policies_evaluated") - start_count, 30);
  overload_leader(kGetClusterView, {}, 1s);
  start_count = count_events("policies_evaluated");
  overload_leader(kGetClusterView, {}, 10s);
  EXPECT_THAT(count_events("policies_evaluated") - start_count, testing::AllOf(testing::Ge(8), testing::Le(12)));
}

TEST_F(LateLeaderTest, ManyLateMachinesAreSuspectedOnlyAfterALongerSilence) {
  start_cluster();
  const ScriptedGateway& gateway = start_gateway("gateway");
  overload_leader(kGatewayHeartbeat, gateway.heartbeat, 35s);
  for (size_t index = 0; index < 5; ++index) nodes[index].process->cut_power();
  overload_leader(kGatewayHeartbeat, gateway.heartbeat, 3s);  // An idle leader suspects them after 2 s.
  EXPECT_EQ(count_events("disk_suspect"), 0);
  overload_leader(kGatewayHeartbeat, gateway.heartbeat, 7s);
  EXPECT_EQ(count_events("disk_suspect"), 10);
}

}  // namespace
}  // namespace strew
