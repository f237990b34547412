// The control state survives on the disks, and a leader whose etcd lacks some of it changes nothing.
#include <gmock/gmock.h>

#include "controller/store/stored_state.h"
#include "protocol/control_epoch.h"
#include "tests/simulation/harness/metadata_loss.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

using testing::HasSubstr;
using MetadataSnapshot = SimulatedMetadataStore::Snapshot;

constexpr uint64_t kJournaledBlock = 512;

class ControlRecoveryTest : public SessionFixture {
 protected:
  explicit ControlRecoveryTest(ClusterSettings settings = {.machine_count = 16})
      : SessionFixture(std::move(settings)) {}

  void SetUp() override {
    SessionFixture::SetUp();
    ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
    backup = cluster.get_metadata().take_snapshot();
    ASSERT_TRUE(is_success(write_blocks(0, 0, 'a', 256)));
    ASSERT_TRUE(is_success(write_blocks(0, kJournaledBlock, 'b')));
    ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
  }

  void restart_controllers(MetadataSnapshot state) {
    for (ClusterMember& member : cluster.list_members(ClusterMember::Role::kController)) cluster.crash(member);
    simulator.run_for(10ms);  // A commit in flight belongs to the replaced state.
    cluster.get_metadata().restore_snapshot(std::move(state));
    for (ClusterMember& member : cluster.list_members(ClusterMember::Role::kController)) cluster.start(member);
  }
  void cut_all_power() {
    for (ClusterMember& member : cluster.get_members()) cluster.crash(member, true);
    simulator.get_network().reset_connections(cluster.get_admin());  // Its requests are not retried.
  }
  Result<> run_recovery(bool force = false) {
    return cluster.get_admin().run(run_recover_command(cluster, 30s, force));
  }
  // Returns false if the recovery has fewer transactions.
  bool crash_after_recovery_transactions(uint64_t transaction_count, bool force) {
    const auto count_batches = [&] { return simulator.get_event_count("control_recovery.batch_written"); };
    const uint64_t end_count = count_batches() + transaction_count;
    TaskScope command(cluster.get_admin());
    command.spawn(run_recover_command(cluster, 30s, force));
    if (!simulator.run_until([&] { return count_batches() == end_count; }, 30s)) return false;
    restart_controllers(cluster.get_metadata().take_snapshot());
    return true;
  }
  void replace_recovery_after_its_election_check(const ClusterMember* unreached_holder = nullptr) {
    for (ClusterMember& member : cluster.list_members(ClusterMember::Role::kController)) cluster.crash(member);
    simulator.run_for(10ms);
    const MetadataSnapshot current_state = cluster.get_metadata().take_snapshot();
    restart_controllers({});
    ClusterMember& paused = cluster.find_member("controller0");
    for (const char* name : {"controller1", "controller2"}) cluster.crash(cluster.find_member(name));
    {
      TaskScope command(cluster.get_admin());
      command.spawn(run_recover_command(cluster, 30s));
      ASSERT_TRUE(wait_for_event("control_recovery.holders_checked"));
    }
    // The check commits, and its reply arrives after the pause.
    const auto revision = cluster.get_metadata().take_snapshot().revision;
    ASSERT_TRUE(simulator.run_until([&] { return cluster.get_metadata().take_snapshot().revision > revision; }, 1s));
    paused.process.pause();
    cluster.get_metadata().restore_snapshot(current_state);
    for (const char* name : {"controller1", "controller2"}) {
      ClusterMember& controller = cluster.find_member(name);
      if (unreached_holder != nullptr) simulator.get_network().partition(controller.process, unreached_holder->process);
      cluster.start(controller);
    }
    simulator.run_for(4s);
    paused.process.resume();
  }
  nlohmann::json get_status() { return cluster.call_api("GET", "/v1/status").value(); }
  std::vector<nlohmann::json> list_holder_disks() {
    std::vector<nlohmann::json> disks = cluster.call_api("GET", "/v1/disks").value();
    std::erase_if(disks, [](const nlohmann::json& disk) { return disk.at("control_log_bytes") == 0; });
    return disks;
  }
  std::vector<ClusterMember*> list_holder_nodes() {
    simulator.run_for(1s);
    std::vector<ClusterMember*> nodes;
    for (const nlohmann::json& disk : list_holder_disks()) {
      nodes.push_back(&cluster.find_member(disk.at("machine").get<std::string>()));
    }
    return nodes;
  }
  void expect_unchanged_state(const MetadataSnapshot& expected) {
    for (const auto& [key, entry] : cluster.get_metadata().take_snapshot().entries) {
      EXPECT_TRUE(!key.starts_with(kStateKeyPrefix) || entry.revision <= expected.revision) << key;
    }
  }
  void expect_whole_cluster() {
    EXPECT_TRUE(is_success(wait_for_health(cluster, "ok")));
    EXPECT_EQ(read_block(0, 0), 'a');
    EXPECT_EQ(read_block(1, kJournaledBlock), 'b');
    EXPECT_TRUE(is_success(write_blocks(1, 1, 'c')));
    EXPECT_TRUE(is_success(verify_chunks(cluster)));
  }

