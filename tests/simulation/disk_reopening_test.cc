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

// A disk fails after its grace period if some of its operations hang, however many others complete.
class HungDiskTest : public SessionFixture {
 protected:
  static constexpr uint64_t kBlockCount = 1024;
  // The grace period, the age at which an operation is overdue, and the delay of the first one and of the heartbeat.
  static constexpr Duration kDetectionTimeout = 30s + 5s + 5s;

  static ClusterSettings make_settings() {
    ClusterSettings settings{.machine_count = 12, .volume_count = 1, .volume_bytes = kBlockCount * kBlockBytes};
    settings.controller.disk_grace_period = 30s;
    return settings;
  }

  HungDiskTest() : SessionFixture(make_settings()) {}

  void SetUp() override {
    SessionFixture::SetUp();
    for (uint64_t block = 0; block < kBlockCount; block += 128)
      ASSERT_TRUE(is_success(write_blocks(0, block, 'a', 128)));
    simulator.run_for(2s);
    session = open_session(get_gateway(0), 0).value();
  }

  SimulatedDisk& get_disk() { return SimulatedCluster::get_disk(cluster.get_node(0), 0); }
  uint64_t count_failures() const { return simulator.get_event_count("controller.disk_failed"); }

  void start_reads() {
    load.spawn([this]() -> Task<> {
      while (true) {
        const uint64_t block = get_gateway(0).generate_random() % kBlockCount;
        EXPECT_TRUE(co_await session->read(block * kBlockBytes, kBlockBytes));
        co_await sleep_for(20ms);
      }
    });
  }
  void start_writes() {
    load.spawn([this]() -> Task<> {
      while (true) {
        EXPECT_TRUE(co_await session->write(0, make_block('b')));
        co_await sleep_for(100ms);
      }
    });
  }
  void expect_failure_and_return(Duration timeout) {
    EXPECT_TRUE(simulator.run_until([&] { return count_failures() == 1; }, timeout));
    simulator.run_for(20s);
    EXPECT_EQ(simulator.get_event_count("controller.disk_rejoined"), 0);
    get_disk().set_faults({});
    EXPECT_TRUE(wait_for_event("controller.disk_rejoined"));
    EXPECT_TRUE(is_success(wait_for_health(cluster, "ok")));
  }

  std::unique_ptr<Session> session;
  TaskScope load{get_gateway(0)};
};

TEST_F(HungDiskTest, HungWritesFailADiskThatIsRead) {
  start_reads();
  get_disk().set_faults({.are_writes_hung = true});
  expect_failure_and_return(kDetectionTimeout);
}

TEST_F(HungDiskTest, HungReadsFailADiskThatIsWritten) {
  start_writes();
  get_disk().set_faults({.are_reads_hung = true});
  expect_failure_and_return(kDetectionTimeout);
}

TEST_F(HungDiskTest, HungReadsFailADiskWhoseSuperblockWorks) {
  start_reads();
  get_disk().set_faults({.are_reads_hung = true, .min_hung_offset = 8 * kBlockBytes});
  expect_failure_and_return(kDetectionTimeout);
}

TEST_F(HungDiskTest, HungPreallocationFailsADiskThatOpens) {
  crash_nodes({0});
  get_disk().set_faults({.are_preallocations_hung = true});
  start_nodes({0});
  expect_failure_and_return(kDetectionTimeout + 30s);
}

TEST_F(HungDiskTest, HangWithinTheGracePeriodFailsNoDisk) {
  start_reads();
  get_disk().set_faults({.are_writes_hung = true});
  simulator.run_for(25s);
  get_disk().set_faults({});
  simulator.run_for(30s);
  EXPECT_EQ(count_failures(), 0);
}

}  // namespace
}  // namespace strew
