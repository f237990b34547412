#include "controller/store/leader_store.h"
#include "protocol/api_methods.h"
#include "protocol/view_methods.h"
#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

using testing::HasSubstr;
using ElectionTest = ControllerTest;

TEST_F(ElectionTest, CrashedLeaderIsReplacedWithinThreeSecondsAndKeepsTheState) {
  start_cluster();
  const uint32_t id = create_volume("a");
  wait_for_leader().process->crash();
  const Duration crashed_at = simulator.get_time();
  wait_for_leader();
  EXPECT_LT(simulator.get_time() - crashed_at, 3s);
  EXPECT_EQ(get_json("/v1/volumes/a").at("id"), id);
  simulator.run_for(2s);
  EXPECT_EQ(get_health(), "ok") << get_problems();
  EXPECT_EQ(count_events("disk_suspect"), 0);
}

TEST_F(ElectionTest, PausedLeaderCannotWriteAfterItResumes) {
  start_cluster();
  ScriptedController& former = wait_for_leader();
  former.process->pause();
  simulator.run_for(4s);
  const uint32_t id = create_volume("a");  // The paused leader has received this request too.
  ASSERT_TRUE(call_api("DELETE", "/v1/volumes/a"));
  former.process->resume();
  simulator.run_for(3s);
  EXPECT_FALSE(former.controller->is_leader());
  restart_controllers();
  EXPECT_TRUE(get_json("/v1/volumes").empty());
  EXPECT_GT(create_volume("b"), id);
}

// The revisions of a recovered etcd start again, and pass the one that the paused leader knows.
TEST_F(ElectionTest, PausedLeaderCannotWriteWhenItsRevisionRepeats) {
  start_cluster();
  const std::string key(kLeaderKey);
  ScriptedController& former = wait_for_leader();
  const auto get_entry = [&] { return metadata.take_snapshot().entries.at(key); };
  const int64_t earlier_revision = get_entry().revision;
  while (get_entry().revision == earlier_revision) simulator.run_for(10ms);
  simulator.run_for(50ms);  // The leader has the reply to its renewal.
  former.process->pause();
  const int64_t known_revision = get_entry().revision;
  simulator.run_for(4s);
  create_volume("a");
  for (ScriptedController& other : controllers) {
    if (&other != &former) other.process->pause();
  }
  simulator.run_for(100ms);
  SimulatedMetadataStore::Snapshot snapshot = metadata.take_snapshot();
  snapshot.entries.at(key).revision = known_revision;
  metadata.restore_snapshot(snapshot);
  former.process->resume();
  simulator.run_for(1s);
  EXPECT_EQ(get_entry().value, snapshot.entries.at(key).value);
}

TEST_F(ElectionTest, RequestInFlightAtTheEndOfATermIsNotAcknowledged) {
  start_cluster();
  metadata.set_reachable(*wait_for_leader().process, false);
  wire::ApiRequest request;
  request.set_method("POST");
  request.set_path("/v1/volumes");
  request.set_json(R"({"name": "a", "size_bytes": 512})");
  const std::string address = wait_for_leader().process->name + ":1";
  EXPECT_THAT(client_process.run(client_rpc.call(kApi, address, request, {.timeout = 30s})),
              has_error_code(ErrorCode::kNotLeader));
  EXPECT_TRUE(get_json("/v1/volumes").empty());
}

TEST_F(ElectionTest, LostAndDelayedCommitsLoseNoAcknowledgedWriteAndRepeatNone) {
  start_cluster();
  metadata.set_faults(
      {.lost_request_probability = 0.05, .lost_response_probability = 0.1, .delayed_commit_probability = 0.1});
  constexpr uint64_t kVolumeCount = 60;
  for (uint64_t id = 1; id <= kVolumeCount; ++id) {
    const nlohmann::json body = {{"name", fmt::format("v{}", id)}, {"size_bytes", 512}};
    Result<nlohmann::json> volume;
    while (has_error(volume = call_api("POST", "/v1/volumes", body, id), ErrorCode::kUnavailable)) {
      simulator.run_for(100ms);
    }
    ASSERT_EQ(volume.value().at("id"), id);
  }
  metadata.set_faults({});
  restart_controllers();
  EXPECT_EQ(get_json("/v1/volumes").size(), kVolumeCount);
  EXPECT_GT(count_events("unknown_outcome_resolved"), 0);
  EXPECT_GT(count_events("commit_retried"), 0);
}