  MetadataSnapshot backup;  // From before the first volume was attached.
};

TEST_F(ControlRecoveryTest, SnapshotWaitsForAnOwnerThatHasNotReportedSinceTheRecovery) {
  cut_all_power();
  restart_controllers({});
  for (ClusterMember& member : cluster.list_members(ClusterMember::Role::kNode)) cluster.start(member);
  ASSERT_TRUE(is_success(run_recovery()));
  const auto resized = cluster.call_api("PATCH", "/v1/volumes/volume0", {{"size_bytes", 8 * kMiB}});
  ASSERT_FALSE(resized);
  EXPECT_THAT(resized.error().message, testing::HasSubstr("its gateway has not reported since the recovery"));
  EXPECT_FALSE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "early"}}));
  EXPECT_EQ(simulator.get_event_count("snapshot.taken_while_detached"), 0);
  cluster.start_all();
  ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
  EXPECT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "late"}}));
}

TEST_F(ControlRecoveryTest, SnapshotWaitsForADeadOwnerAfterARecoveryWithRunningNodes) {
  for (ClusterMember& member : cluster.list_members(ClusterMember::Role::kGateway)) cluster.crash(member);
  restart_controllers({});
  ASSERT_TRUE(is_success(run_recovery()));
  EXPECT_FALSE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "early"}}));
  EXPECT_EQ(simulator.get_event_count("snapshot.taken_while_detached"), 0);
  cluster.start_all();
  ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
  EXPECT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "late"}}));
}

TEST_F(ControlRecoveryTest, ErasedEtcdAndFourErasedHoldersLoseNothingThatWasAcknowledged) {
  const std::vector<ClusterMember*> holders = list_holder_nodes();
  ASSERT_EQ(holders.size(), 12);
  // The last change reaches exactly 5 holders, and 4 of those are erased.
  for (ClusterMember* holder : holders | std::views::drop(5)) holder->process.pause();
  ASSERT_TRUE(cluster.call_api("POST", "/v1/volumes", {{"name", "last"}, {"size_bytes", kMiB}}));
  cut_all_power();
  for (ClusterMember* holder : holders | std::views::take(4)) cluster.replace_disk(*holder, 0);
  restart_controllers({});
  // The erased machines start first, and must not join the cluster that the empty etcd would create.
  for (ClusterMember* holder : holders | std::views::take(4)) cluster.start(*holder);
  simulator.run_for(10s);
  EXPECT_FALSE(cluster.call_api("POST", "/v1/volumes", {{"name", "lost"}, {"size_bytes", kMiB}}));
  cluster.start_all();
  ASSERT_TRUE(is_success(run_recovery()));
  EXPECT_TRUE(cluster.call_api("GET", "/v1/volumes/last"));
  expect_whole_cluster();
  EXPECT_EQ(get_status().at("disk_counts").at("up"), 16);
}

