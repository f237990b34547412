// Batches that are coded 3+9. The cluster has 12 disks, so every lane has all of them.
#include <random>

#include "tests/simulation/harness/disk_filler.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

ClusterSettings make_low_rate_settings(uint64_t disk_bytes) {
  ClusterSettings settings{.machine_count = 12, .disk_bytes = disk_bytes, .gateway_count = 3, .volume_count = 1};
  settings.simulator.disk_latency = {20us, 50us};
  settings.gateway.volume = {};
  return settings;
}

class LowRateBatchTest : public SessionFixture {
 protected:
  static constexpr size_t kBlockCount = 4;

  explicit LowRateBatchTest(uint64_t disk_bytes = 256 * kMiB) : SessionFixture(make_low_rate_settings(disk_bytes)) {}

  void SetUp() override {
    SessionFixture::SetUp();
    session = open_session(owner, 0).value();
    ASSERT_TRUE(write_at_owner('a'));
    simulator.run_for(1s);
  }

  Result<> write_at_owner(char value, size_t block_count = kBlockCount) {
    return owner.run(session->write(0, make_block(value, block_count)));
  }
  // Returns the batches that were sealed until the acknowledgement, and how many of them are coded 3+9.
  std::pair<int, int> count_batches_of_write(char value, size_t block_count = kBlockCount) {
    const uint64_t batch_count = simulator.get_event_count("journal.batch_sealed");
    const uint64_t low_rate_count = count_low_rate_batches();
    EXPECT_TRUE(write_at_owner(value, block_count));
    return {simulator.get_event_count("journal.batch_sealed") - batch_count, count_low_rate_batches() - low_rate_count};
  }
  uint64_t count_low_rate_batches() const { return simulator.get_event_count("journal.low_rate_batch_sealed"); }
  void crash_owner() {
    session.reset();
    cluster.crash(cluster.get_member(ClusterMember::Role::kGateway, 0), true);
  }
  // Only the first slice_count nodes get the write.
  void crash_owner_during_write(char value, size_t slice_count) {
    for (size_t index = slice_count; index < kFragmentCount; ++index) {
      simulator.get_network().partition(owner, cluster.get_node(index).process);
    }
    const uint64_t low_rate_count = count_low_rate_batches();
    {
      TaskScope write(owner);
      write.spawn(session->write(0, make_block(value, kBlockCount)));
      simulator.run_for(5ms);
    }
    ASSERT_EQ(count_low_rate_batches(), low_rate_count + 1);
    crash_owner();
  }
  SimulatedDisk& get_disk(size_t index) { return SimulatedCluster::get_disk(cluster.get_node(index), 0); }

  SimulatedProcess& owner = get_gateway(0);
  std::unique_ptr<Session> session;
};

TEST_F(LowRateBatchTest, OnlyMediumWritesAreCodedWithTheLowRate) {
  EXPECT_EQ(count_batches_of_write('b', 1), std::pair(1, 0));
  EXPECT_EQ(count_batches_of_write('c', 2), std::pair(1, 1));
  EXPECT_EQ(count_batches_of_write('d', 16), std::pair(1, 1));
  EXPECT_EQ(count_batches_of_write('e', 17), std::pair(2, 0));
}

TEST_F(LowRateBatchTest, PausedMemberDelaysOneWriteBriefly) {
  cluster.get_node(5).process.pause();
  const Duration start_time = simulator.get_time();
  EXPECT_EQ(count_batches_of_write('b'), std::pair(2, 1));
  EXPECT_LT(simulator.get_time() - start_time, 2ms);
  EXPECT_EQ(count_batches_of_write('c'), std::pair(2, 0));

  cluster.get_node(5).process.resume();
  simulator.run_for(10ms);
  ASSERT_TRUE(write_at_owner('d'));
  EXPECT_EQ(count_batches_of_write('e'), std::pair(1, 1));
}

TEST_F(LowRateBatchTest, DenseBatchesAreEachOthersMarkers) {
  const uint64_t initial_count = count_low_rate_batches();
  owner.run([&]() -> Task<> {
    std::mt19937 random(1);
    TaskScope writes(owner);
    for (int count = 0; count < 2000; ++count) {
      writes.spawn(session->write(count % 1000 * kBlockBytes, make_block('b')));
      co_await sleep_for(std::chrono::ceil<Duration>(250us * std::exponential_distribution()(random)));
    }
    co_await writes.join();
  });
  EXPECT_GT(simulator.get_event_count("journal.batch_sealed"), 200);
  EXPECT_LT(count_low_rate_batches() - initial_count, 20);
}

TEST_F(LowRateBatchTest, WriteWithoutAMarkerSurvivesFiveRollbacksAndFourMachinesDown) {
  std::map<size_t, SimulatedDisk::Snapshot> copies;
  for (size_t index = 0; index < 5; ++index) copies[index] = get_disk(index).take_snapshot();
  ASSERT_EQ(count_batches_of_write('b'), std::pair(1, 1));
  session.reset();
  for (ClusterMember& member : cluster.get_members()) cluster.crash(member, true);
  for (const auto& [index, copy] : copies) get_disk(index).restore_snapshot(copy);
  cluster.start_all();
  crash_nodes({8, 9, 10, 11});
  ASSERT_TRUE(wait_for_event("controller.journal_decided"));
  EXPECT_EQ(simulator.get_event_count("controller.disk_rolled_back"), 0);
  EXPECT_EQ(read_block(1, kBlockCount - 1), 'b');
}

