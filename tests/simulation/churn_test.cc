// What repair moves, and in which order, judged from the fragments that the disks list. Grace periods are the defaults.
#include <gtest/gtest.h>

#include <ranges>

#include "chunk/codec/fragment_format.h"
#include "tests/simulation/assertions.h"
#include "tests/simulation/harness/recovery_checks.h"
#include "tests/simulation/test_seeds.h"

namespace strew {
namespace {

constexpr size_t kMachineCount = 18;
constexpr uint64_t kChunkBlocks = 64;
constexpr uint64_t kChunkBytes = kChunkBlocks * kBlockBytes;
constexpr uint64_t kFragmentBytes = kChunkBlocks / kDataFragmentCount * kStoredBlockBytes;
constexpr uint64_t kFilledChunkCount = 768;
constexpr double kMaxWrittenPerLostByte = 1.02;

// The windows of repair shrink with the chunks, so that a rebuild has a queue.
ClusterSettings make_settings() {
  ClusterSettings settings{.machine_count = kMachineCount,
                           .disks_per_machine = 2,
                           .gateway_count = 1,
                           .volume_count = 1,
                           .volume_bytes = 2 * kFilledChunkCount * kChunkBytes,
                           .simulator = {.disk_latency = {10ms, 20ms}},
                           .controller = {}};
  settings.gateway.volume.chunk_blocks = kChunkBlocks;
  settings.node.repair.memory_bytes = kChunkBytes;
  settings.controller.placement.task_window_bytes = 4 * kFragmentBytes;
  return settings;
}

class ChurnTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.bring_up(std::bind_front(&ChurnTest::write_chunks, this)));
    append_chunks(kFilledChunkCount);
    ASSERT_TRUE(wait_for_health(cluster, "ok"));
    simulator.run_for(5s);
    disks = cluster.call_api("GET", "/v1/disks").value();
    filled_holders = list_holders();
    ASSERT_GE(filled_holders.size(), kFilledChunkCount);
    ASSERT_EQ(get_written_bytes(), 0);
  }

  void TearDown() override { EXPECT_TRUE(is_success(cluster.check_no_violation())); }

  Task<> write_chunks(SimulatedProcess& process, SessionProvider& sessions) {
    while (requested_chunk_count == 0) co_await sleep_for(100ms);
    const auto session = (co_await sessions.open_session(cluster.get_volumes().front().export_name)).value();
    for (;; ++written_chunk_count) {
      while (written_chunk_count == requested_chunk_count) co_await sleep_for(100ms);
      Buffer data = Buffer::allocate(kChunkBytes);
      process.fill_secure_random({data.data(), data.size()});
      EXPECT_TRUE(co_await session->write(written_chunk_count * kChunkBytes, std::move(data)));
    }
  }

  void append_chunks(uint64_t count) {
    requested_chunk_count += count;
    ASSERT_TRUE(simulator.run_until([this] { return written_chunk_count == requested_chunk_count; }, 600s));
  }

  // Lists all disks at once, except those that the test has broken.
  FragmentHolders list_holders() {
    FragmentHolders holders;
    std::vector<Task<Result<>>> listings;
    for (const nlohmann::json& disk : disks) {
      if (!broken_disks.contains(disk.at("id"))) listings.push_back(list_fragments(cluster, disk, holders));
    }
    for (const Result<>& result : cluster.get_admin().run(await_all(std::move(listings)))) {
      EXPECT_TRUE(result) << result.error().message;
    }
    return holders;
  }

  uint32_t find_disk_id(size_t node_index, size_t disk_index) {
    return std::ranges::find_if(disks,
                                [&](const nlohmann::json& disk) {
                                  return disk.at("machine") == cluster.get_node(node_index).process.name &&
                                         disk.at("path") == SimulatedCluster::get_disk_path(disk_index);
                                })
        ->at("id");
  }

  static uint64_t count_held_bytes(const FragmentHolders& holders, uint32_t disk_id) {
    uint64_t count = 0;
    for (const auto& [chunk, fragments] : holders) count += std::ranges::count(std::views::values(fragments), disk_id);
    return count * kFragmentBytes;
  }

  void set_faults(size_t node_index, const DiskFaults& faults) {
    SimulatedCluster::get_disk(cluster.get_node(node_index), 0).set_faults(faults);
  }

  // Returns the bytes that are lost.
  uint64_t fail_disk(size_t node_index) {
    const uint64_t held_bytes = count_held_bytes(list_holders(), find_disk_id(node_index, 0));
    set_faults(node_index, {.is_missing = true});
    broken_disks.insert(find_disk_id(node_index, 0));
    return held_bytes;
  }

  void partition_first_nodes(size_t node_count) {
    std::set<std::string> minority;
    for (size_t index = 0; index < node_count; ++index) minority.insert(cluster.get_node(index).process.name);
    for (const ClusterMember& inside : cluster.get_members()) {
      for (const ClusterMember& outside : cluster.get_members()) {
        if (!minority.contains(inside.process.name) || minority.contains(outside.process.name)) continue;
        simulator.get_network().partition(inside.process, outside.process);
      }
    }
  }

  uint64_t get_written_bytes() const { return simulator.get_event_count("repair.written_bytes"); }

  void run_until_written(uint64_t bytes) {
    ASSERT_TRUE(simulator.run_until([&] { return get_written_bytes() >= bytes; }, 600s));
  }

  void expect_full_redundancy() {
    simulator.run_for(5s);
    ASSERT_TRUE(wait_for_health(cluster, "ok"));
    simulator.run_for(10s);  // Former homes drop their fragments.
    disks = cluster.call_api("GET", "/v1/disks").value();
    for (const auto& [chunk, fragments] : list_holders()) EXPECT_EQ(fragments.size(), kFragmentCount);
  }

  void expect_rebuilt_once(uint64_t lost_bytes) {
    expect_full_redundancy();
    RecordProperty("written_per_lost_byte", fmt::format("{:.3f}", 1.0 * get_written_bytes() / lost_bytes));
    EXPECT_LE(get_written_bytes(), kMaxWrittenPerLostByte * lost_bytes);
  }

  void expect_only_missed_writes_repaired(const std::vector<uint32_t>& absent_disks) {
    expect_full_redundancy();
    EXPECT_EQ(simulator.get_event_count("repair.move_recorded"), 0);
    FragmentHolders new_holders = list_holders();
    for (const auto& [chunk, fragments] : filled_holders) EXPECT_EQ(new_holders.extract(chunk).mapped(), fragments);
    uint64_t missed_bytes = 0;
    for (const uint32_t disk_id : absent_disks) missed_bytes += count_held_bytes(new_holders, disk_id);
    EXPECT_LE(get_written_bytes(), missed_bytes);
  }

  uint64_t requested_chunk_count = 0;
  uint64_t written_chunk_count = 0;
  SimulatedCluster cluster{get_test_seed(), make_settings()};
  Simulator& simulator = cluster.get_simulator();
  nlohmann::json disks;
  std::set<uint32_t> broken_disks;
  FragmentHolders filled_holders;
};

