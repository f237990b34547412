#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

using testing::HasSubstr;
using FailureDetectorTest = ControllerTest;

TEST_F(FailureDetectorTest, HungDiskIsSuspectAtOnceAndFailsAfterItsGracePeriod) {
  start_cluster();
  const uint32_t id = nodes[0].get_disk().id();
  nodes[0].get_disk().set_is_slow(true);
  simulator.run_for(1s);
  EXPECT_EQ(get_disk_state(id), "suspect");
  EXPECT_EQ(get_health(), "degraded");
  EXPECT_THAT(get_problems(), HasSubstr("(/d0 on n0) is slow"));
  simulator.run_for(27s);
  EXPECT_EQ(get_disk_state(id), "suspect");
  simulator.run_for(4s);
  EXPECT_EQ(get_disk_state(id), "failed");
  EXPECT_EQ(count_events("disk_suspect"), 2) << "slow, then silent, and no other disk";
}

// The disk stays slow, and completes one write between its pauses. That write may precede a pause by 3 s.
TEST_F(FailureDetectorTest, DiskThatFlapsWithPausesOf20SecondsNeverFails) {
  start_cluster();
  nodes[0].get_disk().set_is_slow(true);
  for (int pause_count = 0; pause_count < 10; ++pause_count) {
    simulator.run_for(23s);
    nodes[0].get_disk().set_generation(nodes[0].get_disk().generation() + 1);
  }
  EXPECT_EQ(count_events("disk_failed"), 0);
}

TEST_F(FailureDetectorTest, ProbeBetweenLateHeartbeatsDoesNotEndTheSuspicionOfASlowDisk) {
  start_cluster();
  nodes[0].heartbeat_interval = 1600ms;
  nodes[0].are_slow_disks_hung = false;
  nodes[0].get_disk().set_is_slow(true);
  simulator.run_for(1s);
  for (int step = 0; step < 50; ++step) {
    simulator.run_for(100ms);
    ASSERT_EQ(get_disk_state(nodes[0].get_disk().id()), "suspect") << step;
  }
  EXPECT_GT(count_events("direct_probe_answered"), 0);
}

TEST_F(FailureDetectorTest, SlowDiskThatProgressesNeverFails) {
  start_cluster();
  nodes[0].get_disk().set_is_slow(true);
  for (int step = 0; step < 30; ++step) {
    simulator.run_for(4s);
    nodes[0].get_disk().set_generation(nodes[0].get_disk().generation() + 1);
  }
  EXPECT_EQ(count_events("disk_failed"), 0);
  nodes[0].get_disk().set_is_slow(false);
  simulator.run_for(5s);
  EXPECT_EQ(get_health(), "ok") << get_problems();
}

TEST_F(FailureDetectorTest, SilentMachineFailsOnlyAfterTheMachineGracePeriod) {
  start_cluster();
  const uint32_t id = nodes[0].get_disk().id();
  nodes[0].process->cut_power();
  simulator.run_for(3s);
  EXPECT_EQ(get_disk_state(id), "suspect");
  EXPECT_THAT(get_problems(), HasSubstr("machine n0"));
  simulator.run_for(290s);
  EXPECT_EQ(get_disk_state(id), "suspect");
  simulator.run_for(10s);
  EXPECT_EQ(get_disk_state(id), "failed");
  restart_node(nodes[0]);
  simulator.run_for(2s);
  EXPECT_EQ(get_disk_state(id), "up");
}

TEST_F(FailureDetectorTest, RebootDoesNotCountAgainstADiskThatIsSlowAfterIt) {
  start_cluster();
  nodes[0].process->cut_power();
  simulator.run_for(120s);
  nodes[0].get_disk().set_is_slow(true);
  restart_node(nodes[0]);
  simulator.run_for(30s);
  EXPECT_EQ(count_events("disk_failed"), 0);
}