TEST_F(LowRateBatchTest, BatchWithTwoSlicesIsDiscarded) {
  crash_owner_during_write('b', 2);
  crash_nodes({8, 9, 10, 11});
  EXPECT_EQ(read_block(1, 0), 'a');
  EXPECT_EQ(simulator.get_event_count("recovery.undecided"), 0);
}

TEST_F(LowRateBatchTest, KeptBatchWithThreeSlicesSurvivesFourDiskLossesBeforeItsAdoption) {
  crash_owner_during_write('b', 3);
  crash_nodes({9, 10, 11});
  ASSERT_EQ(read_block(1, 0), 'b');
  ASSERT_EQ(simulator.get_event_count("volume.adopted"), 0);
  EXPECT_EQ(simulator.get_event_count("recovery.spare_stored"), 4);

  crash_gateway(1);
  crash_gateway(2);
  erase_nodes({0, 1, 2, 3});
  cluster.start_all();
  simulator.run_for(90s);
  EXPECT_EQ(read_block(1, kBlockCount - 1), 'b');
}

// The takeover finds no space for spare slices. No gateway runs while the disks are filled.
class LowRateBatchOnFullDisksTest : public LowRateBatchTest {
 protected:
  LowRateBatchOnFullDisksTest() : LowRateBatchTest(16 * kMiB) {}

  void SetUp() override {
    LowRateBatchTest::SetUp();
    crash_gateway(1);
    crash_gateway(2);
  }

  // The fragments have serials above the volume's watermark, so sweep keeps them.
  void fill_disks() {
    const ChunkId first_id{.volume = cluster.get_volumes()[0].id, .epoch = 1000};
    for (const ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
      ASSERT_TRUE(is_success(filler.start_filling(node, 1h, first_id)));
    }
    simulator.run_for(5s);
  }
  void start_gateway(size_t index) { cluster.start(cluster.get_member(ClusterMember::Role::kGateway, index)); }

  DiskFiller filler{cluster};
};

TEST_F(LowRateBatchOnFullDisksTest, AcknowledgedWriteIsKeptWithThreeKnownSlices) {
  std::map<size_t, SimulatedDisk::Snapshot> copies;
  for (size_t index = 0; index < 5; ++index) copies[index] = get_disk(index).take_snapshot();
  ASSERT_EQ(count_batches_of_write('b'), std::pair(1, 1));
  crash_owner();
  crash_nodes({0, 1, 2, 3, 4});
  for (const auto& [index, copy] : copies) get_disk(index).restore_snapshot(copy);
  start_nodes({0, 1, 2, 3, 4});
  simulator.run_for(5s);
  fill_disks();
  crash_nodes({8, 9, 10, 11});
  start_gateway(1);
  ASSERT_TRUE(wait_for_event("recovery.spare_failed"));
  // The takeover cannot tell it from an unacknowledged write that only 3 machines have.
  EXPECT_FALSE(read_block(1, kBlockCount - 1));
  start_nodes({8, 9, 10, 11});
  EXPECT_EQ(read_block(1, kBlockCount - 1), 'b');
}

// No restarted node proves that the write was never acknowledged, and the storage under the disks is full.
class UnprotectedBatchTest : public LowRateBatchOnFullDisksTest {
 protected:
  void take_over_without_space() {
    crash_owner_during_write('b', 4);
    crash_nodes({4, 5, 6, 7, 8, 9, 10, 11});
    start_nodes({4, 5, 6, 7, 8});
    simulator.run_for(5s);
    set_out_of_space(true);
    start_gateway(1);
    ASSERT_TRUE(wait_for_event("recovery.spare_failed"));
  }
  void set_out_of_space(bool is_out_of_space) {
    for (size_t index = 0; index < kFragmentCount; ++index)
      get_disk(index).set_faults({.is_out_of_space = is_out_of_space});
  }
  Result<char> read_after_loss_of_holders() {
    crash_gateway(1);
    crash_nodes({0, 1, 2, 3});
    set_out_of_space(false);
    start_nodes({9, 10, 11});
    start_gateway(2);
    simulator.run_for(30s);
    return read_block(2, 0);
  }
};

TEST_F(UnprotectedBatchTest, WriteIsNotServedWithoutItsSpares) {
  take_over_without_space();
  EXPECT_EQ(read_block(1, kBlockCount), 0);
  EXPECT_FALSE(read_block(1, 0));
  EXPECT_EQ(read_after_loss_of_holders(), 'a');
}

TEST_F(UnprotectedBatchTest, WriteIsServedOnceItsSparesFit) {
  take_over_without_space();
  ASSERT_TRUE(wait_for_event("recovery.undecided"));
  simulator.run_for(10s);
  set_out_of_space(false);
  EXPECT_EQ(read_block(1, 0), 'b');
  EXPECT_EQ(read_after_loss_of_holders(), 'b');
}

TEST_F(LowRateBatchOnFullDisksTest, UnacknowledgedWriteWithThreeSlicesIsDiscardedByEveryTakeover) {
  crash_owner_during_write('b', 3);
  fill_disks();
  start_gateway(1);
  ASSERT_TRUE(wait_for_event("recovery.spare_failed"));
  EXPECT_EQ(read_block(1, 0), 'a');

  crash_gateway(1);
  crash_nodes({8, 9, 10, 11});
  start_gateway(2);
  simulator.run_for(20s);
  EXPECT_EQ(read_block(2, 0), 'a');
}

}  // namespace
}  // namespace strew
