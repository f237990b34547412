// A disk that works again after I/O errors is used again, without a restart of its node.
#include "tests/simulation/harness/status_monitor.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

constexpr DiskFaults kAllIoFails{.read_error_probability = 1, .write_error_probability = 1};

class DiskReopeningTest : public SessionFixture {
 protected:
  DiskReopeningTest() : SessionFixture({.machine_count = 12, .volume_count = 1}) {}

  void SetUp() override {
    SessionFixture::SetUp();
    ASSERT_TRUE(is_success(write_blocks(0, 0, 'a', 64)));
    simulator.run_for(2s);
  }

  SimulatedDisk& get_disk(size_t node_index) { return SimulatedCluster::get_disk(cluster.get_node(node_index), 0); }
  uint64_t count_reopenings() const { return simulator.get_event_count("disk.reopened"); }

  void fail_disks(size_t disk_count, Duration duration) {
    for (size_t index = 0; index < disk_count; ++index) get_disk(index).set_faults(kAllIoFails);
    simulator.run_for(duration);
    EXPECT_EQ(cluster.call_api("GET", "/v1/status").value().at("disk_counts").at("failed"), disk_count);
    for (size_t index = 0; index < disk_count; ++index) get_disk(index).set_faults({});
  }

  void expect_full_redundancy() {
    EXPECT_TRUE(is_success(wait_for_health(cluster, "ok")));
    EXPECT_TRUE(is_success(verify_chunks(cluster)));
  }

  StatusMonitor monitor{cluster};
};

TEST_F(DiskReopeningTest, DataOfFiveFailedDisksReturnsWithThem) {
  ASSERT_TRUE(is_success(write_blocks(0, 100, 'b')));
  fail_disks(5, 5s);
  crash_gateway(0);
  simulator.run_for(10s);
  EXPECT_EQ(count_reopenings(), 5);
  EXPECT_EQ(read_block(1, 0), 'a');
  EXPECT_EQ(read_block(1, 100), 'b');
  cluster.start_all();
  expect_full_redundancy();
}

TEST_F(DiskReopeningTest, LongFailureUsesOneReopening) {
  fail_disks(1, 200s);
  simulator.run_for(10s);
  EXPECT_EQ(count_reopenings(), 1);
  expect_full_redundancy();
}

TEST_F(DiskReopeningTest, DiskThatReturnsWithOlderContentIsRepaired) {
  const SimulatedDisk::Snapshot copy = get_disk(0).take_snapshot();
  ASSERT_TRUE(is_success(write_blocks(0, 64, 'b', 64)));
  simulator.run_for(10s);
  fail_disks(1, 3s);
  get_disk(0).restore_snapshot(copy);
  ASSERT_TRUE(wait_for_event("controller.disk_rolled_back"));
  expect_full_redundancy();
}

// No generation shows this rollback, so only the check that follows a registration can find it.
TEST_F(DiskReopeningTest, DiskThatHasLostItsLastWritesIsRepaired) {
  const SimulatedDisk::Snapshot copy = get_disk(0).take_snapshot();
  ASSERT_TRUE(is_success(write_blocks(0, 64, 'b', 64)));
  simulator.run_for(20ms);
  fail_disks(1, 3s);
  get_disk(0).restore_snapshot(copy);
  ASSERT_TRUE(wait_for_event("repair.restarted_disk_checked"));
  expect_full_redundancy();
}

TEST_F(DiskReopeningTest, DiskWhoseWritesKeepFailingIsGivenUp) {
  get_disk(0).set_faults({.write_error_probability = 1});
  simulator.run_for(400s);  // A sixth reopening would follow after 315 s.
  EXPECT_EQ(count_reopenings(), 5);
  EXPECT_EQ(simulator.get_event_count("controller.disk_rejoined"), 0);
}

TEST_F(DiskReopeningTest, RemovedDiskIsNotReopened) {
  get_disk(0).set_faults(kAllIoFails);
  remove_failed_disks();
  simulator.run_for(2s);
  get_disk(0).set_faults({});
  simulator.run_for(60s);
  EXPECT_EQ(count_reopenings(), 0);
}

}  // namespace
}  // namespace strew
