// Copies of a cluster's disks, with the same key and cluster ID, never take the place of the original.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "node/disk/superblock.h"
#include "protocol/api_methods.h"
#include "tests/simulation/harness/metadata_loss.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr size_t kCopyCount = 12;
constexpr char kStagingController[] = "staging:1";

class ClusterCopyTest : public SessionFixture {
 protected:
  ClusterCopyTest() : SessionFixture({.machine_count = kCopyCount}) {}
  ~ClusterCopyTest() override { stop_copies(); }

  void SetUp() override {
    SessionFixture::SetUp();
    ASSERT_TRUE(is_success(write_blocks(0, 0, 'a', 256)));
    ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
    for (size_t index = 0; index < kCopyCount; ++index) {
      copies.push_back(&simulator.add_process(fmt::format("copy{}", index)));
      copies.back()->add_disk("/disk0", cluster.get_settings().disk_bytes);
    }
    update_copies();
  }

  void start_copy(size_t index, const std::vector<std::string>& controller_addresses) {
    NodeSettings settings = make_small_node_settings();
    // A clone then reports to a new leader before its original does.
    if (controller_addresses.front() != kStagingController) settings.heartbeat_interval = 20ms;
    settings.name = copies[index]->name;
    settings.listen_address = settings.name + ":1";
    settings.cluster_key = kSimulatedClusterKey;
    settings.data_key_store = cluster.get_node(index).data_key_store;
    settings.controller_addresses = controller_addresses;
    settings.disk_paths = {"/disk0"};
    copies[index]->spawn([process = copies[index], settings]() -> Task<> {
      Node node(*process, settings);
      (void)co_await node.run();
    });
  }
  void start_clones() {
    for (size_t index = 0; index < kCopyCount; ++index) {
      start_copy(index, list_controller_addresses(cluster.get_settings()));
    }
  }
  void stop_copies() {
    staging.crash();
    for (SimulatedProcess* copy : copies) copy->crash();
  }

  // Recovers the first copy_count copies into an empty etcd.
  Result<> rehearse_recovery(size_t copy_count = kCopyCount) {
    for (size_t index = 0; index < copy_count; ++index) start_copy(index, {kStagingController});
    staging.spawn([this]() -> Task<> {
      ControllerSettings settings = make_small_controller_settings();
      settings.name = staging.name;
      settings.listen_address = kStagingController;
      settings.cluster_key = kSimulatedClusterKey;
      Controller controller(staging, staging_metadata, settings);
      (void)co_await controller.run();
    });
    const auto check_completion = [this]() -> Result<> {
      wire::ApiRequest request;
      request.set_method("POST");
      request.set_path("/v1/recovery");
      ASSIGN_OR_RETURN(const wire::ApiResponse reply, call_staging(kApi, request));
      if (nlohmann::json::parse(reply.json()).at("is_complete") == true) return {};
      return make_error(ErrorCode::kTimeout, "the recovery is still running");
    };
    return cluster.wait_until(check_completion, 30s, 200ms);
  }
  // Leaves stopped copies whose history has advanced for the duration.
  void make_rehearsal_disks(Duration duration = 5s) {
    ASSERT_TRUE(is_success(rehearse_recovery()));
    simulator.run_for(duration);
    stop_copies();
  }
  template <typename Request, typename Response>
  Result<Response> call_staging(Method<Request, Response> method, const Request& request) {
    ASSIGN_OR_RETURN(auto reply,
                     cluster.get_admin().run(cluster.get_admin_rpc().call(method, kStagingController, request)));
    return reply.body;
  }