TEST_F(ControlRecoveryTest, ChangeIsNotAcknowledgedWithFourHolders) {
  for (ClusterMember* holder : list_holder_nodes() | std::views::drop(4)) holder->process.pause();
  EXPECT_FALSE(cluster.call_api("POST", "/v1/volumes", {{"name", "last"}, {"size_bytes", kMiB}}));
  simulator.run_for(5s);
  EXPECT_THAT(get_status().at("problems").dump(), HasSubstr("4 of 12 machines have a copy of the control state"));
}

TEST_F(ControlRecoveryTest, EmptyAndOldEtcdAndTheirRecoveryFenceNoJournal) {
  const auto session = open_session(get_gateway(0), 0).value();
  const auto write_for = [&](Duration duration) {
    for (const Duration end = simulator.get_time() + duration; simulator.get_time() < end; simulator.run_for(500ms)) {
      ASSERT_TRUE(is_success(get_gateway(0).run(session->write(kBlockBytes, make_block('x')))));
    }
  };
  for (const MetadataSnapshot& state : {MetadataSnapshot(), backup}) {
    restart_controllers(state);
    write_for(25s);
    EXPECT_THAT(get_status().at("problems").dump(), HasSubstr("strew recover"));
    if (!state.entries.empty()) expect_unchanged_state(state);
    ASSERT_TRUE(is_success(run_recovery()));
    write_for(10s);
  }
  EXPECT_EQ(get_control_epoch(get_status().at("term")), 2);
  EXPECT_EQ(simulator.get_event_count("gateway.journal_fenced"), 0);
  EXPECT_EQ(simulator.get_event_count("controller.takeover_started"), 0);
}

TEST_F(ControlRecoveryTest, MissingVolumeKeyDeletesNoData) {
  MetadataSnapshot state = cluster.get_metadata().take_snapshot();
  ASSERT_EQ(state.entries.erase("strew/state/volume/0000000000000001"), 1);
  restart_controllers(state);
  simulator.run_for(60s);
  EXPECT_EQ(simulator.get_event_count("fragments.swept"), 0);
  expect_unchanged_state(state);
  ASSERT_TRUE(is_success(run_recovery()));
  expect_whole_cluster();
}

TEST_F(ControlRecoveryTest, KeyThatIsDeletedUnderARunningLeaderIsRecovered) {
  const std::string key = "strew/state/journal/0000000000000001";
  ASSERT_TRUE(cluster.get_admin().run(cluster.get_metadata().commit({.changes = {{.key = key}}})));
  ASSERT_TRUE(is_success(run_recovery()));
  EXPECT_TRUE(cluster.get_metadata().take_snapshot().entries.contains(key));
  expect_whole_cluster();
}

TEST_F(ControlRecoveryTest, RecoveryOfACurrentEtcdStartsNoEpoch) {
  ASSERT_TRUE(is_success(run_recovery()));
  EXPECT_EQ(simulator.get_event_count("control_recovery.holders_fenced"), 0);
}

TEST_F(ControlRecoveryTest, SevenHoldersThatAreAsOldAsEtcdProveNothing) {
  const std::vector<ClusterMember*> holders = list_holder_nodes();
  for (ClusterMember* holder : holders | std::views::take(7)) cluster.crash(*holder);
  const MetadataSnapshot state = cluster.get_metadata().take_snapshot();
  ASSERT_TRUE(cluster.call_api("POST", "/v1/volumes", {{"name", "last"}, {"size_bytes", kMiB}}));
  cut_all_power();
  restart_controllers(state);
  for (ClusterMember* holder : holders | std::views::take(7)) cluster.start(*holder);
  simulator.run_for(5s);
  EXPECT_THAT(get_status().at("problems").dump(), HasSubstr("only 7 of the 12 holders"));
  EXPECT_THAT(is_success(run_recovery()).message(), HasSubstr("only 7 of the 12 holders"));
  expect_unchanged_state(state);
  cluster.start_all();
  ASSERT_TRUE(is_success(run_recovery()));
  EXPECT_TRUE(cluster.call_api("GET", "/v1/volumes/last"));
}

