// A network that damages messages between all roles, on connections without TLS.
#include <gtest/gtest.h>

#include "tests/simulation/assertions.h"
#include "tests/simulation/harness/recovery_checks.h"
#include "tests/simulation/test_seeds.h"

namespace strew {
namespace {

TEST(BitFlipTest, HistoryStaysLinearizableUnderFlippedBitsAndTakeovers) {
  SimulatedCluster cluster(get_test_seed(), {.machine_count = 12, .volume_count = 2});
  Simulator& simulator = cluster.get_simulator();
  Workload workload(cluster, {.think_time = {0ms, 100ms}});
  ASSERT_TRUE(is_success(workload.start()));
  workload.resume();
  simulator.get_network().set_bit_flip_probability(0.005);
  for (ClusterMember& gateway : cluster.list_members(ClusterMember::Role::kGateway)) {
    simulator.run_for(8s);
    cluster.crash(gateway);
    simulator.run_for(6s);
    cluster.start(gateway);
  }
  simulator.get_network().set_bit_flip_probability(0);
  EXPECT_GT(workload.get_counts().write_count, 100);
  EXPECT_TRUE(is_success(check_recovery(cluster, workload)));
  for (const auto* name : {"rpc.connection_rejected", "rpc.request_damaged", "rpc.response_malformed"}) {
    EXPECT_GT(simulator.get_event_count(name), 10) << name;
  }
  EXPECT_EQ(simulator.get_event_count("loss.recorded"), 0);
}

}  // namespace
}  // namespace strew
