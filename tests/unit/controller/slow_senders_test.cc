#include "controller/membership/slow_senders.h"

#include <vector>

#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

size_t count_avoided(const std::vector<double>& rate_fractions, size_t machine_count, size_t avoided_count = 0) {
  return count_senders_to_avoid(rate_fractions, avoided_count, machine_count);
}

TEST(SlowSendersTest, LargeClusterAvoidsAMachineAtHalfTheRate) {
  EXPECT_EQ(count_avoided({0.5}, 200), 1);
  EXPECT_EQ(count_avoided({0.45, 0.5, 0.9, 1.0, 1.1}, 200), 2);
}

TEST(SlowSendersTest, SaturatedMachinesNearTheUsualRateAreNotAvoided) {
  EXPECT_EQ(count_avoided({}, 200), 0);
  EXPECT_EQ(count_avoided({0.8, 0.95, 1.2}, 200), 0);
}

TEST(SlowSendersTest, SmallClusterWaitsBecauseMostRangesContainTheMachine) {
  EXPECT_EQ(count_avoided({0.5}, 14), 0);
  EXPECT_EQ(count_avoided({0.2}, 14), 1);
}

TEST(SlowSendersTest, SmallClusterDoesNotAvoidAModeratelySlowMachine) {
  EXPECT_EQ(count_avoided({0.6}, 24), 0);
  EXPECT_EQ(count_avoided({0.6}, 24, 2), 0);
}

TEST(SlowSendersTest, ManyMachinesWithASlowerLinkAreNotAvoided) {
  EXPECT_EQ(count_avoided(std::vector(40, 0.5), 200), 0);
}

TEST(SlowSendersTest, EachFurtherMachineMustBeSlower) {
  EXPECT_EQ(count_avoided({0.6}, 1000), 1);
  EXPECT_EQ(count_avoided({0.6}, 1000, 100), 0);
  EXPECT_EQ(count_avoided({0.3}, 1000, 100), 1);
}

TEST(SlowSendersTest, MachinesNearTheMedianAreNotAvoidedTogetherWithSlowerOnes) {
  std::vector<double> rate_fractions(100);
  for (int rank = 0; rank < 100; ++rank) rate_fractions[rank] = 0.7 + 0.003 * rank;
  EXPECT_EQ(count_avoided(rate_fractions, 1000, 180), 0);
}

// In each round, 5 further machines of 1,000 share a host that has briefly lost 40% of its speed.
TEST(SlowSendersTest, CauseThatMovesBetweenMachinesDoesNotHaveThemAllAvoided) {
  size_t avoided_count = 0;
  for (int round = 0; round < 40; ++round) avoided_count += count_avoided(std::vector(5, 0.6), 1000, avoided_count);
  EXPECT_LE(avoided_count, 50);
}

class SlowSenderDetectionTest : public ControllerTest {
 protected:
  static constexpr size_t kMachineCount = 64;
  static constexpr uint64_t kUsualBytes = 500'000'000;  // Per heartbeat.

  // Each machine probes three others, and all probes are equally fast.
  void SetUp() override {
    start_cluster(kMachineCount, 1);
    for (size_t index = 0; index < kMachineCount; ++index) {
      for (size_t distance = 1; distance <= 3; ++distance) {
        wire::LinkProbeResult& probe = *nodes[index].heartbeat.mutable_transfers()->add_probes();
        probe.set_machine(nodes[(index + distance) % kMachineCount].reply.value().machine());
        probe.set_outcome(wire::LinkProbeResult::ANSWERED);
        probe.set_latency_us(50);
      }
    }
    for (ScriptedNode& node : nodes) set_traffic(node, kUsualBytes, true);
  }

  static void set_traffic(ScriptedNode& node, uint64_t size_bytes, bool is_saturated) {
    node.heartbeat.mutable_transfers()->set_repair_received_bytes(size_bytes);
    node.heartbeat.mutable_transfers()->set_paced_sent_bytes(size_bytes);
    node.heartbeat.mutable_transfers()->set_is_egress_saturated(is_saturated);
  }
};

TEST_F(SlowSenderDetectionTest, SaturatedMachineAtHalfTheRateIsAvoidedUntilTheRebuildEnds) {
  set_traffic(nodes[5], kUsualBytes / 2, true);
  simulator.run_for(4s);
  EXPECT_THAT(get_problems(), testing::ContainsRegex("machine n5 is slow.*where others send"));

  set_traffic(nodes[5], 0, false);
  simulator.run_for(30s);
  EXPECT_EQ(count_events("machine_slow"), 1);
  EXPECT_EQ(count_events("disk_no_longer_avoided"), 0);

  for (ScriptedNode& node : nodes) set_traffic(node, 0, false);
  simulator.run_for(15s);
  EXPECT_EQ(count_events("disk_no_longer_avoided"), 1);
}

TEST_F(SlowSenderDetectionTest, MachineWithLessWorkOrABriefQueueIsNotSlow) {
  for (int round = 0; round < 10; ++round) {
    set_traffic(nodes[5], kUsualBytes / 4, round % 2 == 0);
    simulator.run_for(1200ms);
  }
  EXPECT_EQ(count_events("machine_slow"), 0);
}

TEST_F(SlowSenderDetectionTest, SaturatedMachineThatStallsForASecondIsNotSlow) {
  simulator.run_for(5s);
  for (int round = 0; round < 3; ++round) {
    set_traffic(nodes[5], 0, true);
    simulator.run_for(1s);
    set_traffic(nodes[5], kUsualBytes, true);
    simulator.run_for(5s);
  }
  EXPECT_EQ(count_events("machine_slow"), 0);
}

TEST_F(SlowSenderDetectionTest, QueueForClientsBesideASmallRepairMakesNoSenderSlow) {
  set_traffic(nodes[5], kUsualBytes / 2, true);
  for (ScriptedNode& node : nodes) node.heartbeat.mutable_transfers()->set_repair_received_bytes(kUsualBytes / 100);
  simulator.run_for(10s);
  EXPECT_EQ(count_events("machine_slow"), 0);
}

TEST_F(SlowSenderDetectionTest, QueueOfALinkWhoseProbesShowSpareCapacityMakesNoSenderSlow) {
  for (ScriptedNode& node : nodes) set_traffic(node, kUsualBytes / 30, true);
  set_traffic(nodes[5], kUsualBytes / 60, true);
  simulator.run_for(10s);
  EXPECT_EQ(count_events("machine_slow"), 0);
}

TEST_F(SlowSenderDetectionTest, RepliesThatBypassTheSchedulerMakeNoSenderSlow) {
  for (ScriptedNode& node : nodes) node.heartbeat.mutable_transfers()->set_paced_sent_bytes(kUsualBytes / 3);
  simulator.run_for(10s);
  EXPECT_EQ(count_events("machine_slow"), 0);
}

TEST_F(SlowSenderDetectionTest, LastSenderOfARebuildIsNotSlow) {
  simulator.run_for(5s);
  for (ScriptedNode& node : nodes) set_traffic(node, kUsualBytes / kMachineCount, false);
  set_traffic(nodes[5], kUsualBytes, true);
  simulator.run_for(10s);
  EXPECT_EQ(count_events("machine_slow"), 0);
}

}  // namespace
}  // namespace strew