TEST_F(ControlRecoveryTest, EtcdThatHasLostOnlyElectionsNeedsNoRecovery) {
  const std::vector<ClusterMember*> holders = list_holder_nodes();
  cut_all_power();
  simulator.run_for(10ms);
  const MetadataSnapshot state = cluster.get_metadata().take_snapshot();
  for (ClusterMember* holder : holders | std::views::take(7)) cluster.start(*holder);
  for (int term = 0; term < 4; ++term, simulator.run_for(4s))
    restart_controllers(cluster.get_metadata().take_snapshot());
  restart_controllers(state);
  cluster.start_all();
  expect_whole_cluster();
  EXPECT_EQ(simulator.get_event_count("controller.metadata_rolled_back"), 0);
}

TEST_F(ControlRecoveryTest, HoldersAreFoundAfterEveryDiskHasMoved) {
  cut_all_power();
  for (size_t index = 0; index < cluster.get_settings().machine_count; index += 2) {
    cluster.swap_disks(cluster.get_node(index), cluster.get_node(index + 1));
  }
  cluster.start_all();
  expect_whole_cluster();
}

TEST_F(ControlRecoveryTest, SevenHungHoldersDoNotDelayAChange) {
  for (const ClusterMember* holder : list_holder_nodes() | std::views::take(7)) {
    SimulatedCluster::get_disk(*holder, 0).set_faults({.is_hung = true});
  }
  const Duration start_time = simulator.get_time();
  ASSERT_TRUE(cluster.call_api("POST", "/v1/volumes", {{"name", "last"}, {"size_bytes", kMiB}}));
  EXPECT_LT(simulator.get_time() - start_time, 20ms);
}

TEST_F(ControlRecoveryTest, ForcedRecoveryIsRefusedIfANodeKnowsALaterVersion) {
  const std::vector<ClusterMember*> holders = list_holder_nodes();
  for (ClusterMember* holder : holders | std::views::take(7)) cluster.crash(*holder);
  ASSERT_TRUE(cluster.call_api("POST", "/v1/volumes", {{"name", "last"}, {"size_bytes", kMiB}}));
  simulator.run_for(1s);
  for (ClusterMember* holder : holders | std::views::drop(7)) cluster.crash(*holder);
  restart_controllers({});
  for (ClusterMember* holder : holders | std::views::take(7)) cluster.start(*holder);
  EXPECT_THAT(is_success(run_recovery(true)).message(), HasSubstr("but the newest copy has"));
}

TEST_F(ControlRecoveryTest, ForcedRecoveryReplacesHoldersThatWillNotReturn) {
  for (ClusterMember* holder : list_holder_nodes() | std::views::take(5)) cluster.crash(*holder);
  restart_controllers(cluster.get_metadata().take_snapshot());
  ASSERT_TRUE(is_success(run_recovery(true)));
  EXPECT_TRUE(cluster.call_api("POST", "/v1/volumes", {{"name", "last"}, {"size_bytes", kMiB}}));
  simulator.run_for(10s);
  EXPECT_EQ(get_status().at("control_copy_count"), 11);
  cluster.start_all();
  expect_whole_cluster();
}

TEST_F(ControlRecoveryTest, ForcedRecoveryWithTooFewNodesStartsOneEpoch) {
  for (size_t index = 4; index < cluster.get_settings().machine_count; ++index) cluster.crash(cluster.get_node(index));
  restart_controllers(cluster.get_metadata().take_snapshot());
  EXPECT_THAT(is_success(run_recovery(true)).message(), HasSubstr("until 5 machines have reported; 4 have"));
  EXPECT_EQ(simulator.get_event_count("control_recovery.completed"), 1);
  cluster.start_all();
  expect_whole_cluster();
}

