// Rolling upgrades and rollbacks between two builds, and the invariants of base/cluster_version.h.
#include <gmock/gmock.h>

#include "controller/store/stored_state.h"
#include "node/disk/superblock.h"
#include "protocol/conversions.h"
#include "tests/simulation/assertions.h"
#include "tests/simulation/harness/metadata_loss.h"
#include "tests/simulation/harness/recovery_checks.h"

namespace strew {
namespace {

constexpr ClusterVersion kOldVersion = kMaxClusterVersion;
constexpr ClusterVersion kNewVersion = kOldVersion + 1;
constexpr ClusterVersionInterval kOldBuild{kOldVersion, kOldVersion};
constexpr ClusterVersionInterval kNewBuild{kOldVersion, kNewVersion};

template <typename Record>
std::vector<Record> list_stored_records(const SimulatedMetadataStore::Snapshot& snapshot, std::string_view prefix) {
  std::vector<Record> records;
  for (const auto& [key, entry] : snapshot.entries) {
    if (key.starts_with(make_state_key(prefix)))
      STREW_CHECK(decode_stored_value(key, entry.value, records.emplace_back()).has_value());
  }
  return records;
}

class UpgradeTest : public testing::Test {
 protected:
  explicit UpgradeTest(uint64_t seed = 1) : cluster(seed, {.has_mixed_builds = true}) {
    cluster.get_admin().get_version_gate().reset(kNewBuild);
  }

  void SetUp() override {
    ASSERT_TRUE(is_success(cluster.bring_up([](SimulatedProcess&, SessionProvider&) -> Task<> { co_return; })));
    ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
  }
  void TearDown() override { EXPECT_TRUE(is_success(cluster.check_no_violation())); }

  void restart_member(ClusterMember& member, ClusterVersionInterval build) {
    cluster.crash(member);
    member.cluster_versions = build;
    cluster.start(member);
  }
  void upgrade_all_members() {
    for (ClusterMember& member : cluster.get_members()) {
      if (member.is_running && member.cluster_versions.contains(kNewVersion)) continue;
      restart_member(member, kNewBuild);
      run_checked(1s);
    }
    run_checked(10s);
  }
  void upgrade_and_finalize() {
    upgrade_all_members();
    ASSERT_EQ(cluster.call_api("POST", "/v1/upgrade/finalize").value().at("active_version"), kNewVersion);
    run_checked(5s);
  }
  nlohmann::json get_upgrade() { return cluster.call_api("GET", "/v1/upgrade").value(); }
  std::string get_problems() { return cluster.call_api("GET", "/v1/status").value().at("problems").dump(); }

  void crash_members(ClusterMember::Role role) {
    for (ClusterMember& member : cluster.list_members(role)) cluster.crash(member);
  }
  void recover_from(SimulatedMetadataStore::Snapshot etcd_state) {
    crash_members(ClusterMember::Role::kController);
    simulator.run_for(10ms);  // A commit in flight belongs to the replaced state.
    cluster.get_metadata().restore_snapshot(std::move(etcd_state));
    for (ClusterMember& member : cluster.get_members()) {
      if (member.role != ClusterMember::Role::kGateway) cluster.start(member);
    }
    simulator.run_for(5s);
    ASSERT_TRUE(is_success(cluster.get_admin().run(run_recover_command(cluster, 60s))));
  }
  // Afterwards the nodes are stopped, and no disk knows of the finalization.
  void finalize_and_roll_back_all_disks() {
    upgrade_all_members();
    crash_members(ClusterMember::Role::kNode);
    std::vector<SimulatedDisk::Snapshot> snapshots;
    for (const ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
      snapshots.push_back(SimulatedCluster::get_disk(node, 0).take_snapshot());
    }
    cluster.start_all();
    upgrade_and_finalize();
    crash_members(ClusterMember::Role::kNode);
    for (size_t index = 0; index < snapshots.size(); ++index) {
      SimulatedCluster::get_disk(cluster.get_node(index), 0).restore_snapshot(snapshots[index]);
    }
  }

