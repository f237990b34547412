// Status agrees with the state of the data and with what clients experience.
#include <gmock/gmock.h>

#include "protocol/api_methods.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

using testing::HasSubstr;
using Role = ClusterMember::Role;

ClusterSettings make_status_settings() {
  ClusterSettings settings{.machine_count = 12};
  settings.controller.machine_grace_period = 300s;
  return settings;
}

class StatusTest : public SessionFixture {
 protected:
  StatusTest() : SessionFixture(make_status_settings()) {}

  void SetUp() override {
    SessionFixture::SetUp();
    ASSERT_TRUE(is_success(write_blocks(0, 0, 'a', 64)));
    simulator.run_for(2s);
    ASSERT_EQ(get_health(), "ok");
  }

  nlohmann::json get_json(std::string path) { return cluster.call_api("GET", std::move(path)).value(); }
  std::string get_health() { return get_json("/v1/status").at("health"); }
  std::string get_problems() { return get_json("/v1/status").at("problems").dump(); }
  std::string get_first_problem() { return get_json("/v1/status").at("problems").at(0); }

  // Returns the new leader's first reply.
  nlohmann::json get_json_after_leader_change(const std::string& path) {
    ClusterMember& leader = cluster.find_leader();
    cluster.crash(leader);
    cluster.start(leader);
    nlohmann::json reply;
    const auto fetch_reply = [&]() -> Result<> {
      ASSIGN_OR_RETURN(reply, cluster.call_api("GET", path));
      return {};
    };
    EXPECT_TRUE(is_success(cluster.wait_until(fetch_reply, 30s, 1ms)));
    return reply;
  }
};

TEST_F(StatusTest, DeadMachinesCountWhileTheLeaderIsInterruptedRepeatedly) {
  simulator.run_for(30s);  // The journal is then empty, so its gateway reports no missing slices.
  ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
  SimulatedProcess& leader = cluster.find_member(get_json("/v1/status").at("leader").get<std::string>()).process;
  for (size_t index = 0; index < 4; ++index) cluster.crash(cluster.get_node(index), /*is_power_loss=*/true);
  for (int pause_count = 0; pause_count < 6; ++pause_count) {
    leader.pause();
    simulator.run_for(600ms);
    leader.resume();
    simulator.run_for(100ms);
  }
  EXPECT_EQ(get_json("/v1/status").at("tolerated_failure_count"), 0);
}

TEST_F(StatusTest, NewLeaderNeverReportsReadOnly) {
  EXPECT_THAT(get_json_after_leader_change("/v1/status").at("health").get<std::string>(),
              testing::AnyOf("ok", "degraded"));
  for (size_t count = 0; count < 100; ++count) {
    ASSERT_THAT(get_health(), testing::AnyOf("ok", "degraded")) << get_problems();
    simulator.run_for(20ms);
  }
  EXPECT_EQ(get_health(), "ok");
}

TEST_F(StatusTest, EachStoppedMachineLowersTheToleratedFailuresAndIsNamedFirst) {
  EXPECT_EQ(get_json("/v1/status").at("tolerated_failure_count"), 4);
  for (size_t index = 0; index < 4; ++index) {
    crash_nodes({index});
    simulator.run_for(4s);
    EXPECT_EQ(get_json("/v1/status").at("tolerated_failure_count"), 3 - index);
    EXPECT_THAT(get_first_problem(), testing::StartsWith("machine node"));
  }
  EXPECT_THAT(get_problems(), HasSubstr("survives 0 more failures"));
  EXPECT_EQ(get_json_after_leader_change("/v1/status").at("tolerated_failure_count"), 0);
}

TEST_F(StatusTest, NewLeaderStatesNoAssumptionAsAFact) {
  nlohmann::json status = get_json_after_leader_change("/v1/status");
  EXPECT_THAT(status.at("unknown_fields"), testing::Contains("tolerated_failure_count"));
  for (size_t count = 0; count < 200; ++count) {
    const std::set<std::string> unknown_fields = status.at("unknown_fields");
    ASSERT_TRUE(status.at("tolerated_failure_count") == 4 || unknown_fields.contains("tolerated_failure_count"));
    ASSERT_TRUE(status.at("is_writable") == true || unknown_fields.contains("is_writable"));
    ASSERT_THAT(status.at("problems").dump(), testing::Not(testing::ContainsRegex("survives [0-9]")));
    simulator.run_for(10ms);
    status = get_json("/v1/status");
  }
  EXPECT_EQ(status.at("unknown_fields").dump(), "[]");
}

TEST_F(StatusTest, CutOffLeaderStatesNoOutageAsAFact) {
  const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
  for (const Role role : {Role::kNode, Role::kGateway}) {
    for (const ClusterMember& member : cluster.list_members(role)) partition_from_controllers(member.process);
  }
  size_t unknown_count = 0;
  for (size_t count = 0; count < 400; ++count) {
    if (count == 300) simulator.get_network().heal();
    simulator.run_for(100ms);
    ASSERT_TRUE(is_success(get_gateway(0).run(session->write(0, make_block('b')))));
    const Result<nlohmann::json> status = cluster.call_api("GET", "/v1/status");
    if (!status || status->at("health") == "ok" || status->at("health") == "degraded") continue;
    ASSERT_THAT(status->at("unknown_fields").get<std::set<std::string>>(),
                testing::IsSupersetOf({"health", "tolerated_failure_count", "is_writable"}))
        << *status;
    ++unknown_count;
  }
  EXPECT_GT(unknown_count, 0);
}