// The registrations of the restarted nodes reach etcd, and get no reply.
TEST_F(ControlRecoveryTest, ForcedRecoveryCountsNodesThatAwaitTheirFirstReply) {
  const std::vector<ClusterMember*> holders = list_holder_nodes();
  for (ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) cluster.crash(node);
  for (ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
    if (std::ranges::find(holders, &node) - holders.begin() >= 8) cluster.start(node);
  }
  simulator.run_for(3s);
  ASSERT_TRUE(is_success(run_recovery(true)));
  EXPECT_EQ(simulator.get_event_count("control_recovery.completed"), 1);
  cluster.start_all();
  expect_whole_cluster();
}

TEST_F(ControlRecoveryTest, StartWithBlankDisksNeedsNoRecoveryOnceTheOriginalsAreBack) {
  std::vector<SimulatedDisk*> original_disks;
  for (ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
    original_disks.push_back(&SimulatedCluster::get_disk(node, 0));
    cluster.replace_disk(node, 0);
  }
  cluster.start_all();
  simulator.run_for(8s);
  for (size_t index = 0; index < original_disks.size(); ++index) {
    cluster.crash(cluster.get_node(index));
    cluster.get_node(index).process.attach_disk(SimulatedCluster::get_disk_path(0), *original_disks[index]);
  }
  cluster.start_all();
  expect_whole_cluster();
}

TEST_F(ControlRecoveryTest, RecoveryThatIsInterruptedAtEachStepIsRepeated) {
  for (const char* step : {"control_recovery.holders_fenced", "control_recovery.state_read",
                           "control_recovery.batch_written", "control_recovery.completed"}) {
    restart_controllers({});
    const uint64_t previous_count = simulator.get_event_count(step);
    {
      TaskScope command(cluster.get_admin());
      command.spawn(run_recover_command(cluster, 30s));
      ASSERT_TRUE(simulator.run_until([&] { return simulator.get_event_count(step) > previous_count; }, 30s)) << step;
    }
    cut_all_power();
    restart_controllers(cluster.get_metadata().take_snapshot());
    cluster.start_all();
    simulator.run_for(8s);
    ASSERT_TRUE(is_success(run_recovery())) << step;
    expect_whole_cluster();
  }
}

TEST_F(ControlRecoveryTest, RecoveryIsRepeatedAfterACrashAtEachTransaction) {
  for (int index = 0; index < 300; ++index) {
    ASSERT_TRUE(cluster.call_api("POST", "/v1/volumes", {{"name", fmt::format("new{}", index)}, {"size_bytes", kMiB}}));
  }
  const nlohmann::json volume_count = get_status().at("volume_count");
  uint64_t transaction_count = 1;
  for (restart_controllers({}); crash_after_recovery_transactions(transaction_count, false); restart_controllers({})) {
    ASSERT_TRUE(is_success(run_recovery())) << transaction_count;
    EXPECT_EQ(get_status().at("volume_count"), volume_count);
    ++transaction_count;
  }
  EXPECT_GT(transaction_count, 3);
  expect_whole_cluster();
}

TEST_F(ControlRecoveryTest, ForcedRecoveryOfAStateThatOnlyEtcdHasIsRepeatedAfterACrash) {
  const std::vector<ClusterMember*> holders = list_holder_nodes();
  for (ClusterMember* holder : holders | std::views::take(7)) cluster.crash(*holder);
  ASSERT_TRUE(cluster.call_api("POST", "/v1/volumes", {{"name", "last"}, {"size_bytes", kMiB}}));
  simulator.run_for(1s);
  for (ClusterMember* holder : holders | std::views::drop(7)) cluster.crash(*holder);
  restart_controllers(cluster.get_metadata().take_snapshot());
  for (ClusterMember* holder : holders | std::views::take(7)) cluster.start(*holder);
  ASSERT_TRUE(crash_after_recovery_transactions(1, true));
  ASSERT_TRUE(is_success(run_recovery(true)));
  EXPECT_TRUE(cluster.call_api("GET", "/v1/volumes/last"));
}

