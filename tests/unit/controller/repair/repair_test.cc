#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "protocol/conversions.h"
#include "protocol/space_reserve.h"
#include "tests/unit/controller/repair/repair_cluster.h"

namespace strew {
namespace {

constexpr PlacementSettings kSmallMap{.ranges_per_disk = 96, .ranges_per_page = 8, .min_log_range_count = 64};

uint64_t get_move_count(RepairCluster& cluster) {
  return cluster.get_simulator().get_event_count("repair.move_recorded");
}

void expect_full_recovery(RepairCluster& cluster) {
  ASSERT_TRUE(cluster.run_until_redundant()) << cluster.get_service().describe_repair();
  EXPECT_EQ(cluster.count_degraded_chunks(), 0);
}

TEST(RepairTest, FailedDiskIsRebuiltOnceByAllDisks) {
  RepairCluster cluster(24, 4, kSmallMap);
  cluster.write_chunks(6000);
  const size_t lost_count = cluster.get_disk(1).fragments.size();
  cluster.fail_disk(1);
  EXPECT_FALSE(cluster.get_service().get_summary().is_fully_redundant);
  expect_full_recovery(cluster);
  EXPECT_EQ(cluster.count_written_fragments(), lost_count);
  EXPECT_LE(cluster.compute_read_imbalance(), 1.2);
  EXPECT_FALSE(cluster.get_service().holds_data(DiskId{1}));
  for (uint32_t id = 2; id <= 96; ++id) {
    EXPECT_GT(cluster.get_disk(id).written_count, 0);
    EXPECT_LE(cluster.get_disk(id).written_count, 1.5 * lost_count / 95);
  }
  cluster.get_simulator().run_for(1s);
  const nlohmann::json progress = cluster.get_service().describe_repair();
  EXPECT_EQ(progress["state"], "idle");
  EXPECT_EQ(progress["written_bytes"], lost_count * RepairCluster::kFragmentBytes);
}

TEST(RepairTest, SilentMachineMovesNothingAndCatchesUpAfterLeaderChange) {
  RepairCluster cluster(16, 2, kSmallMap);
  cluster.write_chunks(200);
  cluster.set_machine_silent(3, true);
  cluster.write_chunks(100);
  const size_t missed_count =
      cluster.count_degraded_chunks() - cluster.get_disk(5).fragments.size() - cluster.get_disk(6).fragments.size();
  EXPECT_FALSE(cluster.run_until_redundant(20s));
  cluster.restart_leader();
  cluster.set_machine_silent(3, false);
  expect_full_recovery(cluster);
  EXPECT_EQ(get_move_count(cluster), 0);
  EXPECT_EQ(cluster.count_written_fragments(), missed_count);
  EXPECT_EQ(cluster.count_keys("placement/damage/"), 0);
}

// The terms are shorter than the time per range in the first two cases, and than a minute in the last two.
TEST(RepairTest, ScrubAdvancesAcrossShortTerms) {
  for (const auto [scrub_period, term_duration] : {std::pair(6h, 100s), std::pair(2h, 20s), std::pair(1h, 50s)}) {
    PlacementSettings settings = kSmallMap;
    settings.scrub_period = scrub_period;
    RepairCluster cluster(12, 1, settings);
    while (cluster.get_simulator().get_time() < settings.scrub_period / 2) {
      cluster.get_simulator().run_for(term_duration);
      cluster.restart_leader();
    }
    const double progress = cluster.get_service().describe_repair().at("scrub_progress");
    EXPECT_GT(progress, 0.25) << "term_seconds=" << term_duration.count();
    EXPECT_LT(progress, 0.52) << "term_seconds=" << term_duration.count();
  }
}

TEST(RepairTest, ThreeSilentMachinesSkipTheGracePeriodOnlyWhenSilenceIsTrusted) {
  RepairCluster cluster(16, 1, kSmallMap);
  cluster.write_chunks(500);
  cluster.set_silence_trusted(false);
  for (const uint32_t machine : {1, 2, 3}) cluster.set_machine_silent(machine, true);
  cluster.get_simulator().run_for(10s);
  EXPECT_EQ(get_move_count(cluster), 0);
  EXPECT_EQ(cluster.get_service().get_summary().max_unavailable_count, 3);
  cluster.set_silence_trusted(true);
  cluster.get_simulator().run_for(20s);
  EXPECT_GT(get_move_count(cluster), 0);
  EXPECT_EQ(cluster.get_service().get_summary().max_unavailable_count, 2);
}

TEST(RepairTest, TwelveMachinesWaitForSilentMachines) {
  RepairCluster cluster(12, 2, kSmallMap);
  cluster.write_chunks(200);
  for (const uint32_t machine : {1, 2, 3}) cluster.set_machine_silent(machine, true);
  cluster.get_simulator().run_for(20s);
  EXPECT_FALSE(cluster.get_service().get_summary().has_writable_range);
  EXPECT_TRUE(cluster.get_service().get_summary().is_short_of_machines);
  for (const uint32_t machine : {4, 5}) cluster.set_machine_silent(machine, true);
  cluster.get_simulator().run_for(5s);
  EXPECT_EQ(cluster.get_service().get_summary().max_unavailable_count, 5);
  for (const uint32_t machine : {1, 2, 3, 4, 5}) cluster.set_machine_silent(machine, false);
  expect_full_recovery(cluster);
  EXPECT_EQ(get_move_count(cluster), 0);
}

TEST(RepairTest, RangesThatLostMoreStartFirst) {
  RepairCluster cluster(16, 1, kSmallMap);
  cluster.write_chunks(3000);
  for (const uint32_t id : {1, 2, 3}) cluster.fail_disk(id);
  expect_full_recovery(cluster);
  const auto& starts = cluster.get_task_starts();
  EXPECT_EQ(starts.front().traffic_class, wire::TRAFFIC_REPAIR_3_LOST);
  // Tasks of one batch arrive in any order.
  EXPECT_TRUE(std::ranges::any_of(starts, [&](const auto& start) {
    return start.time + 1ms > starts.back().time && start.traffic_class == wire::TRAFFIC_REPAIR_1_LOST;
  }));
  for (const auto& earlier : starts) {
    EXPECT_TRUE(std::ranges::none_of(starts, [&](const auto& later) {
      return later.time > earlier.time + 10ms && later.traffic_class < earlier.traffic_class;
    }));
  }
}

TEST(RepairTest, LastFragmentOfARangeKeepsThePriorityOfTheFirst) {
  RepairCluster cluster(16, 1, kSmallMap);
  cluster.write_chunks(1000);
  cluster.get_disk(3).is_full = true;  // A task with this target completes only its other fragment.
  for (const uint32_t id : {1, 2}) cluster.fail_disk(id);
  expect_full_recovery(cluster);
  std::map<RingPosition, wire::TrafficClass> first_classes;
  size_t urgent_repeat_count = 0;
  for (const auto& start : cluster.get_task_starts()) {
    const auto [entry, is_first] = first_classes.emplace(start.range.first, start.traffic_class);
    EXPECT_EQ(start.traffic_class, entry->second);
    if (!is_first && entry->second == wire::TRAFFIC_REPAIR_2_LOST) ++urgent_repeat_count;
  }
  EXPECT_GT(urgent_repeat_count, 0);
}

TEST(RepairTest, RangesThatLostSeveralFragmentsAreSharedEquallyByTheMachines) {
  RepairCluster cluster(24, 1, kSmallMap);
  cluster.write_chunks(2000);
  for (const uint32_t id : {1, 2, 3}) cluster.fail_disk(id);
  expect_full_recovery(cluster);
  std::map<uint32_t, size_t> chunk_counts;
  size_t total_count = 0;
  for (const auto& start : cluster.get_task_starts()) {
    if (start.traffic_class == wire::TRAFFIC_REPAIR_1_LOST) continue;
    chunk_counts[start.machine] += start.chunk_count;
    total_count += start.chunk_count;
  }
  for (const auto& [machine, count] : chunk_counts) EXPECT_LE(count, 1.2 * total_count / 21) << "machine=" << machine;
}

TEST(RepairTest, MachineWithoutUrgentWorkTakesOverTheWaitingTasksOfAnother) {
  RepairCluster cluster(16, 1);
  int64_t urgent_count = 0;
  for (uint64_t position = 0; position < kRingPositionCount;) {
    const Range range = *cluster.fetch_map().find_range(position);
    position = uint64_t{range.last} + 1;
    if (std::ranges::count(range.layout, DiskId{1}) + std::ranges::count(range.layout, DiskId{2}) < 2) continue;
    cluster.write_chunk(range.first);
    ++urgent_count;
  }
  cluster.set_chunk_repair_time(1s);
  cluster.delay_machine(5);
  for (const uint32_t id : {1, 2}) cluster.fail_disk(id);
  Simulator& simulator = cluster.get_simulator();
  simulator.run_for(1s);
  const auto has_urgent_range = [&] {
    return cluster.get_service().describe_repair().at("ranges_by_fragments_lost").contains("2");
  };
  ASSERT_TRUE(has_urgent_range());
  // An equal share takes the delayed machine 3 times as long as the 13 others.
  simulator.run_for(urgent_count * 1500ms / 14);
  EXPECT_FALSE(has_urgent_range());
  expect_full_recovery(cluster);
}

TEST(RepairTest, NewLeaderThatChoosesAnotherExecutorFencesTheFormerOne) {
  RepairCluster cluster(24, 1, kSmallMap);
  cluster.write_chunks(3000);
  for (const uint32_t id : {1, 2, 3}) cluster.fail_disk(id);
  Simulator& simulator = cluster.get_simulator();
  // The new leader then sees other backlogs than the former one did.
  ASSERT_TRUE(simulator.run_until([&] { return simulator.get_event_count("repair.move_committed") > 0; }, 60s));
  const uint64_t written_count = cluster.count_written_fragments();
  ASSERT_TRUE(simulator.run_until([&] { return cluster.count_written_fragments() > written_count + 1500; }, 60s));
  cluster.restart_leader();
  expect_full_recovery(cluster);
  std::map<RingPosition, RepairCluster::TaskStart> previous_starts;
  size_t change_count = 0;
  for (const auto& start : cluster.get_task_starts()) {
    const auto previous = std::exchange(previous_starts.emplace(start.range.first, start).first->second, start);
    if (previous.machine == start.machine) continue;
    ++change_count;
    EXPECT_GT(start.range.version, previous.range.version);
  }
  EXPECT_GT(change_count, 0);
}

TEST(RepairTest, SecondFailureAndLeaderCrashWriteNoFragmentTwice) {
  RepairCluster cluster(24, 2, kSmallMap);
  cluster.write_chunks(8000);
  size_t lost_count = cluster.get_disk(1).fragments.size();
  cluster.fail_disk(1);
  cluster.get_simulator().run_for(700ms);
  lost_count += cluster.get_disk(9).fragments.size();
  cluster.fail_disk(9);
  cluster.get_simulator().run_for(700ms);
  cluster.restart_leader();
  expect_full_recovery(cluster);
  EXPECT_EQ(cluster.count_written_fragments(), lost_count);
}

TEST(RepairTest, ReturningDiskCancelsUnrecordedMovesAndDropsMovedFragments) {
  PlacementSettings settings = kSmallMap;
  settings.repair_window_factor = 1;  // A node has only about 16 tasks, and most of them must be unrecorded.
  RepairCluster cluster(24, 2, settings);
  cluster.write_chunks(12000);
  const size_t stored_count = cluster.get_disk(1).fragments.size();
  cluster.fail_disk(1);
  cluster.get_simulator().run_for(500ms);
  cluster.update_disk(1, [](DiskEntry& disk) { disk.state = wire::DISK_UP; });
  expect_full_recovery(cluster);
  EXPECT_LT(cluster.count_written_fragments(), stored_count / 2);
  cluster.restart_leader();
  cluster.get_simulator().run_for(5s);
  EXPECT_EQ(cluster.get_disk(1).fragments.size() + cluster.count_written_fragments(), stored_count);
  EXPECT_EQ(cluster.count_keys("placement/cleanup/"), 0);
}

TEST(RepairTest, RolledBackDiskIsRefilledInPlace) {
  RepairCluster cluster(14, 1, kSmallMap);
  cluster.write_chunks(300);
  cluster.get_disk(1).fragments.clear();
  cluster.update_disk(1, [](DiskEntry& disk) { ++disk.incarnation; });
  cluster.fetch_map();
  cluster.restart_leader();
  expect_full_recovery(cluster);
  EXPECT_EQ(get_move_count(cluster), 0);
  EXPECT_EQ(cluster.count_keys("placement/rollback/"), 0);
}

TEST(RepairTest, MovedDiskIsSeparatedFromItsNewNeighbors) {
  RepairCluster cluster(14, 2, kSmallMap);
  cluster.write_chunks(300);
  cluster.update_disk(1, [](DiskEntry& disk) { disk.machine = MachineId{5}; });
  EXPECT_GT(cluster.count_degraded_chunks(), 0);
  expect_full_recovery(cluster);
}

TEST(RepairTest, DrainKeepsFullRedundancyAndEmptiesTheDisk) {
  RepairCluster cluster(14, 2, kSmallMap);
  cluster.write_chunks(300);
  cluster.update_disk(1, [](DiskEntry& disk) { disk.state = wire::DISK_DRAINING; });
  EXPECT_TRUE(cluster.get_simulator().run_until(
      [&] {
        EXPECT_EQ(cluster.get_service().get_summary().degraded_range_count, 0);
        return cluster.get_disk(1).fragments.empty() && !cluster.get_service().holds_data(DiskId{1});
      },
      30s));
  EXPECT_EQ(cluster.count_degraded_chunks(), 0);
  EXPECT_EQ(cluster.get_task_starts().front().traffic_class, wire::TRAFFIC_REBALANCE);
}

bool is_rebalance_idle(RepairCluster& cluster) {
  return cluster.get_service().describe_repair().at("rebalance_state") == "idle";
}

TEST(RepairTest, NewDiskGetsItsShareOnceAcrossLeaderCrashesWithoutDegradingHealth) {
  RepairCluster cluster(20, 2, kSmallMap);
  cluster.write_chunks(1000);
  const uint32_t id = cluster.add_disk(1);
  for (const size_t fragment_count : {1, 100, 200}) {
    ASSERT_TRUE(cluster.get_simulator().run_until(
        [&] {
          EXPECT_EQ(cluster.get_service().get_summary().degraded_range_count, 0);
          return cluster.get_disk(id).fragments.size() >= fragment_count;
        },
        60s));
    cluster.restart_leader();
  }
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return is_rebalance_idle(cluster); }, 120s));
  EXPECT_NEAR(static_cast<double>(cluster.count_written_fragments()) / (1000.0 * kFragmentCount / 41), 1, 0.05);
  EXPECT_EQ(cluster.get_disk(id).written_count, cluster.count_written_fragments());
  EXPECT_EQ(cluster.count_degraded_chunks(), 0);
  cluster.get_simulator().run_for(5s);
  EXPECT_EQ(cluster.count_keys("placement/unsettled/"), 0);
}

