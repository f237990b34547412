// Scripted faults on a whole simulated cluster under load. Every case also checks P1 and P3 throughout.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/simulation/assertions.h"
#include "tests/simulation/harness/random_run.h"
#include "tests/simulation/harness/recovery_checks.h"
#include "tests/simulation/test_seeds.h"

namespace strew {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

// Sessions stay open, so that every request gets a response.
constexpr WorkloadSettings kSteadyWorkload{.session_duration = {1h, 1h}};

void crash_nodes(SimulatedCluster& cluster, size_t count) {
  for (size_t index = 0; index < count; ++index) cluster.crash(cluster.get_node(index), index % 2 == 1);
}

TEST(ClusterTest, FailedDiskIsRebuiltByAllEligibleDisksWithoutClientErrors) {
  ClusterSettings settings{.machine_count = 24, .disks_per_machine = 4, .volume_count = 4, .volume_bytes = 32 * kMiB};
  settings.controller.placement.ranges_per_disk = 480;
  SimulatedCluster cluster(get_test_seed(), settings);
  Workload workload(cluster, {.think_time = {0ms, 200ms}, .hot_block_probability = 0.1, .session_duration = {1h, 1h}});
  ASSERT_TRUE(is_success(workload.start()));
  cluster.get_simulator().run_for(60s);

  SimulatedCluster::get_disk(cluster.get_node(0), 0)
      .set_faults({.read_error_probability = 1, .write_error_probability = 1});
  cluster.get_simulator().run_for(10s);
  ASSERT_TRUE(is_success(check_recovery(cluster, workload)));
  EXPECT_THAT(workload.get_counts().read_errors, IsEmpty());
  EXPECT_THAT(workload.get_counts().write_errors, IsEmpty());

  const nlohmann::json disks = cluster.call_api("GET", "/v1/disks").value();
  EXPECT_EQ(std::ranges::count_if(disks, [](const auto& disk) { return disk.at("state") == "failed"; }), 1);
  EXPECT_GE(std::ranges::count_if(disks,
                                  [](const auto& disk) {
                                    return disk.at("repair_read_bytes") > 0 || disk.at("repair_written_bytes") > 0;
                                  }),
            92);
}

TEST(ClusterTest, ReadsAndWritesWorkWithTwoOfTwelveMachinesDown) {
  SimulatedCluster cluster(get_test_seed(), {.machine_count = 12});
  Workload workload(cluster, kSteadyWorkload);
  ASSERT_TRUE(is_success(workload.start()));
  cluster.get_simulator().run_for(10s);

  crash_nodes(cluster, 2);
  cluster.get_simulator().run_for(30s);
  EXPECT_TRUE(is_success(workload.wait_for_progress(5s)));
  EXPECT_TRUE(is_success(wait_for_health(cluster, "degraded")));

  cluster.start_all();
  EXPECT_TRUE(is_success(check_recovery(cluster, workload)));
  EXPECT_THAT(workload.get_counts().read_errors, IsEmpty());
  EXPECT_THAT(workload.get_counts().write_errors, IsEmpty());
}

class BelowWriteQuorumTest : public testing::TestWithParam<size_t> {};

TEST_P(BelowWriteQuorumTest, ReadsWorkAndWritesGetTheRetryableError) {
  SimulatedCluster cluster(get_test_seed(), {.machine_count = 12});
  Workload workload(cluster, kSteadyWorkload);
  ASSERT_TRUE(is_success(workload.start()));
  cluster.get_simulator().run_for(10s);

  crash_nodes(cluster, GetParam());
  cluster.get_simulator().run_for(1s);
  workload.reset_counts();
  cluster.get_simulator().run_for(30s);
  EXPECT_TRUE(is_success(workload.read_all_volumes(30s)));
  EXPECT_TRUE(is_success(wait_for_health(cluster, "read_only")));
  EXPECT_EQ(workload.get_counts().write_count, 0);
  EXPECT_THAT(workload.get_counts().write_errors, ElementsAre(Key(ErrorCode::kTooFewHomes)));
  EXPECT_THAT(workload.get_counts().read_errors, IsEmpty());

  cluster.start_all();
  EXPECT_TRUE(is_success(check_recovery(cluster, workload)));
}

INSTANTIATE_TEST_SUITE_P(MachinesDown, BelowWriteQuorumTest, testing::Values(3, 4));

class TotalCrashTest : public testing::TestWithParam<bool> {};

TEST_P(TotalCrashTest, AcknowledgedWritesSurvive) {
  SimulatedCluster cluster(get_test_seed(), {});
  Workload workload(cluster, kSteadyWorkload);
  ASSERT_TRUE(is_success(workload.start()));
  cluster.get_simulator().run_for(20s);

  const SimulatedDisk& disk = SimulatedCluster::get_disk(cluster.get_node(0), 0);
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return disk.get_pending_operation_count() > 1; }));
  for (ClusterMember& member : cluster.get_members()) cluster.crash(member, GetParam());
  ASSERT_TRUE(is_success(workload.suspend()));
  cluster.start_all();
  ASSERT_TRUE(is_success(workload.read_all_volumes(60s)));
  workload.resume();
  EXPECT_TRUE(is_success(check_recovery(cluster, workload)));
}