  // Exchanges the disks of the first nodes with their copies, and restarts those nodes.
  void swap_with_copies(size_t node_count) {
    for (size_t index = 0; index < node_count; ++index) {
      ClusterMember& node = cluster.get_node(index);
      cluster.crash(node);
      SimulatedDisk& disk = SimulatedCluster::get_disk(node, 0);
      node.process.attach_disk("/disk0", copies[index]->get_disk("/disk0"));
      copies[index]->attach_disk("/disk0", disk);
      cluster.start(node);
    }
  }
  void crash_controllers() {
    for (ClusterMember& member : cluster.list_members(ClusterMember::Role::kController)) cluster.crash(member);
    simulator.run_for(10ms);
  }
  void erase_etcd() {
    crash_controllers();
    cluster.get_metadata().restore_snapshot({});
    cluster.start_all();
  }
  // The recovery then cannot tell the disks from copies.
  void erase_etcd_and_restart_nodes() {
    for (size_t index = 1; index < kCopyCount; ++index) cluster.crash(cluster.get_node(index));
    erase_etcd();
  }
  Result<> run_recovery(bool force = false) {
    return cluster.get_admin().run(run_recover_command(cluster, 15s, force));
  }
  void create_volume() {
    ASSERT_TRUE(cluster.call_api("POST", "/v1/volumes", {{"name", "new"}, {"size_bytes", kMiB}}));
  }
  void update_copies(bool keeps_node_hash = false) {
    for (size_t index = 0; index < kCopyCount; ++index) {
      SimulatedDisk& copy = copies[index]->get_disk("/disk0");
      copy.restore_snapshot(SimulatedCluster::get_disk(cluster.get_node(index), 0).take_snapshot());
      if (keeps_node_hash) continue;
      // Without a node_hash, as 0.3.0 leaves a disk, a copy opens at once and races with its original.
      for (const uint64_t sector : kSuperblockSectors) {
        Superblock superblock = decode_superblock(copy.read_bytes(sector * kSectorBytes, kSectorBytes)).value();
        superblock.node_hash = 0;
        copy.write_bytes(sector * kSectorBytes, encode_superblock(superblock));
      }
    }
  }
  std::string get_problems() { return cluster.call_api("GET", "/v1/status").value().at("problems").dump(); }
  std::optional<nlohmann::json> find_machine(std::string_view name) {
    const nlohmann::json machines = cluster.call_api("GET", "/v1/machines").value();
    const auto found = std::ranges::find_if(machines, [&](const auto& machine) { return machine.at("name") == name; });
    return found == machines.end() ? std::nullopt : std::optional<nlohmann::json>(std::in_place, *found);
  }
  void expect_original_cluster() {
    EXPECT_TRUE(is_success(wait_for_health(cluster, "ok")));
    EXPECT_TRUE(cluster.call_api("GET", "/v1/volumes/new"));
    EXPECT_THAT(cluster.call_api("GET", "/v1/machines").value().dump(), testing::Not(HasSubstr("\"copy")));
    EXPECT_EQ(read_block(1, 0), 'a');
  }
  void expect_two_histories_until_copies_are_detached(size_t copy_count, std::string_view original_history) {
    swap_with_copies(copy_count);
    erase_etcd();
    for (const bool force : {false, true}) {
      EXPECT_THAT(is_success(run_recovery(force)).message(),
                  AllOf(HasSubstr(fmt::format("two histories: {}", original_history)), HasSubstr("node11:1"),
                        HasSubstr("; and epoch 1 with ID"), HasSubstr("at node0:1")));
    }
    swap_with_copies(copy_count);
    ASSERT_TRUE(is_success(run_recovery()));
    expect_original_cluster();
  }

  std::vector<SimulatedProcess*> copies;
  SimulatedProcess& staging = simulator.add_process("staging");
  SimulatedMetadataStore staging_metadata{simulator};
};

TEST_F(ClusterCopyTest, RehearsalUsesNoAddressOfTheOriginal) {
  create_volume();
  ASSERT_TRUE(is_success(rehearse_recovery(kCopyCount - 1)));
  wire::LocateVolumeRequest request;
  request.set_name("volume0");
  EXPECT_EQ(call_staging(kLocateVolume, request).value().serving_address(), "");
  // Without a live leader, a holder would accept the rehearsal's.
  crash_controllers();
  simulator.run_for(5s);
  cluster.start_all();
  expect_original_cluster();
  EXPECT_EQ(simulator.get_event_count("control_log.foreign_writer_refused"), 0);
}

