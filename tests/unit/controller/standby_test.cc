#include "chunk/cluster_view.h"
#include "protocol/volume_constants.h"
#include "protocol/volume_methods.h"
#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

using testing::HasSubstr;

class StandbyTest : public ControllerTest {
 protected:
  StandbyTest() { start_cluster(); }

  void replace_leader() {
    ScriptedController& leader = wait_for_leader();
    leader.process->crash();
    wait_for_leader();
    start_controller(leader);
    simulator.run_for(1500ms);
  }

  void store_large_state() {
    start_gateway("g0");
    const std::string root(kMaxCatalogRootBytes, 'r');
    for (size_t index = 0; index < 66 * kMiB / root.size(); ++index) {
      const uint32_t volume = create_volume(fmt::format("v{}", index));
      ASSERT_TRUE(move_volume(1, volume, 0, 0, 1));
      ASSERT_TRUE(move_volume(1, volume, 1, 1, 0, root));
    }
  }

  std::vector<Range> fetch_ranges() {
    ClusterView view(client_process, client_rpc, leader_client);
    EXPECT_TRUE(client_process.run(view.refresh()));
    return view.get_map().list_ranges(0, SIZE_MAX);
  }

  wire::VolumeRecord locate_volume(uint32_t id) {
    wire::LocateVolumeRequest request;
    request.set_volume(id);
    return call(kLocateVolume, request).value().volume();
  }

  std::vector<MetadataEntry> list_keys(const std::string& prefix) {
    return client_process.run(metadata.list("strew/state/" + prefix)).value();
  }
};

TEST_F(StandbyTest, NewLeaderHasTheLastChangesWithoutLoadingTheState) {
  create_volume("deleted");
  const std::vector<Range> first_ranges = fetch_ranges();
  nodes[0].get_disk().set_failure("broken");
  simulator.run_for(3s);
  const std::vector<Range> ranges = fetch_ranges();
  EXPECT_NE(ranges, first_ranges);
  ASSERT_TRUE(call_api("DELETE", "/v1/volumes/deleted", {{"permanent", true}}));
  create_volume("last");
  replace_leader();
  EXPECT_EQ(count_events("standby_state_used"), 1);
  EXPECT_EQ(fetch_ranges(), ranges);
  EXPECT_TRUE(call_api("GET", "/v1/volumes/last"));
  EXPECT_THAT(call_api("GET", "/v1/volumes/deleted"), has_error_code(ErrorCode::kNotFound));
}

TEST_F(StandbyTest, RequestThatArrivesWhileTheStateIsLoadingIsServed) {
  const uint32_t id = create_volume("volume");
  for (ScriptedController& controller : controllers) controller.process->crash();
  metadata.set_faults({.extra_latency = 50ms});
  const uint64_t term_count = count_events("term_started");
  start_controller(controllers[0]);
  while (count_events("term_started") == term_count) simulator.run_for(1ms);
  ASSERT_FALSE(controllers[0].controller->is_leader());
  EXPECT_EQ(locate_volume(id).name(), "volume");
}

TEST_F(StandbyTest, RecoveryIsNotCompleteByACopyThatHidesACorruptionOfEtcd) {
  create_volume("a");
  simulator.run_for(1s);
  SimulatedMetadataStore::Snapshot corrupt_state = metadata.take_snapshot();
  corrupt_state.entries.erase(list_keys("volume/").at(0).key);
  metadata.restore_snapshot(std::move(corrupt_state));
  replace_leader();
  ASSERT_EQ(count_events("standby_state_used"), 1);
  EXPECT_EQ(call_api("POST", "/v1/recovery", nlohmann::json::object()).value().at("is_complete"), false);
  EXPECT_TRUE(simulator.run_until([this] { return count_events("metadata_rolled_back") > 0; }, 10s));
}

// The load of this state is estimated at 2 s, so a controller that has a copy wins each election.
TEST_F(StandbyTest, RecoveryCompletesAlthoughStandbysHaveCopiesOfALargeState) {
  ASSERT_NO_FATAL_FAILURE(store_large_state());
  const uint64_t first_term_count = count_events("term_started");
  ASSERT_EQ(call_api("POST", "/v1/recovery", {{"reload", true}}).value().at("is_complete"), false);
  // The interval lets the controller whose term has just ended load a new copy.
  bool is_complete = false;
  for (int request_count = 0; request_count < 10 && !is_complete; ++request_count) {
    simulator.run_for(8s);
    is_complete = call_api("POST", "/v1/recovery", nlohmann::json::object()).value().at("is_complete");
  }
  EXPECT_TRUE(is_complete);
  EXPECT_GE(count_events("standby_state_used"), 2);
  EXPECT_LE(count_events("term_started") - first_term_count, controllers.size() + 1);
}

TEST_F(StandbyTest, RestartedLeaderLoadsALargeStateBeforeTheElectionEnds) {
  ASSERT_NO_FATAL_FAILURE(store_large_state());
  const ScriptedController& former_leader = wait_for_leader();
  restart_controllers();
  EXPECT_EQ(&wait_for_leader(), &former_leader);
  EXPECT_EQ(count_events("standby_state_used"), 1);
  EXPECT_TRUE(call_api("GET", "/v1/volumes/v0"));
}

