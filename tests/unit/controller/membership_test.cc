#include "protocol/conversions.h"
#include "protocol/journal_methods.h"
#include "protocol/membership_methods.h"
#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

using testing::HasSubstr;
using MembershipTest = ControllerTest;

TEST_F(MembershipTest, TooFewMachinesAreUnavailable) {
  start_cluster(11);
  EXPECT_EQ(get_health(), "unavailable");
  EXPECT_THAT(get_problems(), HasSubstr("12 machines"));
}

TEST_F(MembershipTest, IoErrorFailsTheDiskAtOnceAndItRejoinsWhenItWorks) {
  start_cluster();
  const wire::NodeHeartbeatRequest healthy = nodes[0].heartbeat;
  const uint32_t id = nodes[0].get_disk().id();
  nodes[0].get_disk().set_failure("EIO");
  simulator.run_for(600ms);
  EXPECT_EQ(get_disk_state(id), "failed");
  EXPECT_THAT(get_problems(), HasSubstr("(/d0 on n0) has failed: EIO"));

  restart_controllers();
  ASSERT_TRUE(call(kNodeHeartbeat, healthy));
  EXPECT_EQ(count_events("disk_rejoined"), 0) << "the heartbeat is older than the failure";
  nodes[0].get_disk().clear_failure();
  simulator.run_for(2s);
  EXPECT_EQ(get_disk_state(id), "up");
}

TEST_F(MembershipTest, ErasedDiskIsNewAndFailsTheOneThatItReplaced) {
  start_cluster();
  const uint32_t id = nodes[0].get_disk().id();
  nodes[0].get_disk().set_uuid("erased");
  nodes[0].get_disk().clear_id();
  restart_node(nodes[0]);
  simulator.run_for(100ms);
  EXPECT_EQ(nodes[0].get_disk().id(), 29);
  EXPECT_EQ(get_disk_state(id), "failed");
  EXPECT_EQ(get_disk_state(nodes[0].get_disk(1).id()), "up");
}

TEST_F(MembershipTest, DeviceThatHangsAtStartGetsTheGracePeriod) {
  start_cluster();
  const uint32_t id = nodes[0].get_disk().id();
  nodes[0].get_disk().clear_uuid();
  restart_node(nodes[0]);
  simulator.run_for(55s);
  EXPECT_EQ(get_disk_state(id), "suspect");
  simulator.run_for(10s);
  EXPECT_EQ(get_disk_state(id), "failed");
}

TEST_F(MembershipTest, AbsentDeviceGetsTheGracePeriodWhichMaintenanceSuspends) {
  start_cluster();
  const uint32_t id = nodes[0].get_disk().id();
  ASSERT_TRUE(call_api("PATCH", "/v1/machines/n0", {{"is_in_maintenance", true}, {"force", true}}));
  nodes[0].get_disk().clear_uuid();
  nodes[0].get_disk().set_failure("no such file");
  nodes[0].get_disk().set_is_absent(true);
  restart_node(nodes[0]);
  simulator.run_for(200s);
  ASSERT_TRUE(call_api("PATCH", "/v1/machines/n0", {{"is_in_maintenance", false}}));
  simulator.run_for(55s);
  EXPECT_EQ(get_disk_state(id), "suspect");
  simulator.run_for(10s);
  EXPECT_EQ(get_disk_state(id), "failed");
}

TEST_F(MembershipTest, DiskThatLoadsItsCatalogFailsOnlyIfItHangs) {
  start_cluster();
  const uint32_t id = nodes[0].get_disk().id();
  nodes[0].get_disk().mutable_loading_uuid()->swap(*nodes[0].get_disk().mutable_uuid());
  restart_node(nodes[0]);
  simulator.run_for(400s);
  EXPECT_EQ(get_disk_state(id), "suspect");
  nodes[0].get_disk().set_is_slow(true);
  simulator.run_for(65s);
  EXPECT_EQ(get_disk_state(id), "failed");
}

