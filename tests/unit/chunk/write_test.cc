#include <gtest/gtest.h>

#include "chunk/codec/fragment_format.h"
#include "protocol/space_reserve.h"
#include "tests/unit/chunk/fake_cluster.h"

namespace strew {
namespace {

Buffer make_data() { return make_random_blocks(16, 1); }

TEST(ChunkWrite, HealthyWriteStoresTwelveFragmentsAndReportsNothing) {
  FakeCluster cluster;
  ASSERT_TRUE(cluster.write(make_data()));
  cluster.propagate_changes();
  EXPECT_EQ(cluster.count_fragments(), 12);
  EXPECT_TRUE(cluster.reports.empty());
  EXPECT_FALSE(cluster.client.has_unreported_damage());
}

TEST(ChunkWrite, TwoDeadNodesAreReportedOnceTheControllerIsBack) {
  FakeCluster cluster;
  cluster.controller_process.crash();
  cluster.nodes[1].process.crash();
  cluster.nodes[9].process.crash();
  ASSERT_TRUE(cluster.write(make_data()));
  cluster.simulator.run_for(10s);
  EXPECT_TRUE(cluster.client.has_unreported_damage());

  cluster.start_controller();
  cluster.simulator.run_for(3s);
  EXPECT_FALSE(cluster.client.has_unreported_damage());
  EXPECT_EQ(cluster.reports.size(), 1);
  EXPECT_EQ(cluster.get_reported_fragments(), FragmentSet().set(1).set(9));
}

TEST(ChunkWrite, ThreeDeadNodesRefuseTheWriteAndLeaveNoFragments) {
  FakeCluster cluster;
  for (const size_t index : {0, 5, 11}) cluster.nodes[index].error = ErrorCode::kIo;
  EXPECT_TRUE(has_error(cluster.write(make_data()), ErrorCode::kTooFewHomes));
  cluster.propagate_changes();
  EXPECT_EQ(cluster.count_fragments(), 0);
  EXPECT_TRUE(cluster.reports.empty());
}

TEST(ChunkWrite, DisksOnOneMachineCountOnce) {
  FakeCluster cluster;
  cluster.nodes[0].machine = cluster.nodes[1].machine = cluster.nodes[2].machine;
  EXPECT_TRUE(cluster.write(make_data()));
  cluster.nodes[3].machine = cluster.nodes[2].machine;
  EXPECT_TRUE(has_error(cluster.write(make_data()), ErrorCode::kTooFewHomes));
}

TEST(ChunkWrite, PausedNodeDelaysNoClassAndIsReported) {
  FakeCluster cluster;
  cluster.nodes[4].process.pause();
  for (const wire::TrafficClass traffic_class : {wire::TRAFFIC_CLIENT, wire::TRAFFIC_FLUSH}) {
    const TimePoint start_time = cluster.process.now();
    ASSERT_TRUE(cluster.write(make_data(), traffic_class));
    EXPECT_LT(cluster.process.now() - start_time, 50ms);
  }
  cluster.simulator.run_for(1s);
  EXPECT_TRUE(cluster.client.has_unreported_damage());
  cluster.nodes[4].info.set_state(wire::DISK_SUSPECT);
  cluster.propagate_changes();
  EXPECT_EQ(cluster.reports.size(), 2);
  EXPECT_EQ(cluster.get_reported_fragments(), FragmentSet().set(4));
}

TEST(ChunkWrite, HungDiskHoldsBoundedMemory) {
  FakeCluster cluster(12, 1, {.max_straggler_bytes = 512 * kKiB});
  cluster.nodes[4].service_time = 1h;
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(cluster.write(make_data()));
  cluster.propagate_changes();
  EXPECT_EQ(cluster.reports.size(), 16);
}

TEST(ChunkWrite, PrefersRangesWithoutTheSuspectDisk) {
  FakeCluster cluster(16, 256);
  cluster.nodes[3].info.set_state(wire::DISK_SUSPECT);
  cluster.propagate_changes();
  for (int count = 0; count < 20; ++count) cluster.write_completely(make_data());
  EXPECT_EQ(cluster.count_fragments(), 20 * 12);
  EXPECT_TRUE(cluster.nodes[3].fragments.empty());
}

TEST(ChunkWrite, AvoidsDeadNodesWithoutAController) {
  FakeCluster cluster(20, 1024);
  cluster.controller_process.crash();
  for (const size_t index : {2, 3, 4}) cluster.nodes[index].process.crash();
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(cluster.write(make_data()));
  cluster.simulator.run_for(20ms);
  EXPECT_GE(cluster.count_fragments(), 100 * 12 - 20);
}

TEST(ChunkWrite, FenceRedirectsTheWriteWithoutAController) {
  FakeCluster cluster(13);
  cluster.controller_process.crash();
  cluster.record_move(2, 12);
  for (FakeNode& node : cluster.nodes) node.fence = cluster.ranges.front();
  cluster.nodes[2].fence.reset();
  const Chunk chunk = cluster.write_completely(make_data());
  EXPECT_TRUE(cluster.nodes[12].fragments.contains({chunk.id, 2}));
  EXPECT_EQ(cluster.count_fragments(), 12);
}

TEST(ChunkWrite, FragmentRefusedByAFenceIsReported) {
  FakeCluster cluster(13);
  cluster.record_move(2, 12);
  cluster.nodes[6].fence = cluster.ranges.front();
  ASSERT_TRUE(cluster.write(make_data()));
  cluster.propagate_changes();
  EXPECT_EQ(cluster.get_reported_fragments(), FragmentSet().set(6));
}

TEST(ChunkWrite, FullClusterRefusesClientsButNotFlush) {
  FakeCluster cluster;
  EXPECT_EQ(cluster.client.get_free_fraction(), 1);
  for (FakeNode& node : cluster.nodes) node.used_bytes = kGiB - get_reserved_bytes(kGiB, wire::TRAFFIC_CLIENT);
  cluster.propagate_changes();
  EXPECT_TRUE(has_error(cluster.client.check_writable(wire::TRAFFIC_CLIENT), ErrorCode::kNoSpace));
  EXPECT_TRUE(has_error(cluster.write(make_data()), ErrorCode::kNoSpace));
  EXPECT_EQ(cluster.client.get_free_fraction(), 0);
  EXPECT_TRUE(cluster.client.check_writable(wire::TRAFFIC_FLUSH));
  EXPECT_TRUE(cluster.write(make_data(), wire::TRAFFIC_FLUSH));
}

TEST(ChunkWrite, NodesThatAreFullerThanTheViewGiveNoSpace) {
  FakeCluster cluster;
  for (FakeNode& node : cluster.nodes) node.error = ErrorCode::kNoSpace;
  EXPECT_TRUE(has_error(cluster.write(make_data()), ErrorCode::kNoSpace));
}

TEST(ChunkWrite, ThreeSuspectDisksPredictTooFewHomes) {
  FakeCluster cluster;
  for (const size_t index : {0, 1, 2}) cluster.nodes[index].info.set_state(wire::DISK_SUSPECT);
  cluster.propagate_changes();
  EXPECT_TRUE(has_error(cluster.client.check_writable(wire::TRAFFIC_GC), ErrorCode::kTooFewHomes));
}

TEST(ChunkWrite, FullerDiskGetsFewerFragments) {
  FakeCluster cluster(24, 512);
  cluster.nodes[0].used_bytes = kGiB / 2;
  cluster.propagate_changes();
  for (int count = 0; count < 200; ++count) ASSERT_TRUE(cluster.write(make_data()));
  // The mean is 100. A disk in half of the ranges is in all of 4 compared ranges once in 16 times.
  EXPECT_LT(cluster.nodes[0].fragments.size(), 30);
}

TEST(ChunkWrite, CancelledWriteIsDeleted) {
  FakeCluster cluster;
  cluster.write_completely(make_data());
  for (FakeNode& node : cluster.nodes) node.service_time = 1s;
  const auto result =
      cluster.process.run(await_with_deadline(cluster.start_write(make_data()), cluster.process.now() + 100ms));
  EXPECT_TRUE(has_error(result, ErrorCode::kTimeout));
  cluster.simulator.run_for(2s);
  EXPECT_EQ(cluster.count_fragments(), 12);
}

TEST(ChunkDelete, IsBatchedAndReachesFormerHomes) {
  FakeCluster cluster(13);
  const std::array chunks{cluster.write_completely(make_data()), cluster.write_completely(make_data())};
  cluster.record_move(2, 12);
  cluster.propagate_changes();
  for (const Chunk& chunk : chunks) cluster.client.delete_chunk(chunk.id);
  cluster.propagate_changes();
  EXPECT_EQ(cluster.count_fragments(), 0);
  for (const FakeNode& node : cluster.nodes) EXPECT_EQ(node.delete_request_count, 1);
  EXPECT_EQ(cluster.client.get_missed_delete_count(), 0);
}

TEST(ChunkDelete, FrequentDeletesShareRequestsUnlessTheDiskIsNearlyFull) {
  FakeCluster cluster;
  cluster.nodes[0].used_bytes = kGiB - 64 * kMiB;
  std::vector<Chunk> chunks(40);
  for (Chunk& chunk : chunks) chunk = cluster.write_completely(make_data());
  for (const Chunk& chunk : chunks) {
    cluster.client.delete_chunk(chunk.id);
    cluster.simulator.run_for(5ms);
  }
  cluster.simulator.run_for(100ms);
  EXPECT_EQ(cluster.count_fragments(), 0);
  EXPECT_EQ(cluster.nodes[0].delete_request_count, chunks.size());
  EXPECT_LE(cluster.nodes[1].delete_request_count, 5);
}

TEST(ChunkDelete, NodeThatStaysDeadCountsAsMissed) {
  FakeCluster cluster;
  const Chunk chunk = cluster.write_completely(make_data());
  cluster.nodes[0].process.crash();
  cluster.client.delete_chunk(chunk.id);
  cluster.simulator.run_for(25h);
  EXPECT_EQ(cluster.client.get_missed_delete_count(), 1);
}

TEST(ChunkDelete, ReachesANodeThatWasUnreachableForAnHour) {
  FakeCluster cluster;
  const Chunk chunk = cluster.write_completely(make_data());
  cluster.simulator.get_network().partition(cluster.process, cluster.nodes[0].process);
  for (uint32_t sequence = 0; sequence < 40'000; ++sequence) cluster.client.delete_chunk({.sequence = sequence});
  cluster.client.delete_chunk(chunk.id);
  cluster.simulator.run_for(1h);
  EXPECT_EQ(cluster.count_fragments(), 1);
  cluster.simulator.get_network().heal();
  cluster.simulator.run_for(60s);
  EXPECT_EQ(cluster.count_fragments(), 0);
  EXPECT_EQ(cluster.client.get_missed_delete_count(), 0);
}

}  // namespace
}  // namespace strew