TEST_F(ElectionTest, LeaderOfARolledBackMetadataStoreChangesNothingAndNamesTheRemedy) {
  start_cluster();
  const SimulatedMetadataStore::Snapshot snapshot = metadata.take_snapshot();
  create_volume("a");
  simulator.run_for(1s);
  metadata.restore_snapshot(snapshot);
  simulator.run_for(20s);
  EXPECT_EQ(get_health(), "unavailable");
  EXPECT_THAT(get_problems(), testing::AllOf(HasSubstr("etcd has lost committed writes"), HasSubstr("strew recover")));
  EXPECT_THAT(call_api("GET", "/v1/volumes"), has_error_code(ErrorCode::kUnavailable));
  EXPECT_THAT(call_api("POST", "/v1/volumes", {{"name", "b"}, {"size_bytes", kGiB}}),
              has_error_code(ErrorCode::kUnavailable));
  for (const ScriptedNode& node : nodes) EXPECT_THAT(node.reply, has_error_code(ErrorCode::kUnavailable));
  for (const auto& [key, entry] : metadata.take_snapshot().entries) {
    EXPECT_TRUE(key == kLeaderKey || entry.revision <= snapshot.revision) << key;
  }
}

TEST_F(ElectionTest, FailingMetadataStoreIsLoggedAtALimitedRateAndNamedInReplies) {
  metadata.set_faults({.is_unavailable = true});
  start_cluster();
  EXPECT_EQ(count_events("etcd_failure_logged"), controllers.size());
  EXPECT_THAT(call_api("GET", "/v1/status").error().message, HasSubstr("the metadata store is unavailable"));
}

TEST_F(ElectionTest, RolledBackLeaderAttachesNoVolumeAndSendsNoViewBeforeTheNodesHaveReported) {
  start_cluster();
  start_gateway("g0");
  start_gateway("g1");
  const uint32_t id = create_volume("a");
  const SimulatedMetadataStore::Snapshot snapshot = metadata.take_snapshot();
  ASSERT_EQ(move_volume(1, id, 0, 0, 1).value().journal(), 1);
  simulator.run_for(1s);
  for (ScriptedNode& node : nodes) node.process->crash();
  metadata.restore_snapshot(snapshot);
  restart_controllers();
  EXPECT_THAT(move_volume(2, id, 0, 0, 2), has_error_code(ErrorCode::kUnavailable));
  EXPECT_THAT(call(kGetClusterView, wire::GetClusterViewRequest()), has_error_code(ErrorCode::kUnavailable));
}

TEST_F(ElectionTest, NewLeaderGivesNoIdToANewDiskBeforeTheNodesHaveReported) {
  start_cluster();
  for (ScriptedNode& node : nodes) {
    node.process->crash();
    node.get_disk().set_uuid("erased-" + node.process->name);
    node.get_disk().clear_id();
  }
  restart_controllers();
  restart_node(nodes[0]);
  simulator.run_for(5s);
  EXPECT_EQ(nodes[0].get_disk().id(), 0);

  // Machines with a new disk still count as witnesses.
  for (size_t index = 1; index < nodes.size(); ++index) restart_node(nodes[index]);
  simulator.run_for(5s);
  for (ScriptedNode& node : nodes) EXPECT_GT(node.get_disk().id(), 28);
}

TEST_F(ElectionTest, NewLeaderRegistersNoRestartedNodeBeforeTheNodesHaveReported) {
  start_cluster();
  for (ScriptedNode& node : nodes) node.process->crash();
  restart_controllers();
  restart_node(nodes[0]);
  simulator.run_for(5s);
  EXPECT_THAT(nodes[0].reply, has_error_code(ErrorCode::kUnavailable));

  for (size_t index = 1; index < nodes.size(); ++index) restart_node(nodes[index]);
  simulator.run_for(5s);
  for (const ScriptedNode& node : nodes) EXPECT_TRUE(node.reply);
}