TEST_F(MembershipTest, RenamedMachineKeepsItsIdDisksAndAddedDevices) {
  start_cluster();
  const uint32_t machine_id = nodes[0].reply.value().machine();
  ASSERT_TRUE(call_api("POST", "/v1/devices", {{"machine", "n0"}, {"path", "/added"}}));
  const wire::NodeHeartbeatRequest late = nodes[0].heartbeat;
  for (const auto& [name, address] : {std::pair{"renamed", "n0:1"}, std::pair{"readdressed", "n0:2"}}) {
    nodes[0].heartbeat.set_machine_name(name);
    nodes[0].heartbeat.set_address(address);
    restart_node(nodes[0]);
    simulator.run_for(4s);
    EXPECT_FALSE(call(kNodeHeartbeat, late));
    restart_controllers();
    simulator.run_for(5s);
    EXPECT_EQ(nodes[0].reply.value().machine(), machine_id);
    EXPECT_EQ(nodes[0].reply.value().disks_size(), 2);
    EXPECT_EQ(nodes[0].reply.value().added_devices_size(), 1);
    EXPECT_EQ(get_disk(nodes[0].get_disk().id()).at("machine"), name);
  }
  EXPECT_EQ(get_json("/v1/machines").size(), 14);
  EXPECT_EQ(count_events("disk_failed") + count_events("disk_moved"), 0);
}

TEST_F(MembershipTest, AddedPathIsWithdrawnWhenItsDiskRegistersOnAnotherMachine) {
  start_cluster();
  for (const char* path : {"/moved", "/other"}) {
    ASSERT_TRUE(call_api("POST", "/v1/devices", {{"machine", "n0"}, {"path", path}}));
  }
  auto& disks = *nodes[0].heartbeat.mutable_disks();
  disks[1].set_path("/moved");
  restart_node(nodes[0]);
  simulator.run_for(4s);
  EXPECT_THAT(nodes[0].reply.value().machine_disks().ids(), testing::ElementsAre(disks[0].id(), disks[1].id()));
  *nodes[1].heartbeat.add_disks() = disks[1];
  disks.RemoveLast();
  restart_node(nodes[0]);
  restart_node(nodes[1]);
  simulator.run_for(10s);
  ASSERT_EQ(count_events("disk_moved"), 1);
  restart_controllers();
  simulator.run_for(5s);
  ASSERT_EQ(nodes[0].reply.value().added_devices_size(), 1);
  EXPECT_EQ(nodes[0].reply.value().added_devices(0).path(), "/other");
  EXPECT_THAT(nodes[0].reply.value().machine_disks().ids(), testing::ElementsAre(disks[0].id()));
}

TEST_F(MembershipTest, PathThatWasAddedAgainStaysWhenItsFormerDiskRegistersOnAnotherMachine) {
  start_cluster();
  const nlohmann::json device = {{"machine", "n0"}, {"path", "/exchanged"}};
  ASSERT_TRUE(call_api("POST", "/v1/devices", device, 1));
  auto& disks = *nodes[0].heartbeat.mutable_disks();
  disks[1].set_path("/exchanged");
  restart_node(nodes[0]);
  simulator.run_for(4s);
  const wire::NodeHeartbeatRequest::Disk moved = disks[1];
  disks[1].set_failure("EIO");
  simulator.run_for(4s);
  ASSERT_TRUE(call_api("POST", "/v1/devices", device, 2));
  restart_controllers();
  *nodes[1].heartbeat.add_disks() = moved;
  restart_node(nodes[1]);
  simulator.run_for(10s);
  ASSERT_EQ(count_events("disk_moved"), 1);
  EXPECT_EQ(nodes[0].reply.value().added_devices_size(), 1);
}