TEST_F(StandbyTest, StandbysLoadALargeStateOnlyAfterTheGatewaysHadTimeToReturn) {
  ASSERT_NO_FATAL_FAILURE(store_large_state());
  const uint64_t start_count = count_events("standby_state_loaded");
  restart_controllers();
  wait_for_leader();
  simulator.run_for(8s);
  EXPECT_EQ(count_events("standby_state_loaded") - start_count, 1) << "only the former leader has loaded it";
  simulator.run_for(8s);
  EXPECT_EQ(count_events("standby_state_loaded") - start_count, controllers.size());
}

TEST_F(StandbyTest, CopyDoesNotHideAKeyThatWasDeletedFromEtcd) {
  create_volume("a");
  simulator.run_for(1s);
  ASSERT_TRUE(client_process.run(metadata.commit({.changes = {{.key = list_keys("volume/").at(0).key}}})));
  replace_leader();
  EXPECT_EQ(count_events("standby_state_used"), 0);
  EXPECT_THAT(get_problems(), HasSubstr("a key is missing or altered"));
}

TEST_F(StandbyTest, OnlyTheOwnerOfAChangedVolumeListsItsVolumesAfterALeaderChange) {
  const ScriptedGateway& owner = start_gateway("g0");
  const ScriptedGateway& other = start_gateway("g1");
  ASSERT_TRUE(move_volume(1, create_volume("a"), 0, 0, 1));
  const auto change_unnoticed = [&](const std::string& method, const nlohmann::json& body) {
    owner.process->pause();
    const auto reply = call_api(method, "/v1/volumes/a", body);
    // The change commits, and then waits for the owner.
    ASSERT_TRUE(has_error(reply, ErrorCode::kBusy));
    replace_leader();
    owner.process->resume();
    simulator.run_for(2s);
  };
  replace_leader();
  EXPECT_EQ(owner.catalog_change_count, 1);
  change_unnoticed("PATCH", {{"size_bytes", 2 * kGiB}});
  EXPECT_EQ(owner.catalog_change_count, 2);
  EXPECT_EQ(other.catalog_change_count, 1);
  change_unnoticed("DELETE", {{"force", true}});
  EXPECT_EQ(owner.catalog_change_count, 3);
}

TEST_F(StandbyTest, AttachmentsSurviveTheCleaningOfTheirLogWithoutRewritingRecords) {
  start_gateway("g0");
  const uint32_t idle = create_volume("idle");
  const int64_t record_revision = list_keys("volume/").at(0).revision;
  ASSERT_TRUE(move_volume(1, idle, 0, 0, 1));
  const uint32_t released = create_volume("released");
  ASSERT_TRUE(move_volume(1, released, 0, 0, 1));
  wire::ReportClientsRequest report;
  report.set_gateway_name(std::string(60, 'g'));
  report.add_clients()->set_volume(released);
  for (uint64_t sequence = 1; sequence <= 100; ++sequence) {
    report.set_sequence(sequence);
    report.mutable_clients(0)->set_identity(fmt::format("{:060}", sequence % 10));
    ASSERT_TRUE(call(kReportClients, report));
    if (sequence == 50) replace_leader();
  }
  ASSERT_TRUE(move_volume(1, released, 1, 1, 0, "root"));
  const std::vector<MetadataEntry> pages = list_keys("attachment/");
  EXPECT_LE(pages.size(), 5);
  EXPECT_GT(pages.at(0).key, "strew/state/attachment/0000000000000008");
  EXPECT_EQ(list_keys("volume/").at(0).revision, record_revision);

  restart_controllers();
  EXPECT_EQ(locate_volume(idle).journal(), 1);
  EXPECT_EQ(locate_volume(idle).epoch(), 1);
  EXPECT_EQ(locate_volume(released).journal(), 0);
  EXPECT_EQ(locate_volume(released).epoch(), 2);
  EXPECT_THAT(call_api("DELETE", "/v1/volumes/released").error().message, HasSubstr(report.gateway_name()));
}

TEST_F(StandbyTest, GatewaysThatReturnOneByOneAfterAPowerLossRecoverTheirOwnJournals) {
  constexpr int kGatewayCount = 40;
  for (int index = 0; index < kGatewayCount; ++index) start_gateway(fmt::format("g{}", index));
  for (const ScriptedGateway& gateway : gateways) gateway.process->crash();
  restart_controllers();
  for (int index = 0; index < kGatewayCount - 10; ++index) {
    start_gateway(fmt::format("g{}", index));
    simulator.run_for(1s);
    ASSERT_EQ(count_events("takeover_started"), index + 1);
  }
  simulator.run_for(3s);
  EXPECT_EQ(count_events("takeover_started"), kGatewayCount);
}

TEST_F(StandbyTest, LastGatewayOfALargeRestartMayBackOffBeforeItOpensItsJournal) {
  constexpr int kGatewayCount = 150;
  for (int index = 0; index < kGatewayCount; ++index) start_gateway(fmt::format("g{}", index));
  for (const ScriptedGateway& gateway : gateways) gateway.process->crash();
  restart_controllers();
  for (int index = 1; index < kGatewayCount; ++index) start_gateway(fmt::format("g{}", index));
  simulator.run_for(550ms);
  EXPECT_EQ(count_events("takeover_started"), kGatewayCount - 1);
  simulator.run_for(1s);
  EXPECT_EQ(count_events("takeover_started"), kGatewayCount);
}

}  // namespace
}  // namespace strew