  // Checks the processes after each event, and the stored state every 100 ms.
  void run_checked(Duration duration) {
    const auto is_process_ahead = [&] {
      const auto is_ahead = [&](const ClusterMember& member) {
        return member.process.get_version_gate().is_version_active(stored_version + 1);
      };
      if (std::ranges::none_of(cluster.get_members(), is_ahead)) return false;
      check_control_state();
      return std::ranges::any_of(cluster.get_members(), is_ahead);
    };
    for (const Duration end_time = simulator.get_time() + duration; simulator.get_time() < end_time;) {
      ASSERT_FALSE(simulator.run_until(is_process_ahead, std::min<Duration>(100ms, end_time - simulator.get_time())))
          << "a process uses a version that is not committed";
      check_control_state();
      for (const ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
        const VersionGate& gate = node.process.get_version_gate();
        ASSERT_LE(gate.get_active_version(), gate.get_supported_versions().max) << node.process.name << " was admitted";
        const auto superblock = decode_superblock(SimulatedCluster::get_disk(node, 0).read_bytes(0, kSectorBytes));
        ASSERT_LE(superblock.value().cluster_version, stored_version);
      }
    }
  }
  void check_control_state() {
    const SimulatedMetadataStore::Snapshot state = cluster.get_metadata().take_snapshot();
    const ClusterVersion version = list_stored_records<stored::Cluster>(state, kClusterIdKey).at(0).active_version();
    EXPECT_GE(version, std::exchange(stored_version, version));
    for (const auto& machine : list_stored_records<stored::Machine>(state, "machine/")) {
      EXPECT_TRUE(machine.is_silent() || from_wire(machine.cluster_versions()).contains(version)) << machine.name();
    }
    for (const auto& journal : list_stored_records<wire::JournalRecord>(state, "journal/")) {
      EXPECT_TRUE(journal.state() != wire::JOURNAL_OPEN || from_wire(journal.cluster_versions()).contains(version))
          << journal.gateway_name();
    }
  }

  SimulatedCluster cluster;
  Simulator& simulator = cluster.get_simulator();
  ClusterVersion stored_version = kOldVersion;
};

class RandomUpgradeTest : public UpgradeTest, public testing::WithParamInterface<uint64_t> {
 protected:
  RandomUpgradeTest() : UpgradeTest(GetParam()) {}

  void SetUp() override { ASSERT_TRUE(is_success(workload.start())); }

  ClusterMember& choose_member() {
    const auto role = static_cast<ClusterMember::Role>(random.generate_below(3));
    return cluster.get_member(role, random.generate_below(std::ranges::distance(cluster.list_members(role))));
  }
  void start_finalization() { cluster.get_admin().spawn(cluster.send_api_request("POST", "/v1/upgrade/finalize")); }

