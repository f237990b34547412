// What sweep costs after restarts, and what it still reclaims without its rotation.
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

class SweepTest : public SessionFixture {
 protected:
  SweepTest() : SessionFixture(make_settings()) {}

  static ClusterSettings make_settings() {
    ClusterSettings settings{.machine_count = 12, .gateway_count = 1, .volume_count = 1};
    settings.node.sweep_rotation_interval = 24h;
    settings.gateway.volume.sweep_interval = 60s;
    return settings;
  }

  void restart_member(ClusterMember& member) {
    cluster.crash(member);
    cluster.start(member);
    simulator.run_for(10s);
  }
};

TEST_F(SweepTest, LeaderChangeScansNoIndexAndRestartsPullNoRoutineRecord) {
  const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
  ASSERT_TRUE(write_blocks(0, 0, 'a', 128));
  simulator.run_for(70s);
  const uint64_t scan_count = simulator.get_event_count("sweep.index_scanned");
  const uint64_t pulled_bytes = simulator.get_event_count("sweep.bytes_pulled");
  ASSERT_GT(scan_count, 0);
  ASSERT_GT(pulled_bytes, 0);
  restart_member(cluster.find_leader());
  EXPECT_EQ(simulator.get_event_count("sweep.index_scanned"), scan_count);
  restart_member(cluster.get_node(0));
  EXPECT_EQ(simulator.get_event_count("sweep.bytes_pulled"), pulled_bytes);
}

TEST_F(SweepTest, NodeThatMissedAGatewayCrashAndALeaderChangeDeletesItsGarbage) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 128));
  simulator.run_for(70s);
  crash_nodes({0});
  ASSERT_TRUE(write_blocks(0, 0, 'b', 128));
  restart_member(cluster.get_member(ClusterMember::Role::kGateway, 0));
  restart_member(cluster.find_leader());
  const uint64_t swept_count = simulator.get_event_count("fragments.swept");
  start_nodes({0});
  EXPECT_TRUE(is_success(cluster.wait_until([&] { return check_no_leaked_space(cluster); }, 20s)));
  EXPECT_GT(simulator.get_event_count("fragments.swept"), swept_count);
}

}  // namespace
}  // namespace strew