TEST_F(StatusTest, OutageIsAFactIfTheSilentMachinesAreTooFewToServe) {
  crash_nodes({0, 1, 2, 3, 4});
  simulator.run_for(8s);
  const nlohmann::json status = get_json("/v1/status");
  EXPECT_EQ(status.at("health"), "unavailable");
  EXPECT_EQ(status.at("unknown_fields").dump(), R"(["free_bytes"])");
}

TEST_F(StatusTest, GatewaysThatAreCutOffOnlyFromTheControllersAreNoOutage) {
  for (const size_t index : {0, 1}) partition_from_controllers(get_gateway(index));
  simulator.run_for(10s);
  EXPECT_EQ(get_health(), "degraded") << get_problems();
}

TEST_F(StatusTest, FiguresOfAnUnreportedGatewayAreMarkedAsPartial) {
  EXPECT_EQ(get_json("/v1/top-volumes").at("is_partial"), false);
  partition_from_controllers(get_gateway(0));
  for (size_t count = 0; count < 10; ++count) {
    simulator.run_for(1500ms);
    EXPECT_EQ(get_json("/v1/status").at("unreported_gateway_count"), 1);
    EXPECT_EQ(get_json("/v1/gateways").at(0).at("is_io_current"), false);
    EXPECT_EQ(get_json("/v1/gateways").at(1).at("is_io_current"), true);
    EXPECT_EQ(get_json("/v1/top-volumes").at("is_partial"), true);
  }
}

TEST_F(StatusTest, SnapshotsClonesAndRollbacksLeaveHealthOk) {
  std::set<std::string> problems;
  TaskScope sampler(cluster.get_admin());
  sampler.spawn([&]() -> Task<> {
    wire::ApiRequest request;
    request.set_method("GET");
    request.set_path("/v1/status");
    for (;; co_await sleep_for(20ms)) {
      const auto reply = co_await cluster.get_admin_controller().call(kApi, request);
      problems.insert(nlohmann::json::parse(reply.value().json()).at("problems").dump());
    }
  });
  for (size_t count = 0; count < 20; ++count) {
    ASSERT_TRUE(is_success(write_blocks(0, count * 32, 'b', 64)));
    ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "s"}}));
    ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0/s/clones", {{"name", "clone"}}));
    SimulatedProcess& gateway = get_gateway(count % 2);
    std::unique_ptr<Session> session = gateway.run(providers.at(gateway.name)->open_session("clone")).value();
    ASSERT_TRUE(gateway.run(session->write(0, make_block('c', 64))));
    session.reset();
    ASSERT_TRUE(cluster.call_api("DELETE", "/v1/volumes/clone", {{"permanent", true}}));
    ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0/s/rollback"));
    ASSERT_TRUE(cluster.call_api("DELETE", "/v1/snapshots/volume0/s"));
  }
  EXPECT_THAT(problems, testing::ElementsAre("[]"));
}

TEST_F(StatusTest, GracePeriodCountsDown) {
  crash_nodes({0});
  simulator.run_for(45s);
  EXPECT_THAT(get_first_problem(), testing::ContainsRegex("fail in 25[0-9] s"));
}

TEST_F(StatusTest, WritesThatReachTenMachinesLowerTheToleratedFailures) {
  for (const size_t index : {0, 1}) simulator.get_network().partition(get_gateway(0), cluster.get_node(index).process);
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'b')));
  simulator.run_for(1s);
  EXPECT_EQ(get_json("/v1/status").at("tolerated_failure_count"), 2);
}

TEST_F(StatusTest, BatchWithTenSlicesCountsWhileItsRepliesAreLost) {
  const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
  const auto& durable_batches = cluster.get_durability_monitor().get_committed_batches();
  const size_t initial_batch_count = durable_batches.size();
  for (const size_t index : {0, 1}) simulator.get_network().partition(get_gateway(0), cluster.get_node(index).process);
  simulator.get_network().block_link(cluster.get_node(2).process, get_gateway(0));
  bool has_reply = false;
  TaskScope write(get_gateway(0));
  write.spawn([&]() -> Task<> { has_reply = (co_await session->write(0, make_block('b'))).has_value(); });
  simulator.run_for(1500ms);
  ASSERT_EQ(durable_batches.size(), initial_batch_count + 1);
  ASSERT_FALSE(has_reply);
  const nlohmann::json status = get_json("/v1/status");
  ASSERT_THAT(status.at("problems").dump(), HasSubstr("gateway0 cannot write"));
  EXPECT_EQ(status.at("tolerated_failure_count"), 2);
  EXPECT_THAT(status.at("unknown_fields").dump(), HasSubstr("tolerated_failure_count"));
  simulator.get_network().heal();
  ASSERT_TRUE(simulator.run_until([&] { return has_reply; }, 20s));
}

