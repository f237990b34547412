// Takeovers on disks with a high latency or a low bandwidth. All machines are up.
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

constexpr uint64_t kWriteBlocks = 64;

ClusterSettings make_slow_disk_settings() {
  ClusterSettings settings{.machine_count = 12, .disk_bytes = 2 * kGiB, .volume_count = 2, .volume_bytes = 64 * kMiB};
  settings.node = {};
  settings.gateway = {};
  settings.gateway.volume.journal.max_length_bytes = 96 * kMiB;
  return settings;
}

// Gateway 0 owns the first volume, and gateway 1 the second.
class SlowDiskTakeoverTest : public SessionFixture {
 protected:
  SlowDiskTakeoverTest() : SessionFixture(make_slow_disk_settings()) {}

  void set_disk_faults(const DiskFaults& faults) {
    for (const ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
      SimulatedCluster::get_disk(node, 0).set_faults(faults);
    }
  }
  void fill_journal(size_t index, uint64_t size_bytes) {
    const std::unique_ptr<Session> session = open_session(get_gateway(index), index).value();
    const Buffer data = make_block('a', kWriteBlocks);
    for (uint64_t offset = 0; offset < size_bytes; offset += data.size()) {
      ASSERT_TRUE(is_success(get_gateway(index).run(session->write(offset, data))));
    }
    ASSERT_EQ(simulator.get_event_count("flush.blocks_written"), 0);
  }
  bool wait_for_adoption(Duration timeout) {
    return simulator.run_until([&] { return simulator.get_event_count("volume.adopted") > 0; }, timeout);
  }
  void restart_owner() {
    crash_gateway(0);
    cluster.start(cluster.get_member(ClusterMember::Role::kGateway, 0));
  }
};

TEST_F(SlowDiskTakeoverTest, InterleavedSlicesAreReadConcurrently) {
  {
    const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
    const std::unique_ptr<Session> neighbor = open_session(get_gateway(1), 1).value();
    for (uint64_t block = 0; block < 256; ++block) {
      ASSERT_TRUE(get_gateway(0).run(session->write(block * kBlockBytes, make_block('a'))));
      ASSERT_TRUE(get_gateway(1).run(neighbor->write(0, make_block('b', 40))));
    }
  }
  set_disk_faults({.extra_latency = 10ms});
  restart_owner();
  EXPECT_TRUE(wait_for_adoption(1500ms));
  EXPECT_EQ(read_block(0, 255).value_or(0), 'a');
}

// A full page would take 32 s.
TEST_F(SlowDiskTakeoverTest, PagesArriveWithinTheirTimeout) {
  fill_journal(0, 16 * kMiB);
  set_disk_faults({.bytes_per_second = 64 * kKiB});
  restart_owner();
  EXPECT_TRUE(simulator.run_until([&] { return simulator.get_event_count("controller.journal_decided") > 0; }, 90s));
}

// The disks need 27 s to read the journal and to store it again.
TEST_F(SlowDiskTakeoverTest, AdoptionRunsAtTheBandwidthOfTheDisks) {
  fill_journal(0, 12 * kMiB);
  set_disk_faults({.bytes_per_second = 125'000});
  restart_owner();
  EXPECT_TRUE(wait_for_adoption(40s));
  EXPECT_EQ(simulator.get_event_count("controller.takeover_started"), 1);
}

// Steps of 32 KiB would take 26 s.
TEST_F(SlowDiskTakeoverTest, ReadStepsGrowDespiteHighLatency) {
  fill_journal(0, 32 * kMiB);
  set_disk_faults({.extra_latency = 200ms});
  restart_owner();
  EXPECT_TRUE(simulator.run_until([&] { return simulator.get_event_count("controller.journal_decided") > 0; }, 12s));
}

TEST_F(SlowDiskTakeoverTest, CarryWindowGrowsDespiteHighLatency) {
  fill_journal(0, 32 * kMiB);
  set_disk_faults({.extra_latency = 200ms});
  restart_owner();
  ASSERT_TRUE(simulator.run_until([&] { return simulator.get_event_count("flush.blocks_carried") > 0; }, 60s));
  EXPECT_TRUE(wait_for_adoption(12s));
}

// The two journals together exceed the length limit.
TEST_F(SlowDiskTakeoverTest, RecovererServesItsOwnVolumeAndIsNotReplaced) {
  fill_journal(0, 40 * kMiB);
  fill_journal(1, 40 * kMiB);
  const std::unique_ptr<Session> session = open_session(get_gateway(1), 1).value();
  set_disk_faults({.bytes_per_second = 256 * kKiB});
  crash_gateway(0);
  Duration max_latency{};
  for (const Duration end_time = simulator.get_time() + 100s; simulator.get_time() < end_time;) {
    const Duration start_time = simulator.get_time();
    ASSERT_TRUE(is_success(get_gateway(1).run(session->write(0, make_block('b', 8)))));
    max_latency = std::max(max_latency, simulator.get_time() - start_time);
    simulator.run_for(300ms);
  }
  EXPECT_LT(to_seconds(max_latency), 2);
  EXPECT_EQ(simulator.get_event_count("volume.adopted"), 1);
  EXPECT_EQ(simulator.get_event_count("controller.takeover_started"), 1);
  EXPECT_EQ(read_block(1, 40 * kMiB / kBlockBytes - 1).value_or(0), 'a');
}

}  // namespace
}  // namespace strew
