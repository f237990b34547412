// Disks that lose a part of their content. Unless a test says otherwise no scrub runs, so nothing else finds the
// damage.
#include "chunk/read/verifier.h"
#include "node/disk/superblock.h"
#include "tests/simulation/harness/stripe_corruptor.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

constexpr size_t kChunkCount = 8;
constexpr size_t kChunkBlockCount = 64;

class DiskDamageTest : public SessionFixture {
 protected:
  explicit DiskDamageTest(size_t machine_count = 12, Duration scrub_period = PlacementSettings().scrub_period)
      : SessionFixture(make_settings(machine_count, scrub_period)) {}
  explicit DiskDamageTest(ClusterSettings settings) : SessionFixture(std::move(settings)) {}

  // A merge rewrites chunks, which would hide the damage.
  static ClusterSettings make_settings(size_t machine_count, Duration scrub_period) {
    ClusterSettings settings{.machine_count = machine_count, .gateway_count = 1, .volume_count = 1};
    settings.gateway.volume.merge_bytes_per_second = 0;
    settings.controller.placement.scrub_period = scrub_period;
    return settings;
  }

  void write_chunks() {
    for (size_t index = 0; index < kChunkCount; ++index) {
      ASSERT_TRUE(write_blocks(0, index * kChunkBlockCount, static_cast<char>('a' + index), kChunkBlockCount));
    }
  }
  void expect_readable_chunks() {
    for (size_t block = 0; block < kChunkCount * kChunkBlockCount; block += kChunkBlockCount / kDataFragmentCount) {
      EXPECT_EQ(read_block(0, block), static_cast<char>('a' + (block / kChunkBlockCount)));
    }
  }
  SimulatedDisk& get_disk(size_t node_index) { return SimulatedCluster::get_disk(cluster.get_node(node_index), 0); }
  // Returns the offset of the disk's first sector with data of the chunk.
  std::optional<uint64_t> find_data_sector(size_t node_index, size_t chunk_index) {
    const auto content = static_cast<uint8_t>('a' + chunk_index);
    std::set<std::string_view> first_sectors;
    for (const auto& [id, fragments] : observer_.get_chunks()) {
      for (size_t index = 0; index < kDataFragmentCount; ++index) {
        if (fragments[index].empty() || observer_.decrypt_fragment(id, index).data()[0] != content) continue;
        first_sectors.insert(to_string_view(fragments[index].span().first(kBlockBytes)));
      }
    }
    for (const auto& [index, block] : get_disk(node_index).take_snapshot()) {
      if (first_sectors.contains(to_string_view(block))) return index * kBlockBytes;
    }
    return std::nullopt;
  }
  // Damages one fragment of each chunk, each on another of the disks after the first.
  void damage_each_chunk(const std::function<void(SimulatedDisk&, uint64_t offset)>& damage) {
    std::set<size_t> damaged_chunks;
    for (size_t index = 1; index < cluster.get_settings().machine_count; ++index) {
      for (size_t chunk_index = 0; chunk_index < kChunkCount; ++chunk_index) {
        if (damaged_chunks.contains(chunk_index)) continue;
        const std::optional<uint64_t> offset = find_data_sector(index, chunk_index);
        if (!offset) continue;
        damage(get_disk(index), *offset);
        damaged_chunks.insert(chunk_index);
        break;
      }
    }
    ASSERT_GT(damaged_chunks.size(), kParityFragmentCount);
  }
  void flip_bit_in_each_chunk() {
    damage_each_chunk([](SimulatedDisk& disk, uint64_t offset) { disk.flip_bit(offset); });
  }
  void roll_back_first_disk_over_writes() {
    ASSERT_TRUE(write_blocks(0, 1000, 'z'));
    SimulatedDisk::Snapshot snapshot = get_disk(0).take_snapshot();
    write_chunks();
    simulator.run_for(100ms);
    crash_nodes({0});
    get_disk(0).restore_snapshot(std::move(snapshot));
    start_nodes({0});
  }

 private:
  StripeCorruptor observer_{cluster};
};

TEST_F(DiskDamageTest, ChunksLostInAnUndetectedRollbackAreRepairedBeforeHealthIsOk) {
  roll_back_first_disk_over_writes();
  simulator.run_for(100ms);
  ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
  EXPECT_TRUE(is_success(verify_chunks(cluster)));
  EXPECT_EQ(simulator.get_event_count("controller.disk_rolled_back"), 0);
}