TEST_F(ControlRecoveryTest, RecoveryThatWasPausedAndReplacedDoesNotFenceTheNextLeader) {
  restart_controllers({});
  ClusterMember& paused = cluster.find_member("controller0");
  for (const char* name : {"controller1", "controller2"}) cluster.crash(cluster.find_member(name));
  {
    TaskScope command(cluster.get_admin());
    command.spawn(run_recover_command(cluster, 30s));
    ASSERT_TRUE(
        simulator.run_until([&] { return simulator.get_event_count("control_recovery.discovery_started") > 0; }, 30s));
  }
  simulator.run_for(1s);
  paused.process.pause();
  for (const char* name : {"controller1", "controller2"}) cluster.start(cluster.find_member(name));
  ASSERT_TRUE(is_success(run_recovery()));
  paused.process.resume();
  simulator.run_for(10s);
  EXPECT_EQ(simulator.get_event_count("control_recovery.holders_fenced"), 1);
  expect_whole_cluster();
}

TEST_F(ControlRecoveryTest, RecoveryThatIsPausedAfterItsElectionCheckDoesNotFenceTheNextLeader) {
  replace_recovery_after_its_election_check();
  simulator.run_for(10s);
  EXPECT_EQ(simulator.get_event_count("control_recovery.holders_fenced"), 0);
  expect_whole_cluster();
}

// The fence is conditional on each holder's writer, which is unchanged on one that the leader has missed.
TEST_F(ControlRecoveryTest, NextLeaderRemovesTheFenceOfAPausedRecoveryFromAHolderThatItHadNotReached) {
  replace_recovery_after_its_election_check(list_holder_nodes().front());
  simulator.run_for(100ms);
  simulator.get_network().heal();
  simulator.run_for(10s);
  EXPECT_TRUE(cluster.call_api("POST", "/v1/volumes", {{"name", "last"}, {"size_bytes", kMiB}}));
  EXPECT_EQ(simulator.get_event_count("control_log.recovery_fence_removed"), 1);
  EXPECT_EQ(get_control_epoch(get_status().at("term")), 0);
  expect_whole_cluster();
}

TEST_F(ControlRecoveryTest, LeaderOfAnEarlierEpochWithItsOwnEtcdChangesNothing) {
  SimulatedMetadataStore other_metadata(simulator);
  for (ClusterMember& member : cluster.list_members(ClusterMember::Role::kController)) cluster.crash(member);
  simulator.run_for(10ms);
  other_metadata.restore_snapshot(cluster.get_metadata().take_snapshot());
  SimulatedProcess& process = simulator.add_process("former");
  process.spawn([&]() -> Task<> {
    Controller controller(process, other_metadata,
                          {.name = "former", .listen_address = "former:1", .cluster_key = kSimulatedClusterKey});
    (void)co_await controller.run();
  });
  const auto locate_missing_volume = [&] {
    wire::LocateVolumeRequest request;
    request.set_name("last");
    return cluster.get_admin().run(cluster.get_admin_rpc().call(kLocateVolume, "former:1", request)).error().code;
  };
  restart_controllers({});
  simulator.run_for(4s);
  EXPECT_EQ(locate_missing_volume(), ErrorCode::kNotFound);
  process.pause();
  EXPECT_TRUE(is_success(run_recovery()));
  EXPECT_TRUE(cluster.call_api("POST", "/v1/volumes", {{"name", "last"}, {"size_bytes", kMiB}}));
  process.resume();
  for (int attempt = 0; attempt < 30; ++attempt, simulator.run_for(500ms)) {
    EXPECT_NE(locate_missing_volume(), ErrorCode::kNotFound);
  }
  expect_whole_cluster();
  process.crash();
}