TEST(RepairTest, RebalanceWaitsForFullRedundancy) {
  RepairCluster cluster(14, 2, kSmallMap);
  cluster.write_chunks(300);
  cluster.set_machine_silent(2, true);
  const uint32_t id = cluster.add_disk(1);
  cluster.get_simulator().run_for(30s);
  EXPECT_EQ(cluster.get_service().describe_repair().at("rebalance_state"), "waiting");
  EXPECT_FALSE(cluster.get_service().holds_data(DiskId{id}));
  cluster.set_machine_silent(2, false);
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return is_rebalance_idle(cluster); }, 60s));
  // Its machine has a fragment of every range, on one of three disks.
  EXPECT_NEAR(static_cast<double>(cluster.get_disk(id).fragments.size()), 100, 5);
}

TEST(RepairTest, GarbageChunkHoldsTheCommitButNotHealth) {
  RepairCluster cluster(14, 2, kSmallMap);
  const Layout layout = cluster.fetch_map().find_range(0)->layout;
  cluster.write_garbage(0, 0b111);
  cluster.fail_disk(std::to_underlying(layout[0]));
  expect_full_recovery(cluster);
  EXPECT_EQ(cluster.fetch_map().find_range(0)->former_homes.size(), 1);
  for (const DiskId disk : layout) cluster.get_disk(std::to_underlying(disk)).fragments.clear();
  cluster.get_simulator().run_for(15s);
  EXPECT_TRUE(cluster.fetch_map().find_range(0)->former_homes.empty());
}

