#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "tests/unit/controller/repair/repair_cluster.h"

namespace strew {
namespace {

class RepairProgressTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.write_chunks(12'000);
    cluster.set_chunk_repair_time(200ms);
  }

  // Checks each sample against the previous one.
  void run_until_progress(double min_progress) {
    const Duration deadline = cluster.get_simulator().get_time() + 300s;
    while (progress < min_progress) {
      ASSERT_LT(cluster.get_simulator().get_time(), deadline);
      const nlohmann::json sample = cluster.get_service().describe_repair();
      ASSERT_GE(sample.at("progress"), progress) << sample;
      progress = sample.at("progress");
      ASSERT_TRUE(sample.at("degraded_ranges") == 0 || (progress < 1 && sample.at("eta_seconds") != 0)) << sample;
      samples.emplace_back(cluster.get_simulator().get_time(), sample);
      cluster.get_simulator().run_for(20ms);
    }
  }

  RepairCluster cluster{24, 4, {.ranges_per_disk = 960}};
  double progress = 0;
  std::vector<std::pair<Duration, nlohmann::json>> samples;
};

TEST_F(RepairProgressTest, LeaderChangesAndASilentMachineDoNotLowerIt) {
  cluster.fail_disk(1);
  run_until_progress(0.3);
  cluster.restart_leader();
  run_until_progress(0.5);
  cluster.set_machine_silent(7, true);
  run_until_progress(0.7);
  cluster.restart_leader();
  cluster.set_machine_silent(7, false);
  run_until_progress(1);
  EXPECT_EQ(cluster.count_degraded_chunks(), 0);
}

TEST_F(RepairProgressTest, NewLeaderDoesNotReportAnUnstartedRebuildAsComplete) {
  cluster.fail_disk(1);
  cluster.get_simulator().run_for(50ms);
  cluster.restart_leader();
  EXPECT_LT(cluster.get_service().describe_repair().at("progress"), 0.1);
  run_until_progress(1);
}

TEST_F(RepairProgressTest, FollowsTheRebuiltBytesAndRestartsWithEachFailure) {
  for (const uint32_t disk : {1, 50}) {
    const auto lost_count = static_cast<double>(cluster.get_disk(disk).fragments.size());
    const uint64_t initial_count = cluster.count_written_fragments();
    cluster.fail_disk(disk);
    EXPECT_EQ(progress = cluster.get_service().describe_repair().at("progress"), 0);
    run_until_progress(0.5);
    EXPECT_NEAR(static_cast<double>(cluster.count_written_fragments() - initial_count) / lost_count, 0.5, 0.1);
    run_until_progress(1);
  }
}

TEST_F(RepairProgressTest, RepairInPlaceIsNotCompleteWhileRangesAreDegraded) {
  cluster.set_machine_silent(7, true);
  cluster.write_chunks(200);
  cluster.get_simulator().run_for(5s);
  EXPECT_EQ(cluster.get_service().describe_repair().at("progress"), 0);
  EXPECT_EQ(cluster.get_service().describe_repair().at("eta_seconds"), nullptr);
  cluster.set_machine_silent(7, false);
  run_until_progress(0.5);
  EXPECT_LT(progress, 0.6);
  run_until_progress(1);
  EXPECT_EQ(cluster.count_degraded_chunks(), 0);
}

TEST_F(RepairProgressTest, EstimatedDurationIsWithinAQuarterAfterTheFirstTenth) {
  const Duration start_time = cluster.get_simulator().get_time();
  cluster.fail_disk(1);
  run_until_progress(1);
  const double total_seconds = to_seconds(samples.back().first - start_time);
  samples.pop_back();
  for (const auto& [time, sample] : samples) {
    if (sample.at("progress") < 0.1) continue;
    ASSERT_NEAR(to_seconds(time - start_time) + sample.at("eta_seconds").get<double>(), total_seconds,
                total_seconds / 4)
        << sample;
  }
}

}  // namespace
}  // namespace strew