class LargeControlRecoveryTest : public ControlRecoveryTest {
 protected:
  LargeControlRecoveryTest() : ControlRecoveryTest({.machine_count = 17}) {}
};

TEST_F(LargeControlRecoveryTest, NewLeaderMakesChangesWithSevenHoldersDown) {
  for (ClusterMember* holder : list_holder_nodes() | std::views::take(7)) cluster.crash(*holder);
  restart_controllers(cluster.get_metadata().take_snapshot());
  simulator.run_for(5s);
  EXPECT_TRUE(cluster.call_api("POST", "/v1/volumes", {{"name", "last"}, {"size_bytes", kMiB}}));
}

TEST_F(LargeControlRecoveryTest, ChangeIsNotAcknowledgedByHoldersThatAReadQuorumCanMiss) {
  const std::vector<ClusterMember*> holders = list_holder_nodes();
  ASSERT_EQ(holders.size(), 15);
  for (ClusterMember* holder : holders | std::views::take(8)) holder->process.pause();
  EXPECT_FALSE(cluster.call_api("POST", "/v1/volumes", {{"name", "last"}, {"size_bytes", kMiB}}));
}

TEST_F(LargeControlRecoveryTest, OnlyTheEighthHolderProvesThatEtcdIsOutdated) {
  const std::vector<ClusterMember*> holders = list_holder_nodes();
  for (ClusterMember* holder : holders | std::views::take(7)) cluster.crash(*holder);
  const MetadataSnapshot state = cluster.get_metadata().take_snapshot();
  ASSERT_TRUE(cluster.call_api("POST", "/v1/volumes", {{"name", "last"}, {"size_bytes", kMiB}}));
  cut_all_power();
  restart_controllers(state);
  for (ClusterMember* holder : holders | std::views::take(7)) cluster.start(*holder);
  simulator.run_for(5s);
  EXPECT_THAT(get_status().at("problems").dump(), HasSubstr("only 7 of the 15 holders"));
  cluster.start(*holders[7]);
  simulator.run_for(5s);
  expect_unchanged_state(state);
  ASSERT_TRUE(is_success(run_recovery()));
  EXPECT_TRUE(cluster.call_api("GET", "/v1/volumes/last"));
}

class HolderReplacementTest : public ControlRecoveryTest {
 protected:
  HolderReplacementTest() : ControlRecoveryTest({.machine_count = 16, .disks_per_machine = 2, .rack_count = 4}) {}
};

TEST_F(HolderReplacementTest, RecoveryWorksAfterEveryOriginalHolderWasReplaced) {
  simulator.run_for(1s);
  std::map<std::string, int> counts_by_rack;
  std::set<uint32_t> original_disks;
  for (const nlohmann::json& disk : list_holder_disks()) {
    ++counts_by_rack[disk.at("rack")];
    original_disks.insert(disk.at("id").get<uint32_t>());
  }
  EXPECT_THAT(counts_by_rack, testing::Each(testing::Pair(testing::_, 3)));
  for (const uint32_t id : original_disks) {
    ASSERT_TRUE(cluster.call_api("PATCH", fmt::format("/v1/disks/{}", id), {{"is_draining", true}}));
  }
  simulator.run_for(30s);
  ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
  for (const nlohmann::json& disk : list_holder_disks()) EXPECT_FALSE(original_disks.contains(disk.at("id")));

  const std::vector<ClusterMember*> holders = list_holder_nodes();
  ASSERT_EQ(holders.size(), 12);
  cut_all_power();
  for (ClusterMember* holder : holders | std::views::take(4)) {
    for (const size_t disk_index : {0, 1}) cluster.replace_disk(*holder, disk_index);
  }
  restart_controllers(backup);
  cluster.start_all();
  simulator.run_for(15s);
  expect_unchanged_state(backup);
  ASSERT_TRUE(is_success(run_recovery()));
  expect_whole_cluster();
}

}  // namespace
}  // namespace strew