TEST_F(ChurnTest, DiskPausedForTwentySecondsGetsOnlyMissedWrites) {
  set_faults(0, {.is_hung = true});
  requested_chunk_count += 64;
  simulator.run_for(20s);
  set_faults(0, {});
  append_chunks(0);
  expect_only_missed_writes_repaired({find_disk_id(0, 0)});
}

TEST_F(ChurnTest, MachineRebootedWithinGracePeriodGetsOnlyMissedWrites) {
  cluster.crash(cluster.get_node(0), true);
  append_chunks(64);
  simulator.run_for(240s);
  cluster.start(cluster.get_node(0));
  expect_only_missed_writes_repaired({find_disk_id(0, 0), find_disk_id(0, 1)});
}

TEST_F(ChurnTest, PartitionOfOneThirdBeyondGracePeriodMovesNothing) {
  partition_first_nodes(kMachineCount / 3);
  simulator.run_for(400s);
  simulator.get_network().heal();
  expect_only_missed_writes_repaired({});
}

TEST_F(ChurnTest, MachinesThatReturnFromAMassSilenceInTwoGroupsMoveNothing) {
  partition_first_nodes(kMachineCount / 3);
  simulator.run_for(20s);
  simulator.get_network().heal();
  partition_first_nodes(4);
  const uint64_t up_count = simulator.get_event_count("controller.disk_up");
  ASSERT_TRUE(
      simulator.run_until([&] { return simulator.get_event_count("controller.disk_up") >= up_count + 4; }, 60s));
  simulator.run_for(1500ms);
  ASSERT_EQ(simulator.get_event_count("controller.disk_up"), up_count + 4);
  simulator.get_network().heal();
  expect_full_redundancy();
  EXPECT_EQ(simulator.get_event_count("repair.move_recorded"), 0);
}

