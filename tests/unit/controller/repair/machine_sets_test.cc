// The leader keeps machine sets through a rebuild, and gives them to a grown cluster across changes of leader.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "tests/unit/controller/repair/repair_cluster.h"

namespace strew {
namespace {

bool run_until_rebalanced(RepairCluster& cluster) {
  const auto is_idle = [&] { return cluster.get_service().describe_repair().at("rebalance_state") == "idle"; };
  return cluster.get_simulator().run_until(is_idle, 600s) && cluster.run_until_redundant();
}

size_t count_machine_sets(RepairCluster& cluster) { return cluster.describe_machine_sets().at("machine_set_count"); }

TEST(MachineSetRepairTest, ReplacementDiskReturnsRebuiltRangesToTheirSets) {
  RepairCluster cluster(32, 2);
  cluster.write_chunks(2000);
  ASSERT_EQ(count_machine_sets(cluster), 256);
  const size_t lost_count = cluster.get_disk(1).fragments.size();
  cluster.fail_disk(1);
  ASSERT_TRUE(cluster.run_until_redundant());
  EXPECT_GT(count_machine_sets(cluster), 700);
  cluster.add_disk(1);
  ASSERT_TRUE(run_until_rebalanced(cluster));
  EXPECT_EQ(count_machine_sets(cluster), 256);
  EXPECT_LT(cluster.count_written_fragments(), 2.1 * lost_count);
  EXPECT_EQ(cluster.count_degraded_chunks(), 0);
}

TEST(MachineSetRepairTest, RequestForSetsEndsOnlyAfterTheCopiesOfAFormerLeader) {
  RepairCluster cluster(31, 1, {.ranges_per_disk = 96});
  cluster.write_chunks(300);
  cluster.add_machine(1);
  cluster.add_machine(1);
  ASSERT_TRUE(run_until_rebalanced(cluster));
  // The copies for this weight outlast the plan of the next leader.
  cluster.set_chunk_repair_time(10s);
  cluster.update_disk(1, [](DiskEntry& disk) { disk.weight_bytes = disk.capacity_bytes / 2; });
  ASSERT_TRUE(cluster.get_service().request_machine_sets());
  cluster.get_simulator().run_for(7s);
  cluster.restart_leader();
  const auto is_idle = [&] { return cluster.get_service().describe_repair().at("rebalance_state") == "idle"; };
  ASSERT_TRUE(cluster.get_simulator().run_until(is_idle, 600s));
  for (const Range& range : cluster.fetch_map().list_ranges(0, SIZE_MAX)) EXPECT_TRUE(range.former_homes.empty());
}

TEST(MachineSetRepairTest, RequestForSetsSurvivesChangesOfLeaderAndAFailedDisk) {
  RepairCluster cluster(31, 2);
  cluster.write_chunks(2000);
  EXPECT_TRUE(has_error(cluster.get_service().request_machine_sets(), ErrorCode::kConflict));
  cluster.add_machine(2);
  cluster.add_machine(2);
  ASSERT_TRUE(run_until_rebalanced(cluster));
  ASSERT_GT(count_machine_sets(cluster), 3000);

  ASSERT_TRUE(cluster.get_service().request_machine_sets());
  cluster.get_simulator().run_for(1s);
  cluster.restart_leader();
  for (const bool fails_disk : {false, true}) {
    const uint64_t written_count = cluster.count_written_fragments();
    ASSERT_TRUE(
        cluster.get_simulator().run_until([&] { return cluster.count_written_fragments() > written_count + 1500; }));
    fails_disk ? cluster.fail_disk(1) : cluster.restart_leader();
  }
  ASSERT_TRUE(run_until_rebalanced(cluster));
  EXPECT_LT(count_machine_sets(cluster),
            1.2 * cluster.describe_machine_sets().at("target_machine_set_count").get<double>());
  EXPECT_EQ(cluster.count_degraded_chunks(), 0);
  cluster.get_simulator().run_for(1s);
  EXPECT_EQ(cluster.count_keys("placement/set-request/"), 0);
}

}  // namespace
}  // namespace strew