TEST_F(DiskDamageTest, RestartOfAllDisksReconcilesNoIntactRange) {
  write_chunks();
  simulator.run_for(10s);
  for (ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) cluster.crash(node, true);
  for (ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
    cluster.start(node);
    simulator.run_for(100ms);
  }
  simulator.run_for(5s);
  EXPECT_EQ(simulator.get_event_count("repair.restarted_disk_checked"), 12);
  EXPECT_EQ(simulator.get_event_count("repair.restarted_range_queued"), 0);
}

TEST_F(DiskDamageTest, DamageThatVerificationFindsIsRepaired) {
  write_chunks();
  flip_bit_in_each_chunk();
  const VerifyReport report = cluster.get_admin().run(
      verify_volumes(cluster.get_admin(), cluster.get_admin_rpc(), cluster.get_admin_controller(),
                     {cluster.get_volumes().front().id}, {.reports_damage = true}));
  EXPECT_GT(report.damaged_chunk_count, kParityFragmentCount);
  ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
  EXPECT_TRUE(is_success(verify_chunks(cluster)));
}

TEST_F(DiskDamageTest, DisksOnAFullFileSystemServeReadsThroughATakeoverAndThenTakeWritesAgain) {
  write_chunks();
  for (size_t index = 0; index < 12; ++index) get_disk(index).set_faults({.is_out_of_space = true});
  EXPECT_FALSE(write_blocks(0, 900, 'y', kChunkBlockCount));
  expect_readable_chunks();
  crash_gateway(0);
  cluster.start_all();
  simulator.run_for(10s);
  expect_readable_chunks();
  for (size_t index = 0; index < 12; ++index) get_disk(index).set_faults({});
  ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
  EXPECT_TRUE(is_success(write_blocks(0, 900, 'y', kChunkBlockCount)));
  EXPECT_EQ(simulator.get_event_count("controller.disk_failed"), 0);
}

class RebuildDamageTest : public DiskDamageTest {
 protected:
  RebuildDamageTest() : DiskDamageTest(13) {}
};

TEST_F(RebuildDamageTest, UnreadableSectorsOnMostDisksFailNoDiskAndLoseNothingInARebuild) {
  write_chunks();
  damage_each_chunk(&SimulatedDisk::make_unreadable);
  get_disk(0).set_faults({.is_missing = true});
  simulator.run_for(5s);
  expect_readable_chunks();
  EXPECT_TRUE(is_success(cluster.wait_until([this] { return verify_chunks(cluster); }, 30s)));
  EXPECT_GT(simulator.get_event_count("disk.sector_unreadable"), kParityFragmentCount);
  EXPECT_EQ(simulator.get_event_count("controller.disk_failed"), 1);
}

// The cleanup is delayed, as by a pending move, so a former home keeps its fragments.
class FormerHomeDamageTest : public DiskDamageTest {
 protected:
  FormerHomeDamageTest() : DiskDamageTest(make_delayed_settings()) {}

  static ClusterSettings make_delayed_settings() {
    ClusterSettings settings = make_settings(13, PlacementSettings().scrub_period);
    settings.controller.placement.cleanup_interval = 1h;
    settings.node.disk.generation_interval = 1h;  // The rollback falls within one generation.
    return settings;
  }

  void set_draining(size_t node_index, bool is_draining) {
    const std::string path = fmt::format("/v1/machines/node{}", node_index);
    ASSERT_TRUE(cluster.call_api("PATCH", path, {{"is_draining", is_draining}}));
  }
};

TEST_F(FormerHomeDamageTest, RollbackToAnotherFragmentIndexOfTheSameChunksIsRepairedBeforeHealthIsOk) {
  write_chunks();
  set_draining(0, true);
  simulator.run_for(30s);
  SimulatedDisk::Snapshot snapshot = get_disk(0).take_snapshot();
  const uint64_t written_bytes = simulator.get_event_count("repair.written_bytes");
  set_draining(0, false);
  set_draining(1, true);
  simulator.run_for(1s);
  ASSERT_GT(simulator.get_event_count("repair.written_bytes"), written_bytes);
  ASSERT_EQ(simulator.get_event_count("repair.move_committed"), simulator.get_event_count("repair.move_recorded"));
  crash_nodes({0});
  get_disk(0).restore_snapshot(std::move(snapshot));
  start_nodes({0});
  simulator.run_for(100ms);
  ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
  EXPECT_TRUE(is_success(verify_chunks(cluster)));
  EXPECT_EQ(simulator.get_event_count("controller.disk_rolled_back"), 0);
}

class ScrubDamageTest : public DiskDamageTest {
 protected:
  static constexpr Duration kScrubPeriod = 100s;