TEST_F(ChurnTest, SecondFailureDuringRebuildWritesNothingTwice) {
  const uint64_t first_lost_bytes = fail_disk(0);
  run_until_written(first_lost_bytes / 3);
  const uint64_t second_lost_bytes = fail_disk(1);
  ASSERT_LT(get_written_bytes(), first_lost_bytes * 2 / 3);
  expect_rebuilt_once(first_lost_bytes + second_lost_bytes);
}

TEST_F(ChurnTest, TwoMachinesThatAreBrieflySilentDuringRebuildMoveNothing) {
  partition_first_nodes(2);
  simulator.run_for(1500ms);
  const uint64_t lost_bytes = count_held_bytes(filled_holders, find_disk_id(2, 0));
  set_faults(2, {.is_missing = true});
  broken_disks = {find_disk_id(2, 0)};
  simulator.run_for(2500ms);
  ASSERT_EQ(simulator.get_event_count("controller.disk_failed"), 1);
  ASSERT_GE(simulator.get_event_count("controller.disk_suspect"), 4);
  simulator.get_network().heal();
  expect_rebuilt_once(lost_bytes);
  EXPECT_EQ(simulator.get_event_count("repair.grace_skipped"), 0);
}

TEST_F(ChurnTest, ThreeSilentMachinesGetUnderTenSecondsOfTheirGracePeriod) {
  partition_first_nodes(3);
  EXPECT_TRUE(simulator.run_until([this] { return get_written_bytes() > 0; }, 10s));
}

TEST_F(ChurnTest, DiskThatReturnsDuringRebuildCausesNoExtraWrites) {
  const uint64_t lost_bytes = count_held_bytes(filled_holders, find_disk_id(0, 0));
  set_faults(0, {.is_hung = true});
  run_until_written(lost_bytes / 4);
  set_faults(0, {});
  expect_rebuilt_once(lost_bytes);
}

TEST_F(ChurnTest, LeaderKilledDuringRebuildWritesNothingTwice) {
  ClusterMember& leader = cluster.find_leader();
  const uint64_t lost_bytes = fail_disk(0);
  run_until_written(lost_bytes / 3);
  cluster.crash(leader);
  expect_rebuilt_once(lost_bytes);
}

TEST_F(ChurnTest, LostMachineIsRebuiltOnce) {
  broken_disks = {find_disk_id(0, 0), find_disk_id(0, 1)};
  uint64_t lost_bytes = 0;
  for (const uint32_t disk_id : broken_disks) lost_bytes += count_held_bytes(filled_holders, disk_id);
  cluster.crash(cluster.get_node(0), true);
  const Duration crash_time = simulator.get_time();
  // This only waits out the grace period. lost_bytes counts a short checkpoint chunk as a full one.
  run_until_written(lost_bytes / 2);
  ASSERT_TRUE(wait_for_health(cluster, "ok"));
  EXPECT_LE(simulator.get_time() - crash_time, 600s);
  expect_rebuilt_once(lost_bytes);
}

TEST_F(ChurnTest, StripesThatLoseMoreDuringRebuildAreRepairedFirst) {
  run_until_written(fail_disk(0) / 10);
  fail_disk(1);
  fail_disk(2);
  ASSERT_TRUE(simulator.run_until([this] { return simulator.get_event_count("controller.disk_failed") == 3; }));

  // By the number of fragments that a chunk lacked when all three failures were known.
  std::array<std::set<ChunkId>, 4> degraded_chunks;
  for (const auto& [chunk, fragments] : list_holders()) {
    degraded_chunks.at(kFragmentCount - fragments.size()).insert(chunk);
  }
  for (size_t lost_count = 3; lost_count > 1; --lost_count) {
    const size_t less_urgent_count = degraded_chunks[lost_count - 1].size();
    ASSERT_GE(degraded_chunks[lost_count].size(), 8);
    for (const Duration deadline = simulator.get_time() + 60s; !degraded_chunks[lost_count].empty();) {
      ASSERT_LT(simulator.get_time(), deadline);
      simulator.run_for(20ms);
      for (const auto& [chunk, fragments] : list_holders()) {
        if (fragments.size() < kFragmentCount) continue;
        for (std::set<ChunkId>& chunks : degraded_chunks) chunks.erase(chunk);
      }
    }
    RecordProperty(fmt::format("remaining_after_lost_{}", lost_count),
                   fmt::format("{} of {}", degraded_chunks[lost_count - 1].size(), less_urgent_count));
    // Less urgent work runs only on the nodes that have no urgent work left.
    EXPECT_GE(degraded_chunks[lost_count - 1].size(), less_urgent_count / 2) << "lost_count=" << lost_count;
  }
  expect_full_redundancy();
}

}  // namespace
}  // namespace strew