TEST_F(ClusterCopyTest, RecoveryOfTheRunningOriginalKeepsCutOffNodesAndGatewaysInService) {
  for (size_t index = 0; index < 3; ++index) partition_from_controllers(cluster.get_node(index).process);
  partition_from_controllers(get_gateway(0));
  erase_etcd();
  ASSERT_TRUE(is_success(run_recovery()));
  ASSERT_EQ(simulator.get_event_count("control_recovery.completed"), 1);
  EXPECT_EQ(find_machine("node0").value().at("address"), "node0:1");
  EXPECT_TRUE(is_success(write_blocks(1, 0, 'b')));
  simulator.run_for(cluster.get_settings().controller.gateway_timeout);  // The leader then calls it through a node.
  const auto resized = cluster.call_api("PATCH", "/v1/volumes/volume0", {{"size_bytes", 8 * kMiB}});
  EXPECT_TRUE(resized) << resized.error().message;
}

TEST_F(ClusterCopyTest, CutOffGatewayGetsItsAddressBackByRenewingItsLease) {
  partition_from_controllers(get_gateway(0));
  erase_etcd_and_restart_nodes();
  ASSERT_TRUE(is_success(run_recovery()));
  ASSERT_EQ(simulator.get_event_count("control_recovery.completed"), 1);
  EXPECT_EQ(read_block(1, 0), 'a');
  EXPECT_EQ(simulator.get_event_count("controller.takeover_started"), 0);
}

TEST_F(ClusterCopyTest, NodeAndGatewayThatMissTheRecoveryGetTheirAddressesBack) {
  create_volume();
  const ClusterMember& node = cluster.get_node(0);
  partition_from_controllers(node.process);
  partition_from_controllers(get_gateway(0));
  erase_etcd_and_restart_nodes();
  ASSERT_TRUE(is_success(run_recovery()));
  EXPECT_EQ(find_machine("node0").value().at("address"), "");
  simulator.get_network().heal();
  expect_original_cluster();
  EXPECT_EQ(find_machine("node0").value().at("address"), "node0:1");
  EXPECT_EQ(simulator.get_event_count("controller.takeover_started"), 0);
}

TEST_F(ClusterCopyTest, AddedDiskOfARehearsalDoesNotStopTheLeader) {
  make_rehearsal_disks();
  create_volume();
  const uint64_t outdated_count = simulator.get_event_count("controller.metadata_rolled_back");
  // The original of the first copy is on the same machine.
  for (const size_t index : {0, 5}) {
    const std::string path = fmt::format("/spare{}", index);
    cluster.get_node(0).process.attach_disk(path, copies[index]->get_disk("/disk0"));
    ASSERT_TRUE(cluster.call_api("POST", "/v1/devices", {{"machine", "node0"}, {"path", path}}));
  }
  simulator.run_for(10s);
  EXPECT_THAT(get_problems(), HasSubstr("node0 cannot use /spare5"));
  crash_controllers();
  cluster.start_all();
  expect_original_cluster();
  EXPECT_EQ(simulator.get_event_count("controller.metadata_rolled_back"), outdated_count);
}

TEST_F(ClusterCopyTest, MachinesOfARehearsalDoNotStopANewLeader) {
  make_rehearsal_disks(30s);
  create_volume();
  const uint64_t outdated_count = simulator.get_event_count("controller.metadata_rolled_back");
  start_clones();
  crash_controllers();
  cluster.start_all();
  expect_original_cluster();
  EXPECT_EQ(simulator.get_event_count("controller.metadata_rolled_back"), outdated_count);
}

TEST_F(ClusterCopyTest, RecoveryRefusesOneDiskOfARehearsal) {
  make_rehearsal_disks();
  create_volume();
  expect_two_histories_until_copies_are_detached(1, "epoch 0");
}

TEST_F(ClusterCopyTest, RecoveryRefusesARehearsalThatHasMostOfTheDisks) {
  make_rehearsal_disks();
  create_volume();
  expect_two_histories_until_copies_are_detached(7, "epoch 0");
}

TEST_F(ClusterCopyTest, RecoveryRefusesARehearsalOfTheSameEpoch) {
  make_rehearsal_disks(120s);
  erase_etcd();
  ASSERT_TRUE(is_success(run_recovery()));
  create_volume();
  expect_two_histories_until_copies_are_detached(1, "epoch 1");
}