  ScrubDamageTest() : DiskDamageTest(12, kScrubPeriod) {}

  void flip_bits_on_first_disk() {
    for (size_t chunk_index = 0; chunk_index < kChunkCount; ++chunk_index) {
      if (const std::optional<uint64_t> offset = find_data_sector(0, chunk_index)) get_disk(0).flip_bit(*offset);
    }
    ASSERT_FALSE(verify_chunks(cluster));
  }
  void partition_first_node(size_t peer_count) {
    for (size_t index = 1; index <= peer_count; ++index)
      simulator.get_network().partition(cluster.get_node(0).process, cluster.get_node(index).process);
  }
};

// The controller hears every node, but no task reaches 8 disks during the first pass.
TEST_F(ScrubDamageTest, FailedScrubsAreRepeatedByTheNextLeaderBeforeTheNextPass) {
  write_chunks();
  flip_bit_in_each_chunk();
  for (size_t first = 0; first < 6; ++first) {
    for (size_t second = 6; second < 12; ++second) {
      simulator.get_network().partition(cluster.get_node(first).process, cluster.get_node(second).process);
    }
  }
  simulator.run_for(kScrubPeriod + 25s);
  cluster.crash(cluster.find_leader());
  cluster.start_all();
  simulator.get_network().heal();
  simulator.run_for(kScrubPeriod / 4);
  EXPECT_TRUE(is_success(verify_chunks(cluster)));
}

// A range with a silent disk is not scrubbed at all.
TEST_F(ScrubDamageTest, SkippedScrubsAreRepeatedByTheNextLeaderBeforeTheNextPass) {
  write_chunks();
  flip_bit_in_each_chunk();
  ASSERT_TRUE(cluster.call_api("PATCH", "/v1/machines/node0", {{"is_in_maintenance", true}, {"force", true}}));
  cluster.get_node(0).process.pause();
  simulator.run_for(kScrubPeriod + 25s);
  cluster.crash(cluster.find_leader());
  cluster.start_all();
  cluster.get_node(0).process.resume();
  simulator.run_for(kScrubPeriod / 4);
  EXPECT_TRUE(is_success(verify_chunks(cluster)));
}

// The controller hears every node, but half of the possible executors never reach the damaged disk.
TEST_F(ScrubDamageTest, ScrubThatMissesAMemberMovesToAnotherExecutor) {
  write_chunks();
  flip_bits_on_first_disk();
  partition_first_node(6);
  simulator.run_for(4 * kScrubPeriod);
  EXPECT_TRUE(is_success(verify_chunks(cluster)));
}

TEST_F(ScrubDamageTest, ScrubReachesAMemberAlthoughTheLeaderKeepsChanging) {
  write_chunks();
  flip_bits_on_first_disk();
  partition_first_node(6);
  const auto check_leader = [this]() -> Result<> {
    RETURN_IF_ERROR(cluster.call_api("GET", "/v1/placement"));
    return {};
  };
  for (int count = 0; count < 40; ++count) {
    simulator.run_for(5500ms);  // Enough to store the cursor, and for 3 attempts.
    cluster.crash(cluster.find_leader());
    cluster.start_all();
    ASSERT_TRUE(is_success(cluster.wait_until(check_leader, 30s, 100ms)));
  }
  EXPECT_TRUE(is_success(verify_chunks(cluster)));
}

// A pending range is read again and again, and enough of them stop the pass.
TEST_F(ScrubDamageTest, ScrubEndsAlthoughNoNodeReachesAllMembers) {
  write_chunks();
  for (size_t index = 0; index < 12; index += 2)
    simulator.get_network().partition(cluster.get_node(index).process, cluster.get_node(index + 1).process);
  simulator.run_for(4 * kScrubPeriod);
  const uint64_t range_count = cluster.call_api("GET", "/v1/placement").value().at("range_count");
  EXPECT_LE(simulator.get_event_count("repair.scrub_repeated"), 4 * range_count);
}

TEST_F(ScrubDamageTest, CorruptionOnAMemberThatReachesNoOtherIsCounted) {
  write_chunks();
  flip_bits_on_first_disk();
  partition_first_node(11);
  simulator.run_for(2 * kScrubPeriod);
  EXPECT_EQ(cluster.call_api("GET", "/v1/status").value().at("tolerated_failure_count"), 3);
  simulator.get_network().heal();
  EXPECT_TRUE(is_success(wait_for_health(cluster, "ok")));
  EXPECT_TRUE(is_success(verify_chunks(cluster)));
}

}  // namespace
}  // namespace strew