TEST_F(FailureDetectorTest, MassSilenceFailsNothingAndRestartsTheGracePeriod) {
  controller_settings.machine_grace_period = 30s;
  start_cluster(18, 1);
  for (int index = 0; index < 5; ++index) nodes[index].process->cut_power();
  simulator.run_for(100s);
  EXPECT_THAT(get_problems(), HasSubstr("silence starts no repair"));
  restart_node(nodes[0]);
  simulator.run_for(25s);
  EXPECT_EQ(count_events("disk_failed"), 0);
  simulator.run_for(10s);
  EXPECT_EQ(count_events("disk_failed"), 4);
}

TEST_F(FailureDetectorTest, MachinesInMaintenanceAreNoMassSilence) {
  controller_settings.machine_grace_period = 30s;
  start_cluster(18, 1);
  for (const char* path : {"/v1/machines/n0", "/v1/machines/n1"}) {
    ASSERT_TRUE(call_api("PATCH", path, {{"is_in_maintenance", true}, {"force", true}}));
  }
  for (int index = 0; index < 5; ++index) nodes[index].process->cut_power();
  simulator.run_for(40s);
  EXPECT_EQ(count_events("disk_failed"), 3);
}

TEST_F(FailureDetectorTest, MachineCutOffOnlyFromTheControllersStaysUp) {
  controller_settings.machine_grace_period = controller_settings.disk_grace_period = 20s;
  start_cluster();
  for (ScriptedController& controller : controllers) {
    simulator.get_network().partition(*nodes[0].process, *controller.process);
  }
  simulator.run_for(60s);
  restart_controllers();
  simulator.run_for(60s);
  EXPECT_EQ(count_events("disk_suspect") + count_events("disk_failed"), 0);
  EXPECT_GT(count_events("relayed_probe_answered"), 0);
  EXPECT_THAT(get_problems(), HasSubstr("n0"));
}

TEST_F(FailureDetectorTest, ControlPlaneOutageMakesNoDiskSuspect) {
  controller_settings.machine_grace_period = controller_settings.disk_grace_period = 20s;
  start_cluster();
  start_gateway("g0");
  start_gateway("g1");
  for (ScriptedController& controller : controllers) controller.process->pause();
  simulator.run_for(60s);
  for (ScriptedController& controller : controllers) controller.process->resume();
  simulator.run_for(10s);
  metadata.set_faults({.is_unavailable = true});
  simulator.run_for(60s);
  metadata.set_faults({});
  simulator.run_for(10s);
  EXPECT_EQ(count_events("disk_suspect") + count_events("disk_failed") + count_events("takeover_started"), 0);
  EXPECT_EQ(get_health(), "ok") << get_problems();
}

TEST_F(FailureDetectorTest, NewLeaderIsNotOkBeforeEveryMachineHasReported) {
  start_cluster();
  nodes[0].process->cut_power();
  restart_controllers();
  simulator.run_for(1s);
  EXPECT_EQ(get_health(), "degraded");
  simulator.run_for(5s);
  restart_controllers();
  EXPECT_EQ(get_disk_state(nodes[0].get_disk().id()), "suspect");
}

TEST_F(FailureDetectorTest, HealthTellsTooFewMachinesFromAFullCluster) {
  start_cluster(12, 1);
  for (int index = 0; index < 3; ++index) nodes[index].get_disk().set_used_bytes(kGiB - kMiB);
  simulator.run_for(1s);
  EXPECT_EQ(get_health(), "read_only");
  EXPECT_TRUE(get_json("/v1/status").at("is_full"));
  for (int index = 0; index < 4; ++index) nodes[index].process->crash();
  simulator.run_for(3s);
  EXPECT_EQ(get_health(), "read_only");
  EXPECT_THAT(get_problems(), HasSubstr("only 8 machines"));
  nodes[4].process->crash();
  simulator.run_for(3s);
  EXPECT_EQ(get_health(), "unavailable");
}

}  // namespace
}  // namespace strew