TEST_F(MembershipTest, DiskThatAnotherMachineIsOpeningIsWithheldAndContested) {
  start_cluster();
  ASSERT_TRUE(call_api("POST", "/v1/devices", {{"machine", "n0"}, {"path", "/moved"}}));
  auto& disks = *nodes[0].heartbeat.mutable_disks();
  disks[1].set_path("/moved");
  restart_node(nodes[0]);
  simulator.run_for(4s);
  wire::NodeHeartbeatRequest::Disk loading;
  loading.set_path("/moved");
  loading.set_loading_uuid(disks[1].uuid());
  disks.RemoveLast();
  restart_node(nodes[0]);
  *nodes[1].heartbeat.add_disks() = loading;
  simulator.run_for(4s);
  EXPECT_THAT(nodes[0].reply.value().machine_disks().ids(), testing::ElementsAre(disks[0].id()));
  EXPECT_THAT(nodes[1].reply.value().contested_uuids(), testing::IsEmpty());
  wire::NodeHeartbeatRequest::Disk& former_report = *disks.Add();
  former_report.set_path("/moved");
  former_report.set_failure("it is not recorded at this machine");
  simulator.run_for(2s);
  EXPECT_EQ(count_events("disk_failed"), 0);
  former_report = loading;
  simulator.run_for(2s);
  EXPECT_THAT(nodes[1].reply.value().contested_uuids(), testing::ElementsAre(loading.loading_uuid()));
  nodes[1].heartbeat.mutable_disks()->RemoveLast();
  simulator.run_for(4s);
  EXPECT_EQ(nodes[0].reply.value().machine_disks().ids_size(), 2);
  EXPECT_THAT(nodes[0].reply.value().contested_uuids(), testing::IsEmpty());
}

TEST_F(MembershipTest, RenamedNodeRegistersOnlyWhenADiskIdentifiesIt) {
  start_cluster(14, 1);
  const uint32_t machine_id = nodes[0].reply.value().machine();
  const std::string uuid = std::exchange(*nodes[0].get_disk().mutable_uuid(), "");
  nodes[0].heartbeat.set_machine_name("renamed");
  restart_node(nodes[0]);
  simulator.run_for(4s);
  nodes[0].get_disk().set_uuid(uuid);
  simulator.run_for(1s);
  EXPECT_EQ(nodes[0].reply.value().machine(), machine_id);
}

TEST_F(MembershipTest, MachinesThatExchangeNamesKeepTheirDisks) {
  start_cluster();
  nodes[0].heartbeat.mutable_machine_name()->swap(*nodes[1].heartbeat.mutable_machine_name());
  restart_node(nodes[0]);
  restart_node(nodes[1]);
  simulator.run_for(5s);
  EXPECT_EQ(get_disk(nodes[0].get_disk().id()).at("machine"), "n1");
  EXPECT_EQ(get_disk(nodes[1].get_disk().id()).at("machine"), "n0");
  EXPECT_EQ(count_events("disk_failed") + count_events("disk_moved"), 0);
}

TEST_F(MembershipTest, GatewayNameMovesToAnotherAddressOnlyAfterItsHolderHasStopped) {
  start_cluster();
  const ScriptedGateway& holder = start_gateway("g0");
  wire::OpenJournalRequest request;
  *request.mutable_cluster_versions() = to_wire(ClusterVersionInterval());
  request.set_gateway_name("g0");
  request.set_address("other:1");
  EXPECT_THAT(call(kOpenJournal, request), has_error_code(ErrorCode::kConflict));
  holder.process->crash();
  simulator.run_for(2s);
  EXPECT_TRUE(call(kOpenJournal, request));
}

TEST_F(MembershipTest, MovedDiskKeepsItsIdAndIncarnation) {
  start_cluster();
  const uint32_t id = nodes[0].get_disk().id();
  nodes[0].process->crash();
  *nodes[1].heartbeat.add_disks() = nodes[0].get_disk();
  nodes[1].get_disk(2).set_path("/d2");
  restart_node(nodes[1]);
  simulator.run_for(5s);
  EXPECT_FALSE(call(kNodeHeartbeat, nodes[0].heartbeat).value().disks(0).id() == id) << "a late heartbeat took it back";
  simulator.run_for(1s);
  EXPECT_EQ(get_disk(id).at("machine"), "n1");
  EXPECT_EQ(get_disk(id).at("incarnation"), 0);
  EXPECT_EQ(get_disk_state(id), "up");
}