// The rehearsal has all that the original has acknowledged, and also changes of its own.
TEST_F(ClusterCopyTest, RecoveryRefusesARehearsalOfAStoppedCluster) {
  create_volume();
  crash_controllers();
  update_copies();
  make_rehearsal_disks();
  expect_two_histories_until_copies_are_detached(1, "epoch 0");
}

class ClonedMachineTest : public ClusterCopyTest {
 protected:
  void restart_leader_without_heartbeats_of_originals() {
    crash_controllers();
    for (const ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) node.process.pause();
    cluster.start_all();
    simulator.run_for(5s);
    for (const ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) node.process.resume();
  }
};

TEST_F(ClonedMachineTest, StaleClonesDoNotReplaceOriginalsThatReportLater) {
  create_volume();
  simulator.run_for(10s);
  start_clones();
  restart_leader_without_heartbeats_of_originals();
  expect_original_cluster();
  EXPECT_EQ(simulator.get_event_count("controller.disk_rolled_back"), 0);
}

TEST_F(ClonedMachineTest, ClonesWithANodeHashDoNotReplaceRunningOriginals) {
  update_copies(true);
  create_volume();
  start_clones();
  crash_controllers();
  cluster.start_all();
  simulator.run_for(20s);
  expect_original_cluster();
}

// A known defect: the clones' generations are not below the recorded ones.
TEST_F(ClonedMachineTest, RecentClonesStillReplaceOriginalsThatPauseDuringAChangeOfLeader) {
  update_copies(true);
  create_volume();
  start_clones();
  restart_leader_without_heartbeats_of_originals();
  simulator.run_for(15s);
  const bool has_clone = cluster.call_api("GET", "/v1/machines").value().dump().contains("\"copy");
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_clone), "has_clone");
}

TEST_F(ClonedMachineTest, StaleClonesWithANodeHashDoNotReplaceOriginalsThatReportLater) {
  update_copies(true);
  create_volume();
  simulator.run_for(10s);
  start_clones();
  restart_leader_without_heartbeats_of_originals();
  simulator.run_for(15s);
  expect_original_cluster();
}

TEST_F(ClonedMachineTest, CurrentClonesDoNotReplaceOriginalsAtAChangeOfLeader) {
  crash_controllers();
  update_copies();
  start_clones();
  simulator.run_for(1250ms);
  cluster.start_all();
  simulator.run_for(5s);
  create_volume();
  expect_original_cluster();
}

TEST_F(ClonedMachineTest, StaleCloneReplacesAMachineOnlyAfterItsGracePeriod) {
  simulator.run_for(10s);
  start_copy(0, list_controller_addresses(cluster.get_settings()));
  crash_nodes({0});
  simulator.run_for(cluster.get_settings().controller.machine_grace_period - 2s);
  EXPECT_THAT(get_problems(), HasSubstr("/disk0 is an older copy of disk"));
  simulator.run_for(5s);
  EXPECT_TRUE(find_machine("copy0"));
}

TEST_F(ClonedMachineTest, RecoveryWithRunningNodesKeepsTheGracePeriodOfAClonedMachine) {
  simulator.run_for(10s);
  start_copy(0, list_controller_addresses(cluster.get_settings()));
  crash_nodes({0});
  const Duration grace_period_end = simulator.get_time() + cluster.get_settings().controller.machine_grace_period;
  crash_controllers();
  cluster.get_metadata().restore_snapshot({});
  for (ClusterMember& member : cluster.list_members(ClusterMember::Role::kController)) cluster.start(member);
  ASSERT_TRUE(is_success(run_recovery()));
  ASSERT_LT(simulator.get_time(), grace_period_end - 2s);
  simulator.run_for(grace_period_end - 2s - simulator.get_time());
  EXPECT_FALSE(find_machine("copy0"));
  EXPECT_THAT(get_problems(), HasSubstr("/disk0 is an older copy of disk"));
}

TEST_F(ClonedMachineTest, RefusedClonesGetNoControlLog) {
  start_clones();
  for (int round = 0; round < 3; ++round, simulator.run_for(5s)) {
    crash_controllers();
    cluster.start_all();
  }
  create_volume();
  stop_copies();
  erase_etcd();
  ASSERT_TRUE(is_success(run_recovery()));
  expect_original_cluster();
}

}  // namespace
}  // namespace strew