TEST(RepairTest, UndecodableChunkThatNothingNeedsHoldsNoCommit) {
  RepairCluster cluster(14, 2, kSmallMap);
  const Layout layout = cluster.fetch_map().find_range(0)->layout;
  cluster.get_service().set_unrecoverable_chunk_observer([](const ChunkId&, bool) { return false; });
  cluster.write_garbage(0, 0b111);
  cluster.fail_disk(std::to_underlying(layout[0]));
  expect_full_recovery(cluster);
  EXPECT_TRUE(cluster.fetch_map().find_range(0)->former_homes.empty());
}

TEST(RepairTest, HeldRangeToleratesNoFailureBetweenADiskChangeAndItsNextTask) {
  RepairCluster cluster(14, 2, kSmallMap);
  const uint32_t disk_id = std::to_underlying(cluster.fetch_map().find_range(0)->layout[0]);
  cluster.write_garbage(0, 0b1111'1111);
  cluster.fail_disk(disk_id);
  ASSERT_TRUE(cluster.run_until_redundant());
  cluster.update_disk(disk_id, [](DiskEntry& disk) { disk.state = wire::DISK_UP; });
  const auto get_lost_count = [&] { return cluster.get_service().get_summary().max_lost_count; };
  EXPECT_TRUE(cluster.get_simulator().run_until([&] { return get_lost_count() >= kParityFragmentCount; }, 1s));
  EXPECT_TRUE(cluster.get_simulator().run_until([&] { return get_lost_count() == 0; }, 30s));
}

TEST(RepairTest, UndecodableChunkBesideThreeUnreachableDisksToleratesNoFailure) {
  RepairCluster cluster(14, 2, kSmallMap);
  const Layout layout = cluster.fetch_map().find_range(0)->layout;
  cluster.write_garbage(0, 0b11'1111'1111);
  for (size_t index = 0; index < 3; ++index) cluster.fail_disk(std::to_underlying(layout[index]));
  cluster.get_simulator().run_for(30s);
  EXPECT_GE(cluster.get_service().get_summary().max_lost_count, kParityFragmentCount);
}

TEST(RepairTest, RestartOfAllDisksScansTheMapOnceForTheirCleanup) {
  RepairCluster cluster(14, 2, kSmallMap);
  const Layout layout = cluster.fetch_map().find_range(0)->layout;
  cluster.write_chunk(0);
  uint32_t other_id = 1;
  while (std::ranges::count(layout, DiskId{other_id}) != 0) ++other_id;
  cluster.get_disk(other_id).fragments = cluster.get_disk(std::to_underlying(layout[0])).fragments;
  for (uint32_t id = 1; id <= 28; ++id) cluster.update_disk(id, [](DiskEntry& disk) { ++disk.start_id; });
  cluster.get_simulator().run_for(10s);
  EXPECT_EQ(cluster.get_simulator().get_event_count("repair.cleanup_map_scanned"), 1);
  EXPECT_EQ(cluster.count_keys("placement/cleanup/"), 0);
  EXPECT_TRUE(cluster.get_disk(other_id).fragments.empty());
  for (const DiskId home : layout) EXPECT_EQ(cluster.get_disk(std::to_underlying(home)).fragments.size(), 1);
}

TEST(RepairTest, CleanupEndsOnADiskThatAnUncommittedMoveReturnsTo) {
  PlacementSettings settings = kSmallMap;
  settings.rebalance_delay = 1h;
  RepairCluster cluster(13, 1, settings);
  const uint32_t first_home = std::to_underlying(cluster.fetch_map().find_range(0)->layout[0]);
  cluster.write_garbage(0, FragmentSet(0b110));  // It holds the commit.
  cluster.fail_disk(first_home);
  cluster.get_simulator().run_for(10s);
  const uint32_t second_home = std::to_underlying(cluster.fetch_map().find_range(0)->layout[0]);
  cluster.set_machine_silent(second_home, true);
  cluster.update_disk(first_home, [](DiskEntry& disk) { disk.state = wire::DISK_UP; });
  cluster.get_simulator().run_for(10s);
  ASSERT_EQ(cluster.fetch_map().find_range(0)->former_homes.size(), 1);
  cluster.fail_disk(second_home);
  cluster.get_simulator().run_for(10s);
  ASSERT_EQ(cluster.fetch_map().find_range(0)->layout[0], DiskId{first_home});
  for (uint32_t id = 1; id <= 13; ++id) cluster.get_disk(id).fragments.clear();
  cluster.get_simulator().run_for(15s);
  EXPECT_EQ(cluster.count_keys("placement/cleanup/"), 1);  // That of second_home, which is unreachable.
}

TEST(RepairTest, ChunkThatNeedsAFailedDiskSurvivesUntilItReturns) {
  RepairCluster cluster(16, 1, kSmallMap);
  const Layout layout = cluster.fetch_map().find_range(0)->layout;
  cluster.write_chunk(0, 0b1100'0000'0000);
  for (const size_t index : {0, 1, 2}) cluster.fail_disk(std::to_underlying(layout[index]));
  cluster.get_disk(std::to_underlying(layout[10])).fragments.clear();
  cluster.get_disk(std::to_underlying(layout[11])).fragments.clear();
  EXPECT_FALSE(cluster.run_until_redundant(60s));
  cluster.update_disk(std::to_underlying(layout[0]), [](DiskEntry& disk) { disk.state = wire::DISK_UP; });
  expect_full_recovery(cluster);
}

TEST(RepairTest, ShortageOfSpaceIsReportedUntilSpaceIsFreed) {
  RepairCluster cluster(14, 2, kSmallMap);
  cluster.write_chunks(300);
  for (uint32_t id = 1; id <= 28; ++id) {
    cluster.update_disk(id, [](DiskEntry& disk) { disk.used_bytes = disk.capacity_bytes; });
  }
  cluster.fail_disk(1);
  EXPECT_FALSE(cluster.run_until_redundant(20s));
  EXPECT_TRUE(cluster.get_service().get_summary().is_short_of_space);
  cluster.update_disk(2, [](DiskEntry& disk) { disk.used_bytes = 0; });
  expect_full_recovery(cluster);
  EXPECT_FALSE(cluster.get_service().get_summary().is_short_of_space);
}

// The fake nodes do not report the bytes that repair writes, so the usage stays as it is set.
void set_client_free_bytes(RepairCluster& cluster, uint32_t disk_count, bool has_headroom) {
  for (uint32_t id = 1; id <= disk_count; ++id) {
    cluster.update_disk(id, [&](DiskEntry& disk) {
      disk.used_bytes = disk.capacity_bytes - get_reserved_bytes(disk.capacity_bytes, wire::TRAFFIC_CLIENT) -
                        (has_headroom ? get_write_headroom_bytes(disk.capacity_bytes) : 0);
    });
  }
}

TEST(RepairTest, RebuildTakesTheClientsHeadroomOnlyAfterTheyHaveFilledTheCluster) {
  RepairCluster cluster(14, 2, kSmallMap);
  cluster.write_chunks(20);
  set_client_free_bytes(cluster, 28, true);
  cluster.fail_disk(1);
  EXPECT_FALSE(cluster.run_until_redundant(20s));
  EXPECT_TRUE(cluster.get_service().get_summary().is_short_of_space);
  set_client_free_bytes(cluster, 28, false);
  expect_full_recovery(cluster);
}

TEST(RepairTest, ClusterThatIsFullOfGarbageKeepsItsReserve) {
  RepairCluster cluster(14, 2, kSmallMap);
  cluster.get_service().set_garbage_estimator([] { return 0.1; });
  cluster.write_chunks(20);
  set_client_free_bytes(cluster, 28, false);
  cluster.fail_disk(1);
  EXPECT_FALSE(cluster.run_until_redundant(20s));
  EXPECT_EQ(cluster.count_written_fragments(), 0);
}

// Returns the most bytes that a disk receives in a rebuild that cannot fit. Disks report their usage every 1.9 s, and
// GC keeps free_bytes free on each for as long as it has garbage.
uint64_t rebuild_beyond_free_space(uint64_t free_bytes, uint64_t garbage_bytes) {
  constexpr uint64_t kCapacityBytes = 256 * kMiB;
  PlacementSettings settings = kSmallMap;
  settings.replan_interval = 250ms;
  RepairCluster cluster(14, 1, settings);
  const uint64_t used_bytes = kCapacityBytes - get_reserved_bytes(kCapacityBytes, wire::TRAFFIC_CLIENT) - free_bytes;
  double garbage_fraction = 0;
  uint64_t max_rebuilt_bytes = 0;
  cluster.get_service().set_garbage_estimator([&] { return garbage_fraction; });
  cluster.write_chunks(1000);
  for (int report_index = 0; report_index < 30; ++report_index) {
    const uint64_t mean_rebuilt_bytes = cluster.count_written_fragments() * RepairCluster::kFragmentBytes / 13;
    const uint64_t collected_bytes = std::min(garbage_bytes, mean_rebuilt_bytes);
    garbage_fraction = static_cast<double>(garbage_bytes - collected_bytes) / static_cast<double>(used_bytes);
    for (uint32_t id = 1; id <= 14; ++id) {
      const uint64_t rebuilt_bytes = cluster.get_disk(id).written_count * RepairCluster::kFragmentBytes;
      max_rebuilt_bytes = std::max(max_rebuilt_bytes, rebuilt_bytes);
      cluster.update_disk(id, [&](DiskEntry& disk) {
        disk.capacity_bytes = kCapacityBytes;
        disk.used_bytes = used_bytes + rebuilt_bytes - collected_bytes;
      });
    }
    if (report_index == 0) cluster.fail_disk(1);
    cluster.get_simulator().run_for(1900ms);
  }
  EXPECT_TRUE(cluster.get_service().get_summary().is_short_of_space);
  return max_rebuilt_bytes;
}

TEST(RepairTest, RebuildThatCannotFitLeavesSlackForOverwrites) {
  // Of 256 MiB, 6.25% are 16 MiB. With less than 24 MiB of slack, a third of it is available.
  EXPECT_NEAR(rebuild_beyond_free_space(30 * kMiB, 0), 14 * kMiB, kMiB);
  EXPECT_NEAR(rebuild_beyond_free_space(8 * kMiB, 22 * kMiB), 14 * kMiB, kMiB);
  EXPECT_NEAR(rebuild_beyond_free_space(12 * kMiB, 0), 4 * kMiB, kMiB);
}

TEST(RepairTest, StripeThatLacks3FragmentsTakesTheClientsHeadroom) {
  RepairCluster cluster(12, 2, kSmallMap);
  cluster.write_chunks(1);
  set_client_free_bytes(cluster, 24, true);
  std::vector<uint32_t> ids;
  for (uint32_t id = 1; id <= 24 && ids.size() < 3; ++id) {
    if (!cluster.get_disk(id).fragments.empty()) ids.push_back(id);
  }
  cluster.fail_disk(ids[0]);
  cluster.fail_disk(ids[1]);
  EXPECT_FALSE(cluster.run_until_redundant(20s));
  cluster.fail_disk(ids[2]);
  expect_full_recovery(cluster);
}

TEST(RepairTest, TargetThatTurnsOutFullIsReplaced) {
  RepairCluster cluster(14, 2, kSmallMap);
  cluster.write_chunks(600);
  cluster.get_disk(2).is_full = true;
  cluster.fail_disk(1);
  expect_full_recovery(cluster);
}

TEST(RepairTest, BackgroundPassFindsUnreportedLoss) {
  PlacementSettings settings = kSmallMap;
  settings.scrub_period = 10s;
  RepairCluster cluster(12, 1, settings);
  cluster.write_chunks(100);
  cluster.get_disk(4).fragments.clear();
  cluster.get_simulator().run_for(15s);
  EXPECT_EQ(cluster.count_degraded_chunks(), 0);
  EXPECT_EQ(cluster.get_task_starts().front().traffic_class, wire::TRAFFIC_SCRUB);
}

// Two machines at a time are faulty, so every chunk is acknowledged and recoverable.
TEST(RepairTest, RandomFaultsEndInFullRedundancyAndOneStoredMap) {
  for (uint32_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    RepairCluster cluster(13 + seed % 4, 2, kSmallMap);
    cluster.write_chunks(400);
    for (int round = 0; round < 3; ++round) {
      const uint32_t machine = 1 + random() % 6;
      const uint32_t disk = 13 + random() % 12;
      cluster.set_machine_silent(machine, true);
      cluster.fail_disk(disk);
      cluster.get_simulator().run_for(random() % 300 * 1ms);
      if (random() % 2 == 0) cluster.restart_leader();
      cluster.get_simulator().run_for(random() % 300 * 1ms);
      cluster.set_machine_silent(machine, false);
      cluster.update_disk(disk, [](DiskEntry& entry) { entry.state = wire::DISK_UP; });
      expect_full_recovery(cluster);
    }
    cluster.get_simulator().run_for(5s);
    EXPECT_GT(cluster.get_simulator().get_event_count("placement.checkpoint_written"), 0);
    const std::vector<Range> expected = cluster.fetch_map().list_ranges(0, SIZE_MAX);
    cluster.restart_leader();
    EXPECT_EQ(cluster.get_service().stage_map().list_ranges(0, SIZE_MAX), expected);
  }
}

// Machine 13 has joined, and the copies to it are recorded and do not complete.
class StalledCopyTest : public testing::Test {
 protected:
  static constexpr uint32_t kTargetDisk = 25;

  void SetUp() override {
    for (const uint32_t id : {kTargetDisk, kTargetDisk + 1}) cluster.fail_disk(id);
    ASSERT_TRUE(cluster.run_until_redundant());
    cluster.write_chunks(300);
    cluster.get_disk(kTargetDisk).is_cut_off = true;
    cluster.update_disk(kTargetDisk, [](DiskEntry& disk) { disk.state = wire::DISK_UP; });
    cluster.get_simulator().run_for(30s);
    for (const Range& range : cluster.fetch_map().list_ranges(0, SIZE_MAX)) {
      if (!range.former_homes.empty()) copied_ranges.push_back(range);
    }
    ASSERT_FALSE(copied_ranges.empty());
    ASSERT_TRUE(cluster.get_service().get_summary().is_fully_redundant);
  }

  // The ranges in which a machine has the source of a copy, and another fragment.
  size_t count_colocated_sources() {
    return std::ranges::count_if(cluster.fetch_map().list_ranges(0, SIZE_MAX), [&](const Range& range) {
      const auto get_machine = [&](DiskId id) { return cluster.get_disk(std::to_underlying(id)).entry.machine; };
      return std::ranges::any_of(range.former_homes, [&](const FormerHome& home) {
        return std::ranges::count(range.layout, get_machine(home.disk), get_machine) != 0;
      });
    });
  }
  bool is_first_copy_repaired() {
    return std::ranges::any_of(cluster.get_task_starts(), [&](const RepairCluster::TaskStart& task) {
      return task.range.first == copied_ranges.front().first && task.traffic_class == wire::TRAFFIC_REPAIR_1_LOST;
    });
  }
  uint32_t get_source_disk() const { return std::to_underlying(copied_ranges.front().former_homes.front().disk); }
  // A disk that stays in the first of copied_ranges.
  uint32_t get_staying_disk() const {
    const Range& range = copied_ranges.front();
    return std::to_underlying(range.layout[(range.former_homes.front().fragment_index + 1) % kFragmentCount]);
  }

  RepairCluster cluster{13, 2, kSmallMap};
  std::vector<Range> copied_ranges;
};

TEST_F(StalledCopyTest, RebuildAvoidsTheMachineOfTheSource) {
  cluster.fail_disk(get_staying_disk());
  cluster.get_simulator().run_for(60s);
  const Range range = *cluster.fetch_map().find_range(copied_ranges.front().first);
  EXPECT_EQ(std::ranges::count(range.layout, DiskId{get_staying_disk()}), 0);
  for (const Range& copied : copied_ranges) {
    const DiskId source = copied.former_homes.front().disk;
    if (source == DiskId{get_staying_disk()}) continue;
    const Layout layout = cluster.fetch_map().find_range(copied.first)->layout;
    for (const DiskId disk : layout) {
      EXPECT_NE(cluster.get_disk(std::to_underlying(disk)).entry.machine,
                cluster.get_disk(std::to_underlying(source)).entry.machine);
    }
  }
}

TEST_F(StalledCopyTest, FragmentOnTheMachineOfTheSourceCountsOnlyAfterTheCopy) {
  // The source's machine is then the only target.
  const uint32_t first_disk = (get_staying_disk() - 1) / 2 * 2 + 1;
  for (const uint32_t id : {first_disk, first_disk + 1}) cluster.fail_disk(id);
  cluster.get_simulator().run_for(60s);
  ASSERT_GT(count_colocated_sources(), 0);
  const PlacementSummary summary = cluster.get_service().get_summary();
  const nlohmann::json repair = cluster.get_service().describe_repair();
  size_t lost_range_count = 0;
  for (const auto& count : repair.at("ranges_by_fragments_lost")) lost_range_count += count.get<size_t>();
  EXPECT_GT(summary.degraded_range_count, lost_range_count);
  cluster.get_disk(kTargetDisk).is_cut_off = false;
  cluster.get_simulator().run_for(60s);
  expect_full_recovery(cluster);
}

TEST_F(StalledCopyTest, RolledBackSourceIsDamaged) {
  cluster.get_disk(get_source_disk()).fragments.clear();
  cluster.update_disk(get_source_disk(), [](DiskEntry& disk) { ++disk.incarnation; });
  EXPECT_FALSE(cluster.run_until_redundant(60s));
  EXPECT_TRUE(is_first_copy_repaired());
  EXPECT_EQ(cluster.get_service().get_summary().max_lost_count, 1);
  cluster.get_disk(kTargetDisk).is_cut_off = false;
  cluster.get_simulator().run_for(60s);
  expect_full_recovery(cluster);
}

TEST_F(StalledCopyTest, RestartedSourceIsDamaged) {
  cluster.get_disk(get_source_disk()).fragments.clear();
  cluster.update_disk(get_source_disk(), [](DiskEntry& disk) { ++disk.start_id; });
  EXPECT_FALSE(cluster.run_until_redundant(60s));
  EXPECT_TRUE(is_first_copy_repaired());
  cluster.get_disk(kTargetDisk).is_cut_off = false;
  cluster.get_simulator().run_for(60s);
  expect_full_recovery(cluster);
}

}  // namespace
}  // namespace strew
