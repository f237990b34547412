// Bits that flip in the network, on connections without TLS, and in a gateway's memory.
#include <gtest/gtest.h>

#include "tests/simulation/session_fixture.h"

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

TEST(BitFlipTest, BatchThatIsDamagedInTheGatewaysMemoryIsNotAcknowledgedAndBlocksNoLaterWrite) {
  ClusterSettings settings{.machine_count = 12, .volume_count = 1};
  settings.gateway.volume.journal.max_inline_data_bytes = kBlockBytes;
  SessionCluster sessions(get_test_seed(), settings);
  bool should_damage = false;
  // All slices share the buffer that has the inline block.
  sessions.simulator.get_network().set_connection_observer([&](const SimulatedHost& client, const SimulatedHost&) {
    return [&, is_owner = client.name == "gateway0"](const BufferChain& data) {
      for (const Buffer& piece : data) {
        if (is_owner && piece.size() > kBlockBytes && std::exchange(should_damage, false)) piece.data()[kKiB] ^= 1;
      }
    };
  });
  ASSERT_TRUE(is_success(sessions.bring_up()));
  ASSERT_TRUE(sessions.write_blocks(0, 0, 'a'));
  should_damage = true;
  const bool is_acknowledged = sessions.write_blocks(0, 0, 'b').has_value();
  ASSERT_FALSE(should_damage);
  ASSERT_TRUE(sessions.write_blocks(0, 1, 'c'));
  sessions.crash_gateway(0);
  EXPECT_EQ(sessions.read_block(1, 0), is_acknowledged ? 'b' : 'a');
  EXPECT_EQ(sessions.read_block(1, 1), 'c');
  EXPECT_GT(sessions.simulator.get_event_count("lanes.damaged_slice_refused"), 0);
}

}  // namespace
}  // namespace strew