TEST_F(MembershipTest, CopyOfADiskInUseIsRefused) {
  start_cluster();
  *nodes[1].heartbeat.add_disks() = nodes[0].get_disk();
  nodes[1].get_disk(2).set_path("/copy");
  restart_node(nodes[1]);
  simulator.run_for(5s);
  EXPECT_EQ(get_disk(nodes[0].get_disk().id()).at("machine"), "n0");
  EXPECT_EQ(nodes[1].reply.value().disks_size(), 2);
  EXPECT_THAT(get_problems(), HasSubstr("n1 cannot use /copy"));
}

TEST_F(MembershipTest, RolledBackDiskGetsOneNewIncarnationAcrossRepeatsAndFailover) {
  start_cluster();
  const uint64_t old_generation = nodes[0].get_disk().generation();
  simulator.run_for(5s);
  nodes[0].process->crash();
  restart_controllers();
  nodes[0].get_disk().set_generation(old_generation);
  restart_node(nodes[0]);
  const wire::NodeHeartbeatRequest first_heartbeat = nodes[0].heartbeat;
  simulator.run_for(2s);
  restart_controllers();
  const wire::NodeHeartbeatResponse repeated = call(kNodeHeartbeat, first_heartbeat).value();
  EXPECT_EQ(repeated.disks(0).incarnation(), 1);
  EXPECT_GT(repeated.disks(0).min_generation(), old_generation);
  EXPECT_EQ(repeated.disks(1).incarnation(), 0);
  EXPECT_EQ(count_events("disk_rolled_back"), 1);
}

TEST_F(MembershipTest, LateFirstHeartbeatOfADeadStartChangesNothing) {
  start_cluster();
  wire::NodeHeartbeatRequest late = nodes[0].heartbeat;
  late.set_start_id(42);
  late.mutable_disks()->RemoveLast();
  late.mutable_disks(0)->set_start_generation(0);
  EXPECT_THAT(call(kNodeHeartbeat, late), has_error_code(ErrorCode::kConflict));
  simulator.run_for(1s);
  EXPECT_TRUE(nodes[0].reply);
  EXPECT_EQ(count_events("disk_rolled_back") + count_events("disk_failed"), 0);
}

TEST_F(MembershipTest, NodeOfAnotherClusterOrWithANameInUseIsRefused) {
  start_cluster();
  wire::NodeHeartbeatRequest foreign = nodes[0].heartbeat;
  foreign.set_cluster_id("another");
  foreign.set_control_version(1'000'000);
  EXPECT_THAT(call(kNodeHeartbeat, foreign), has_error_code(ErrorCode::kInvalidArgument));
  nodes[1].heartbeat.set_machine_name("n0");
  restart_node(nodes[1]);
  simulator.run_for(5s);
  EXPECT_THAT(get_problems(), HasSubstr("the node at n1:1 is refused: machine name n0 is in use"));
  EXPECT_EQ(count_events("disk_failed"), 0);
}

TEST_F(MembershipTest, RepairCountersNeverDecreaseAcrossRestarts) {
  start_cluster();
  const uint32_t id = nodes[0].get_disk().id();
  nodes[0].get_disk().set_repair_read_bytes(100);
  simulator.run_for(600ms);
  EXPECT_EQ(get_disk(id).at("repair_read_bytes"), 100);
  nodes[0].process->crash();
  restart_controllers();
  EXPECT_EQ(get_disk(id).at("repair_read_bytes"), 100);
  restart_node(nodes[0]);
  nodes[0].get_disk().set_repair_read_bytes(7);
  simulator.run_for(5s);
  restart_controllers();
  simulator.run_for(1s);
  EXPECT_EQ(get_disk(id).at("repair_read_bytes"), 107);
}

}  // namespace
}  // namespace strew