INSTANTIATE_TEST_SUITE_P(IsPowerLoss, TotalCrashTest, testing::Bool());

TEST(ClusterTest, TenfoldOverwriteFitsAClusterOfThreeTimesTheVolume) {
  constexpr uint64_t kVolumeBytes = 64 * kMiB;
  SimulatedCluster cluster(get_test_seed(), {.machine_count = 12,
                                             .disk_bytes = 3 * kVolumeBytes / kDataFragmentCount,
                                             .volume_count = 1,
                                             .volume_bytes = kVolumeBytes});
  Workload workload(cluster, {.think_time = {0ms, 10ms},
                              .read_probability = 0.1,
                              .write_zeros_probability = 0,
                              .large_request_probability = 0.05,
                              .hot_block_probability = 0,
                              .session_duration = {1h, 1h}});
  ASSERT_TRUE(is_success(workload.start()));
  const WorkloadCounts& counts = workload.get_counts();
  EXPECT_TRUE(cluster.get_simulator().run_until(
      [&] { return counts.written_bytes >= 10 * kVolumeBytes || !counts.write_errors.empty(); }));
  EXPECT_THAT(counts.write_errors, IsEmpty());
  EXPECT_TRUE(is_success(check_recovery(cluster, workload)));
}

TEST(ClusterTest, FullClusterRestartsServesReadsAndResumesWritesAfterTrims) {
  SimulatedCluster cluster(
      get_test_seed(), {.machine_count = 12, .disk_bytes = 12 * kMiB, .volume_count = 2, .volume_bytes = 64 * kMiB});
  WorkloadSettings settings{.think_time = {0ms, 100ms},
                            .read_probability = 0.1,
                            .write_zeros_probability = 0,
                            .large_request_probability = 0.3,
                            .hot_block_probability = 0,
                            .session_duration = {1h, 1h}};
  Workload workload(cluster, settings);
  ASSERT_TRUE(is_success(workload.start()));
  const WorkloadCounts& counts = workload.get_counts();
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return !counts.write_errors.empty(); }, 300s));
  EXPECT_THAT(counts.write_errors, ElementsAre(Key(ErrorCode::kNoSpace)));

  for (ClusterMember& member : cluster.get_members()) cluster.crash(member);
  ASSERT_TRUE(is_success(workload.suspend()));
  cluster.start_all();
  ASSERT_TRUE(is_success(workload.read_all_volumes(60s)));

  workload.reset_counts();
  settings.write_zeros_probability = 1;
  workload.set_settings(settings);
  workload.resume();
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return counts.write_count >= 1000; }, 300s));
  workload.set_settings(kSteadyWorkload);
  EXPECT_TRUE(is_success(check_recovery(cluster, workload)));
  EXPECT_THAT(counts.read_errors, IsEmpty());
}

class RandomFaultTest : public testing::TestWithParam<int> {};

TEST_P(RandomFaultTest, PromisesHold) { EXPECT_TRUE(is_success(run_random_simulation(GetParam()).result)); }

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range(1, 17), testing::PrintToStringParamName());

TEST(ClusterTest, SeedReproducesItsRunExactly) {
  const RunReport first = run_random_simulation(1);
  const RunReport second = run_random_simulation(1);
  EXPECT_TRUE(is_success(first.result));
  EXPECT_EQ(first.trace_hash, second.trace_hash);
  EXPECT_EQ(first.event_counts, second.event_counts);
  EXPECT_NE(first.trace_hash, run_random_simulation(2).trace_hash);
}

}  // namespace
}  // namespace strew
