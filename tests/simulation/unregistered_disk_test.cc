// Status does not count the fragments of a disk whose node has restarted and reaches no controller.
#include "tests/simulation/harness/status_monitor.h"
#include "tests/simulation/session_fixture.h"
#include "tests/unit/node/memory_registration_cache.h"

namespace strew {
namespace {

constexpr size_t kMachineCount = 12;

class UnregisteredDiskTest : public SessionFixture {
 protected:
  explicit UnregisteredDiskTest(std::shared_ptr<RegistrationCache> cache = nullptr)
      : SessionFixture(make_settings(std::move(cache))) {}

  static ClusterSettings make_settings(std::shared_ptr<RegistrationCache> cache) {
    ClusterSettings settings{.machine_count = kMachineCount, .gateway_count = 1, .volume_count = 1};
    settings.controller.machine_grace_period = 300s;
    settings.node.disk.registration_cache = std::move(cache);
    return settings;
  }

  // The node returns with a copy of its disk from before the write of a chunk.
  void restart_with_old_disk(ClusterMember& node) {
    SimulatedDisk& disk = SimulatedCluster::get_disk(node, 0);
    const SimulatedDisk::Snapshot copy = disk.take_snapshot();
    ASSERT_TRUE(is_success(write_blocks(0, 0, 'a', 64)));
    simulator.run_for(2s);
    ASSERT_EQ(get_tolerated_failure_count(), 4);
    cluster.crash(node);
    disk.restore_snapshot(copy);
    partition_from_controllers(node.process);
    cluster.start(node);
  }

  size_t get_tolerated_failure_count() {
    return cluster.call_api("GET", "/v1/status").value().at("tolerated_failure_count");
  }

  void expect_read_after_tolerated_failures() {
    simulator.run_for(10s);
    const size_t tolerated_count = get_tolerated_failure_count();
    EXPECT_EQ(tolerated_count, 3);
    for (size_t index = kMachineCount - tolerated_count; index < kMachineCount; ++index) crash_nodes({index});
    for (uint64_t block = 0; block < 64; block += 8) EXPECT_EQ(read_block(0, block).value_or(0), 'a');
  }

  StatusMonitor monitor{cluster};
};

class ResumedDiskTest : public UnregisteredDiskTest {
 protected:
  ResumedDiskTest() : UnregisteredDiskTest(std::make_shared<MemoryRegistrationCache>()) {}
};

TEST_F(UnregisteredDiskTest, IsNotCountedAlthoughItsNodeAnswersRelayedProbes) {
  ASSERT_NO_FATAL_FAILURE(restart_with_old_disk(cluster.get_node(0)));
  expect_read_after_tolerated_failures();
}

TEST_F(UnregisteredDiskTest, IsNotCountedByANewLeader) {
  ASSERT_NO_FATAL_FAILURE(restart_with_old_disk(cluster.get_node(0)));
  simulator.run_for(5s);
  cluster.crash(cluster.find_leader());
  expect_read_after_tolerated_failures();
}

TEST_F(ResumedDiskTest, OldCopyIsNotCounted) {
  ASSERT_NO_FATAL_FAILURE(restart_with_old_disk(cluster.get_node(0)));
  ASSERT_TRUE(wait_for_event("disk.registration_resumed"));
  expect_read_after_tolerated_failures();
}

TEST_F(ResumedDiskTest, OldCopyIsRepairedAndCountedAfterItsRegistration) {
  ASSERT_NO_FATAL_FAILURE(restart_with_old_disk(cluster.get_node(0)));
  ASSERT_TRUE(wait_for_event("disk.registration_resumed"));
  simulator.run_for(10s);
  simulator.get_network().heal();
  EXPECT_TRUE(is_success(wait_for_health(cluster, "ok")));
  EXPECT_EQ(get_tolerated_failure_count(), 4);
  EXPECT_TRUE(is_success(verify_chunks(cluster)));
}

}  // namespace
}  // namespace strew