TEST_F(StatusTest, GatewaysThatCannotWriteMakeItReadOnlyAfterThreeSeconds) {
  for (const size_t index : {0, 1, 2}) {
    for (const size_t gateway : {0, 1})
      simulator.get_network().partition(get_gateway(gateway), cluster.get_node(index).process);
  }
  std::vector<std::string> healths;
  for (size_t count = 0; count < 40; ++count) {
    simulator.run_for(250ms);
    const nlohmann::json status = get_json("/v1/status");
    if (status.at("is_writable") == false) healths.push_back(status.at("health"));
  }
  ASSERT_FALSE(healths.empty());
  EXPECT_EQ(healths.front(), "degraded");
  EXPECT_EQ(healths.back(), "read_only");
}

TEST_F(StatusTest, GatewayWithoutAFreshReportPreventsAStop) {
  EXPECT_EQ(get_json("/v1/machines/node5").at("can_stop"), true);
  partition_from_controllers(get_gateway(0));
  EXPECT_THAT(get_json("/v1/machines/node5").at("stop_objections").dump(), HasSubstr("gateway0 has stopped reporting"));
  EXPECT_EQ(get_health(), "degraded");
  EXPECT_THAT(get_first_problem(), HasSubstr("gateway0 last reported"));
}

TEST_F(StatusTest, DeadGatewayIsListedAfterItsTakeoverUntilItIsRemoved) {
  EXPECT_TRUE(has_error(cluster.call_api("DELETE", "/v1/gateways/gateway0"), ErrorCode::kConflict));
  crash_gateway(0);
  simulator.run_for(20s);
  EXPECT_THAT(get_first_problem(), HasSubstr("gateway gateway0 is silent"));
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/gateways/gateway0"));
  EXPECT_EQ(get_problems(), "[]");
  EXPECT_EQ(get_json_after_leader_change("/v1/gateways").size(), 1);
}

TEST_F(StatusTest, LastGatewayCannotBeRemovedWhileItsJournalHasWrites) {
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'b')));
  crash_gateway(0);
  crash_gateway(1);
  simulator.run_for(20s);
  ASSERT_TRUE(cluster.call_api("DELETE", "/v1/gateways/gateway1"));
  EXPECT_TRUE(has_error(cluster.call_api("DELETE", "/v1/gateways/gateway0"), ErrorCode::kConflict));
  EXPECT_EQ(get_health(), "unavailable");
}

TEST_F(StatusTest, LastControllerIsDegraded) {
  const ClusterMember& leader = cluster.find_leader();
  std::vector<std::string> healths;
  for (ClusterMember& controller : cluster.list_members(Role::kController)) {
    if (&controller == &leader) continue;
    cluster.crash(controller, true);
    simulator.run_for(10s);
    EXPECT_THAT(get_problems(), HasSubstr("the controller at " + controller.process.name));
    healths.push_back(get_health());
  }
  EXPECT_THAT(healths, testing::ElementsAre("ok", "degraded"));
  cluster.start_all();
  simulator.run_for(10s);
  EXPECT_EQ(get_problems(), "[]");
}

TEST_F(StatusTest, WaitingAndFailingWritesAreShown) {
  const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
  crash_nodes({0, 1, 2});
  get_gateway(0).spawn(
      [](Session& writer) -> Task<> { EXPECT_FALSE(co_await writer.write(0, make_block('b'))); }(*session));
  simulator.run_for(6s);
  EXPECT_THAT(get_problems(), HasSubstr("writes of volume volume0 on gateway gateway0 wait"));
  EXPECT_GT(get_json("/v1/top-volumes").at("slowest").at(0).at("longest_wait_seconds"), 4);
  simulator.run_for(5s);
  EXPECT_THAT(get_problems(), HasSubstr("writes of volume volume0 on gateway gateway0 are failing"));
  simulator.run_for(6s);
  EXPECT_THAT(get_problems(), testing::Not(HasSubstr("volume0")));
}

TEST_F(StatusTest, LiveBytesCountAnOverwrittenBlockOnceAlsoAfterALeaderChange) {
  ASSERT_TRUE(is_success(write_blocks(0, 60, 'b', 8)));
  simulator.run_for(1s);
  EXPECT_EQ(get_json("/v1/volumes/volume0").at("live_bytes"), 68 * kBlockBytes);
  const nlohmann::json volume = get_json_after_leader_change("/v1/volumes/volume0");
  EXPECT_EQ(volume.at("live_bytes"), 68 * kBlockBytes);
  EXPECT_EQ(volume.at("is_usage_current"), true);
  crash_gateway(0);
  crash_gateway(1);
  simulator.run_for(6s);
  EXPECT_EQ(get_json("/v1/volumes/volume0").at("is_usage_current"), false);
}

}  // namespace
}  // namespace strew