  Workload workload{cluster, {}};
  SeededRandom random{GetParam()};
};

TEST_P(RandomUpgradeTest, FinalizationThatRacesWithRollbacksAdmitsNoOldProcess) {
  for (int step = 0; step < 20; ++step) {
    restart_member(choose_member(), random.generate_bool(0.7) ? kNewBuild : kOldBuild);
    start_finalization();
    run_checked(random.generate_duration({10ms, 2s}));
  }
  // The offset puts the old build's registration before, into and after the finalization.
  for (int attempt = 0; attempt < 20 && stored_version == kOldVersion; ++attempt) {
    upgrade_all_members();
    restart_member(choose_member(), kOldBuild);
    run_checked(random.generate_duration({0ms, 8ms}));
    start_finalization();
    run_checked(5s);
  }
  ASSERT_EQ(stored_version, kNewVersion);
  upgrade_all_members();
  EXPECT_TRUE(is_success(check_recovery(cluster, workload)));
  for (const ClusterMember& member : cluster.get_members()) {
    if (member.role == ClusterMember::Role::kController) continue;
    EXPECT_TRUE(member.process.get_version_gate().is_version_active(kNewVersion)) << member.process.name;
  }
}
INSTANTIATE_TEST_SUITE_P(Seeds, RandomUpgradeTest, testing::Range<uint64_t>(1, 5));

TEST_F(UpgradeTest, FinalizationNamesEachOldProcessAlsoASilentNode) {
  EXPECT_EQ(cluster.call_api("POST", "/v1/upgrade/finalize").value().at("active_version"), kOldVersion);
  upgrade_all_members();
  EXPECT_THAT(get_problems(), testing::HasSubstr("is not finalized"));
  for (const char* name : {"node3", "gateway1", "controller2"}) restart_member(cluster.find_member(name), kOldBuild);
  run_checked(10s);
  cluster.crash(cluster.find_member("node3"));
  run_checked(4s);
  EXPECT_THAT(cluster.call_api("POST", "/v1/upgrade/finalize").error().message,
              testing::EndsWith("upgrade controller controller2, gateway gateway1, node node3"));
  EXPECT_EQ(get_upgrade().at("can_finalize"), false);

  // They no longer count once the node's disk has failed and the gateway's journal has been taken over.
  for (const char* name : {"gateway1", "controller2"}) cluster.crash(cluster.find_member(name));
  run_checked(30s);
  EXPECT_EQ(get_upgrade().at("can_finalize"), true);
  ASSERT_TRUE(cluster.call_api("POST", "/v1/upgrade/finalize"));
  run_checked(1s);
  const uint64_t term = cluster.call_api("GET", "/v1/status").value().at("term");
  cluster.start_all();
  run_checked(10s);
  EXPECT_THAT(get_problems(), testing::AllOf(testing::HasSubstr("node node3 supports cluster version"),
                                             testing::HasSubstr("gateway gateway1 supports cluster version")));
  EXPECT_TRUE(cluster.find_member("controller2").exit_error);
  EXPECT_EQ(cluster.call_api("GET", "/v1/status").value().at("term"), term) << "the old controller has campaigned";
  upgrade_all_members();
  EXPECT_TRUE(get_upgrade().at("incompatible_processes").empty());
}

// Each attempt finalizes sooner after the start, so the first that succeeds falls into the leader's probe of the node.
TEST_F(UpgradeTest, RegistrationThatAFinalizationOvertakesIsRefused) {
  ClusterMember& node = cluster.get_node(0);
  for (const ClusterMember& controller : cluster.list_members(ClusterMember::Role::kController)) {
    simulator.get_network().set_link_delay(controller.process, node.process, 150ms);
  }
  for (Duration offset = 3s; offset >= 0s && stored_version == kOldVersion; offset -= 100ms) {
    upgrade_all_members();
    restart_member(node, kOldBuild);
    run_checked(offset);
    (void)cluster.call_api("POST", "/v1/upgrade/finalize");
    run_checked(2s);
  }
  EXPECT_EQ(stored_version, kNewVersion);
  EXPECT_GT(simulator.get_event_count("controller.registration_overtaken"), 0);
}

TEST_F(UpgradeTest, ProcessThatSkipsAReleaseIsNamed) {
  for (const char* name : {"node3", "gateway1"})
    restart_member(cluster.find_member(name), {kNewVersion, kNewVersion + 1});
  run_checked(15s);
  EXPECT_THAT(get_upgrade().at("incompatible_processes").get<std::vector<std::string>>(),
              testing::ElementsAre(testing::StartsWith("gateway gateway1 supports"),
                                   testing::StartsWith("node node3 supports")));
}

TEST_F(UpgradeTest, RecoveryByNewControllersFinalizesNothing) {
  upgrade_all_members();
  recover_from({});
  run_checked(5s);
  EXPECT_EQ(get_upgrade().at("active_version"), kOldVersion);
}

TEST_F(UpgradeTest, RecoveryFromAnOlderBackupKeepsTheVersion) {
  const SimulatedMetadataStore::Snapshot backup = cluster.get_metadata().take_snapshot();
  upgrade_and_finalize();
  crash_members(ClusterMember::Role::kGateway);
  recover_from(backup);
  EXPECT_EQ(get_upgrade().at("active_version"), kNewVersion);
}

TEST_F(UpgradeTest, RecoveryKeepsAVersionThatOnlyADamagedEtcdHas) {
  finalize_and_roll_back_all_disks();
  crash_members(ClusterMember::Role::kGateway);
  SimulatedMetadataStore::Snapshot damaged = cluster.get_metadata().take_snapshot();
  ASSERT_EQ(damaged.entries.erase(make_state_key(kVolumeCounterKey)), 1);
  recover_from(damaged);
  EXPECT_EQ(simulator.get_event_count("control_recovery.active_version_preserved"), 1);
  EXPECT_EQ(get_upgrade().at("active_version"), kNewVersion);
}

TEST_F(UpgradeTest, VersionThatOnlyAGatewayKnowsReturnsAfterARecovery) {
  finalize_and_roll_back_all_disks();
  recover_from({});
  simulator.run_for(10s);
  EXPECT_EQ(get_upgrade().at("active_version"), kNewVersion);
  EXPECT_EQ(simulator.get_event_count("controller.cluster_version_raised"), 2);
}

}  // namespace
}  // namespace strew