TEST_F(ElectionTest, NewLeaderRegistersAClusterWhoseMachinesWereAllRenamed) {
  start_cluster();
  for (ScriptedNode& node : nodes) {
    node.process->crash();
    node.heartbeat.set_machine_name("renamed-" + node.process->name);
  }
  restart_controllers();
  for (ScriptedNode& node : nodes) restart_node(node);
  simulator.run_for(10s);
  EXPECT_EQ(get_disk(nodes[0].get_disk().id()).at("machine"), "renamed-n0");
  EXPECT_EQ(get_health(), "ok") << get_problems();
}

TEST_F(ElectionTest, UnknownFormatVersionStopsTheControllerAndNamesTheKey) {
  start_cluster();
  ASSERT_TRUE(client_process.run(metadata.commit({.changes = {{"strew/state/cluster", "\x7f"}}})));
  wait_for_leader().process->crash();
  ScriptedController& follower = controllers[controllers[0].controller == nullptr ? 1 : 0];
  simulator.run_for(20s);
  ASSERT_TRUE(follower.fatal_error);
  EXPECT_THAT(follower.fatal_error->message, HasSubstr("strew/state/cluster has format version 127"));
}

TEST_F(ElectionTest, LeaderCutOffFromAllNodesResigns) {
  start_cluster();
  ScriptedController& isolated = wait_for_leader();
  for (ScriptedNode& node : nodes) simulator.get_network().partition(*node.process, *isolated.process);
  simulator.run_for(30s);
  EXPECT_NE(&wait_for_leader(), &isolated);
  EXPECT_EQ(get_health(), "ok") << get_problems();
  EXPECT_EQ(count_events("disk_failed"), 0);
}

// Releases up to 0.2.0 stop if the first byte of the leader key is above 2, and each of their transactions compares it.
TEST(LeaderStoreTest, FirstWriteOfAControllerExcludesEarlierReleases) {
  Simulator simulator(1);
  SimulatedMetadataStore metadata(simulator);
  SimulatedProcess& process = simulator.add_process("c0");
  ASSERT_TRUE(process.run(metadata.commit({.changes = {{std::string(kLeaderKey), "\x02"}}})));
  const Leadership earlier = process.run(read_leadership(metadata)).value();
  ASSERT_TRUE(process.run(Election(process, metadata, "c0").campaign()));
  const auto entries = metadata.take_snapshot().entries;
  ASSERT_EQ(entries.size(), 1);
  EXPECT_GT(entries.at(std::string(kLeaderKey)).value.front(), 2);
  EXPECT_FALSE(process.run(metadata.commit(make_leader_transaction(earlier, "\x02"))));
}

TEST(LeaderStoreTest, GroupsCommitInOrderInFewTransactions) {
  Simulator simulator(1);
  SimulatedMetadataStore metadata(simulator);
  SimulatedProcess& process = simulator.add_process("c0");
  LeaderStore store(process, metadata, process.run(Election(process, metadata, "c0").campaign()).value());
  process.spawn(store.run());
  ASSERT_TRUE(process.run(store.open()));
  store.start_commits();
  stored::VolumeCounter value;
  for (uint32_t index = 0; index < 1000; ++index) {
    value.set_last_volume(index);
    store.stage(std::move(ChangeGroup().put(make_numbered_key("key/", index), value).put("last", value)));
  }
  EXPECT_TRUE(process.run(store.sync()));
  EXPECT_EQ(store.get_control_version(), 9);
  EXPECT_EQ(process.run(store.load<stored::VolumeCounter>("key/")).value().size(), 1000);
  EXPECT_EQ(process.run(store.load<stored::VolumeCounter>("last")).value().at(0).last_volume(), 999);
  simulator.run_for(5s);
  EXPECT_EQ(store.get_control_version(), 9) << "renewals must not hide a rollback";
  process.crash();
}

}  // namespace
}  // namespace strew
