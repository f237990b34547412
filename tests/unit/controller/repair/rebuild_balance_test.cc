// The bytes that each disk writes in the rebuild of one disk, through the placement service.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "tests/unit/controller/repair/repair_cluster.h"

namespace strew {
namespace {

class RebuildBalanceTest : public testing::Test {
 protected:
  void create_cluster(uint32_t machine_count, uint32_t disks_per_machine, size_t fragments_per_share,
                      const PlacementSettings& settings = {}) {
    disk_count = machine_count * disks_per_machine;
    cluster.emplace(machine_count, disks_per_machine, settings);
    cluster->write_chunks(fragments_per_share * disk_count * disk_count / kFragmentCount);
  }

  void run_until_written(uint64_t fragment_count) {
    ASSERT_TRUE(
        cluster->get_simulator().run_until([&] { return cluster->count_written_fragments() >= fragment_count; }));
  }

  // Waits for the rebuild, and returns the busiest disk's multiple of its fair share.
  double finish_rebuild() {
    EXPECT_TRUE(cluster->run_until_redundant());
    EXPECT_EQ(cluster->count_degraded_chunks(), 0);
    uint64_t max_count = 0;
    for (uint32_t id = 1; id <= disk_count; ++id) max_count = std::max(max_count, cluster->get_disk(id).written_count);
    const double share = static_cast<double>(cluster->count_written_fragments()) / (disk_count - 1);
    const double ratio = static_cast<double>(max_count) / std::max(share, 1.0);
    RecordProperty("share_ratio", fmt::format("{:.2f}", ratio));
    return ratio;
  }

  uint32_t disk_count = 0;
  std::optional<RepairCluster> cluster;
};

TEST_F(RebuildBalanceTest, ThirteenMachinesKeepTheFailedDisksMachineForOverflow) {
  for (uint32_t id = 1; id <= 13; ++id) {
    create_cluster(13, 4, 2);
    cluster->fail_disk(4 * id);
    EXPECT_LE(finish_rebuild(), 2) << "id=" << 4 * id;
  }
}

TEST_F(RebuildBalanceTest, NearlyEmptyLargeDiskIsCutIntoSingleFragments) {
  create_cluster(24, 4, 1, {.ranges_per_disk = 48});
  for (uint32_t id = 1; id <= disk_count; ++id) {
    cluster->update_disk(id, [](DiskEntry& disk) { disk.capacity_bytes = 8192 * kGiB; });
  }
  cluster->get_disk(1).entry.used_bytes = cluster->get_disk(1).fragments.size() * RepairCluster::kFragmentBytes;
  cluster->fail_disk(1);
  EXPECT_LE(finish_rebuild(), 2);
}

TEST_F(RebuildBalanceTest, PlanAfterBriefSilenceCountsFinishedMoves) {
  create_cluster(24, 12, 2, {.min_tasks_per_node = 1, .max_tasks_per_node = 1, .repair_window_factor = 1});
  const size_t lost_count = cluster->get_disk(1).fragments.size();
  cluster->fail_disk(1);
  for (uint32_t machine = 2; machine <= 16; ++machine) {
    run_until_written(lost_count * (machine + 8) / 25);
    cluster->set_machine_silent(machine, true);
    cluster->get_simulator().run_for(60ms);
    cluster->set_machine_silent(machine, false);
  }
  EXPECT_LE(finish_rebuild(), 1.5);
  EXPECT_GT(cluster->get_simulator().get_event_count("repair.target_lost"), 0);
}

TEST_F(RebuildBalanceTest, NewLeaderCountsFinishedMoves) {
  create_cluster(24, 12, 2, {.min_tasks_per_node = 1, .max_tasks_per_node = 1, .repair_window_factor = 1});
  cluster->set_chunk_repair_time(3s);
  const size_t lost_count = cluster->get_disk(1).fragments.size();
  cluster->fail_disk(1);
  for (size_t count = 1; count <= 3; ++count) {
    run_until_written(lost_count * count / 4);
    cluster->get_simulator().run_for(2s);
    cluster->restart_leader();
  }
  EXPECT_LE(finish_rebuild(), 2);
  cluster->get_simulator().run_for(1s);
  EXPECT_EQ(cluster->count_keys("placement/rebuilt"), 0);
}

TEST_F(RebuildBalanceTest, MeasurementIsRepeatedAfterAllRequestsTimeOut) {
  create_cluster(24, 4, 2);
  cluster->set_measurement_stalled(true);
  cluster->fail_disk(1);
  cluster->get_simulator().run_for(500ms);
  cluster->set_measurement_stalled(false);
  EXPECT_LE(finish_rebuild(), 2);
  EXPECT_GT(cluster->get_simulator().get_event_count("repair.measure_failed"), 0);
}

TEST_F(RebuildBalanceTest, DiskThatReturnedHalfRebuiltDoesNotTakeTheNextRebuild) {
  create_cluster(13, 2, 20, {.min_tasks_per_node = 1, .max_tasks_per_node = 1, .repair_window_factor = 1});
  const size_t lost_count = cluster->get_disk(1).fragments.size();
  cluster->fail_disk(1);
  run_until_written(lost_count * 3 / 4);
  cluster->update_disk(1, [](DiskEntry& disk) { disk.state = wire::DISK_UP; });
  cluster->get_simulator().run_for(60s);
  ASSERT_EQ(cluster->get_service().describe_repair()["rebalance_state"], "idle");
  for (uint32_t id = 1; id <= disk_count; ++id) cluster->get_disk(id).written_count = 0;
  cluster->fail_disk(3);
  EXPECT_LE(finish_rebuild(), 2);
}

}  // namespace
}  // namespace strew
