#include <gtest/gtest.h>

#include "protocol/conversions.h"
#include "tests/unit/chunk/fake_cluster.h"

namespace strew {
namespace {

// Fragment i holds blocks 4i to 4i + 3, on node i. Node 12 is spare.
class ChunkRead : public testing::Test {
 protected:
  static constexpr uint32_t kBlockCount = 31;

  explicit ChunkRead(uint32_t block_count = kBlockCount) : data(make_random_blocks(block_count, 3)) {}

  // Returns the latency.
  Task<Duration> check_read(uint32_t first_block, uint32_t block_count) {
    const TimePoint start_time = cluster.process.now();
    const auto blocks = co_await cluster.client.read_chunk(chunk, first_block, block_count, wire::TRAFFIC_CLIENT);
    const Buffer expected = data.slice(first_block * kBlockBytes, block_count * kBlockBytes);
    EXPECT_TRUE(blocks && std::ranges::equal(flatten(*blocks), expected))
        << first_block << "+" << block_count << ": " << (blocks ? "wrong data" : blocks.error().message);
    co_return cluster.process.now() - start_time;
  }
  Duration expect_read(uint32_t first_block, uint32_t block_count = 1) {
    return cluster.process.run(check_read(first_block, block_count));
  }

  // Starts random one-block reads at a fixed interval, and returns their sorted latencies.
  std::vector<Duration> run_load(size_t read_count, Duration interval) {
    std::vector<Duration> latencies;
    cluster.process.run([&]() -> Task<> {
      TaskScope scope(cluster.process);
      for (size_t count = 0; count < read_count; ++count) {
        scope.spawn([&]() -> Task<> {
          latencies.push_back(co_await check_read(cluster.process.generate_random() % chunk.block_count, 1));
        });
        co_await sleep_for(interval);
      }
      co_await scope.join();
    });
    std::ranges::sort(latencies);
    RecordProperty("p99_us", latencies[read_count * 99 / 100] / 1us);
    RecordProperty("max_us", latencies.back() / 1us);
    RecordProperty("node_reads", cluster.count_reads());
    return latencies;
  }

  FakeCluster cluster{13};
  const Buffer data;
  const Chunk chunk = cluster.write_completely(data);
};

TEST_F(ChunkRead, ReturnsEveryRunOfBlocks) {
  for (uint32_t first_block = 0; first_block < kBlockCount; ++first_block) {
    for (uint32_t count = 1; first_block + count <= kBlockCount; ++count) expect_read(first_block, count);
  }
}

TEST_F(ChunkRead, GcReadsOnlyItsRunsWithOneRequestPerFragmentAndReconstructsThem) {
  const BlockRuns runs = {{0, 1}, {2, 1}, {3, 3}, {7, 1}, {29, 2}};
  BufferChain expected;
  for (const BlockRun& run : runs)
    expected.push_back(data.slice(run.first_block * kBlockBytes, run.block_count * kBlockBytes));
  const auto expect_blocks = [&] {
    const BufferChain blocks = cluster.process.run(cluster.client.read_runs_for_gc(chunk, runs)).value();
    EXPECT_TRUE(std::ranges::equal(flatten(blocks), flatten(expected)));
  };
  expect_blocks();
  EXPECT_EQ(cluster.count_reads(), 3);
  EXPECT_EQ(cluster.nodes[0].read_block_count, 3);
  cluster.nodes[0].fragments.clear();
  cluster.nodes[1].fragments.begin()->second.data()[100] ^= 1;
  expect_blocks();
  EXPECT_EQ(cluster.simulator.get_event_count("chunk.read_reconstructed"), 2);
  for (const BlockRuns& invalid : {BlockRuns{{2, 2}, {3, 1}}, BlockRuns{{30, 2}}}) {
    EXPECT_TRUE(
        has_error(cluster.process.run(cluster.client.read_runs_for_gc(chunk, invalid)), ErrorCode::kInvalidArgument));
  }
}

TEST_F(ChunkRead, RefusesBlocksOutsideTheChunk) {
  EXPECT_TRUE(has_error(cluster.read(chunk, kBlockCount - 1, 2), ErrorCode::kInvalidArgument));
}

TEST_F(ChunkRead, HealthyReadCostsOneRequestPerFragment) {
  expect_read(3, 6);
  EXPECT_EQ(cluster.count_reads(), 3);
  EXPECT_EQ(cluster.nodes[2].read_block_count, 1);
}

TEST_F(ChunkRead, SuspectDiskIsReconstructedFromEightBlocks) {
  cluster.nodes[0].info.set_state(wire::DISK_SUSPECT);
  cluster.propagate_changes();
  expect_read(1);
  EXPECT_EQ(cluster.nodes[0].read_count, 0);
  EXPECT_EQ(cluster.count_reads(), 8);
  for (const FakeNode& node : cluster.nodes) EXPECT_LE(node.read_block_count, 1);
}

TEST_F(ChunkRead, SurvivesFourDifferentFaultsWithoutAController) {
  cluster.controller_process.crash();
  cluster.nodes[0].process.crash();
  cluster.nodes[3].process.pause();
  cluster.nodes[5].error = ErrorCode::kIo;
  cluster.nodes[10].fragments.clear();
  EXPECT_LT(expect_read(0, kBlockCount), 100ms);
}

TEST_F(ChunkRead, FailsWithinTwoSecondsWithSevenFragments) {
  for (size_t index = 0; index < 5; ++index) cluster.nodes[index].process.crash();
  const TimePoint start_time = cluster.process.now();
  EXPECT_TRUE(has_error(cluster.read(chunk, 0, 1), ErrorCode::kUnavailable));
  EXPECT_LT(cluster.process.now() - start_time, 2s);
  expect_read(20, 11);
}

TEST_F(ChunkRead, ReadsSuspectDisksWhenNoOthersRemain) {
  for (FakeNode& node : cluster.nodes) node.info.set_state(wire::DISK_SUSPECT);
  cluster.nodes[0].process.crash();
  cluster.propagate_changes();
  expect_read(0, kBlockCount);
}

TEST_F(ChunkRead, FlippedBitIsReconstructedAndReported) {
  cluster.nodes[1].fragments.begin()->second.data()[9] ^= 4;
  expect_read(4);
  cluster.propagate_changes();
  ASSERT_EQ(cluster.reports.size(), 1);
  EXPECT_EQ(cluster.get_reported_fragments(), FragmentSet().set(1));
  ASSERT_EQ(cluster.reports[0].corrupt_chunks_size(), 1);
  EXPECT_EQ(from_wire(cluster.reports[0].corrupt_chunks(0)), chunk.id);
}

TEST_F(ChunkRead, CorruptSourcesNeverYieldWrongData) {
  for (size_t index = 0; index < 4; ++index) cluster.nodes[index].fragments.begin()->second.data()[9] ^= 4;
  expect_read(0);
  cluster.nodes[11].fragments.begin()->second.data()[9] ^= 4;
  EXPECT_TRUE(has_error(cluster.read(chunk, 0, 1), ErrorCode::kCorrupt));
}

TEST_F(ChunkRead, FragmentOnASilentDiskIsNotLostWithFiveOthers) {
  for (size_t index = 1; index < kFragmentCount; ++index) cluster.nodes[index].fragments.clear();
  EXPECT_TRUE(has_error(cluster.read(chunk, 20, 1), ErrorCode::kNotFound));
  cluster.nodes[0].process.pause();
  EXPECT_TRUE(has_error(cluster.read(chunk, 0, 1), ErrorCode::kUnavailable));
}

TEST_F(ChunkRead, AbsenceIsNoLossUnlessAControllerConfirmsTheLayout) {
  cluster.controller_process.crash();
  for (FakeNode& node : cluster.nodes) node.fragments.clear();
  EXPECT_TRUE(has_error(cluster.read(chunk, 0, 1), ErrorCode::kUnavailable));
}

TEST_F(ChunkRead, AbsentFragmentRequestsACheck) {
  cluster.nodes[0].fragments.clear();
  expect_read(0);
  cluster.propagate_changes();
  ASSERT_EQ(cluster.reports.size(), 1);
  EXPECT_EQ(cluster.reports[0].position(), chunk.id.position);
}

TEST_F(ChunkRead, DeletedChunkIsNoDamageAndDoesNotWaitForAPausedNode) {
  cluster.nodes[0].process.pause();
  cluster.client.delete_chunk(chunk.id);
  cluster.propagate_changes();
  const TimePoint start_time = cluster.process.now();
  EXPECT_TRUE(has_error(cluster.read(chunk, 0, 8), ErrorCode::kNotFound));
  EXPECT_LT(cluster.process.now() - start_time, 100ms);
  cluster.propagate_changes();
  EXPECT_TRUE(cluster.reports.empty());
}

TEST_F(ChunkRead, FormerHomeServesUntilTheMoveIsDone) {
  cluster.record_move(0, 12);
  cluster.propagate_changes();
  expect_read(0);
  EXPECT_EQ(cluster.count_reads(), 2);
  EXPECT_TRUE(cluster.reports.empty());
}

TEST_F(ChunkRead, UnresponsiveFormerHomeIsNotAwaited) {
  cluster.record_move(0, 12);
  cluster.nodes[0].process.pause();
  cluster.nodes[0].info.set_state(wire::DISK_FAILED);
  cluster.propagate_changes();
  EXPECT_LT(expect_read(0), 5ms);
}

TEST_F(ChunkRead, StaleMapIsRefreshed) {
  Range& range = cluster.ranges.front();
  std::ranges::rotate(range.layout, range.layout.begin() + 1);
  ++range.version;
  for (size_t index = 0; index + 1 < kFragmentCount; ++index) {
    std::swap(cluster.nodes[kFragmentCount - 1 - index].fragments, cluster.nodes[kFragmentCount - 2 - index].fragments);
  }
  expect_read(0);
  EXPECT_EQ(cluster.simulator.get_event_count("chunk.read_with_newer_range"), 1);
}

TEST_F(ChunkRead, PausedNodeStallsNoReadWithoutAController) {
  cluster.controller_process.crash();
  cluster.nodes[2].process.pause();
  const std::vector<Duration> latencies = run_load(10000, 500us);
  EXPECT_LT(latencies[latencies.size() * 99 / 100], 10ms);
  EXPECT_LT(latencies.back(), 100ms);
}

// The initial budget covers 32 hedges, and 100 reads earn another.
TEST_F(ChunkRead, TimelyReadsRefillTheHedgeBudget) {
  FakeNode& node = cluster.nodes[2];
  for (size_t round = 0; round < 64; ++round) {
    run_load(100, 1ms);
    const Duration service_time = std::exchange(node.service_time, 20ms);
    ASSERT_LT(expect_read(8), 10ms) << round;
    node.service_time = service_time;
    cluster.simulator.run_for(20ms);
  }
}

TEST_F(ChunkRead, HandshakeThatOutlastsTheHedgeDelayCausesNoHedge) {
  run_load(1000, 1ms);
  cluster.simulator.get_network().reset_connections(cluster.nodes[2].process);
  cluster.simulator.run_for(1ms);
  const size_t read_count = cluster.count_reads();
  cluster.nodes[2].process.pause();
  cluster.process.spawn([&]() -> Task<> {
    co_await sleep_for(15ms);
    cluster.nodes[2].process.resume();
  });
  EXPECT_GE(expect_read(8), 15ms);
  EXPECT_EQ(cluster.count_reads(), read_count + 1);
}

TEST_F(ChunkRead, HandshakeWithAPausedNodeDelaysOnlyTheFirstReadByTheStallDelay) {
  run_load(1000, 1ms);
  cluster.simulator.get_network().reset_connections(cluster.nodes[2].process);
  cluster.simulator.run_for(1ms);
  cluster.nodes[2].process.pause();
  EXPECT_LT(expect_read(8), ChunkClientSettings().min_stall_delay + 5ms);
  EXPECT_LT(run_load(2000, 2ms).back(), 10ms);
}

TEST_F(ChunkRead, ResumedNodeIsUsedAgain) {
  cluster.nodes[2].process.pause();
  run_load(1000, 5ms);
  cluster.nodes[2].process.resume();
  cluster.simulator.run_for(3s);
  const size_t read_count = cluster.count_reads();
  expect_read(8);
  EXPECT_EQ(cluster.count_reads(), read_count + 1);
}

// The 8 data disks serve 4,000 reads per second and are offered 5,000, so queues grow to about half a second.
TEST_F(ChunkRead, OverloadDoesNotMultiplyReads) {
  run_load(1000, 1ms);
  for (FakeNode& node : cluster.nodes) node.service_time = 2ms;
  run_load(10000, 200us);
  EXPECT_LT(cluster.count_reads(), 11000 * 5 / 4);
}

TEST_F(ChunkRead, UniformlySlowDisksAreNotReconstructed) {
  for (FakeNode& node : cluster.nodes) node.service_time = 200ms;
  run_load(1000, 200ms);
  EXPECT_LT(cluster.count_reads(), 1000 * 5 / 4);
}

// One block of each data fragment of 16 chunks.
class ScatteredChunkRead : public ChunkRead {
 protected:
  ScatteredChunkRead() {
    for (size_t count = 0; count < 16; ++count) {
      const Buffer chunk_data = make_random_blocks(kBlockCount, 100 + count);
      const Chunk written = cluster.write_completely(chunk_data);
      for (uint32_t block = count % 3; block < kBlockCount; block += 4) {
        runs.push_back({written, block, 1});
        expected.push_back(chunk_data.slice(block * kBlockBytes, kBlockBytes));
      }
    }
  }

  // Returns the latency.
  Duration expect_scattered_read() {
    const TimePoint start_time = cluster.process.now();
    const RunResults results = cluster.process.run(cluster.client.read_client_runs(runs));
    for (size_t index = 0; index < runs.size(); ++index) {
      EXPECT_TRUE(results[index] && std::ranges::equal(flatten(*results[index]), expected[index])) << index;
    }
    return cluster.process.now() - start_time;
  }

  std::vector<ChunkRun> runs;
  std::vector<Buffer> expected;
};

TEST_F(ScatteredChunkRead, CostsOneRequestPerDisk) {
  expect_scattered_read();
  EXPECT_EQ(cluster.count_reads(), kDataFragmentCount);
}

TEST_F(ScatteredChunkRead, OnlyTheAbsentAndTheCorruptRunAreReconstructedAndReported) {
  cluster.nodes[1].fragments.erase({runs[8].chunk.id, 1});
  cluster.nodes[1].fragments.at({runs[0].chunk.id, 1}).data()[9] ^= 4;
  expect_scattered_read();
  EXPECT_EQ(cluster.nodes[1].read_count, 1);
  EXPECT_EQ(cluster.count_reads(), 3 * kDataFragmentCount);
  cluster.propagate_changes();
  EXPECT_EQ(cluster.simulator.get_event_count("chunk.fragment_absent"), 1);
  EXPECT_EQ(cluster.get_reported_fragments(), FragmentSet().set(1));
}

TEST_F(ScatteredChunkRead, BatchForAPausedNodeIsHedged) {
  for (size_t count = 0; count < 20; ++count) expect_scattered_read();
  cluster.nodes[2].process.pause();
  EXPECT_LT(expect_scattered_read(), 15ms);
}

TEST_F(ScatteredChunkRead, LateBatchIsNotSentAgain) {
  for (size_t count = 0; count < 20; ++count) expect_scattered_read();
  for (FakeNode& node : cluster.nodes) node.service_time = 10ms;
  for (size_t index = kDataFragmentCount; index < kFragmentCount; ++index) cluster.nodes[index].process.crash();
  EXPECT_LT(expect_scattered_read(), 15ms);
  EXPECT_EQ(cluster.simulator.get_event_count("chunk.late_batch_adopted"), kDataFragmentCount);
}

TEST_F(ScatteredChunkRead, SurvivesFourDifferentFaults) {
  cluster.nodes[0].process.crash();
  cluster.nodes[3].process.pause();
  cluster.nodes[5].error = ErrorCode::kIo;
  cluster.nodes[6].fragments.clear();
  expect_scattered_read();
}

class ClayChunkRead : public ChunkRead {
 protected:
  ClayChunkRead() : ChunkRead(kMaxChunkBlocks) { EXPECT_EQ(chunk.code, Code::kClay); }

  size_t count_read_blocks() const {
    size_t block_count = 0;
    for (const FakeNode& node : cluster.nodes) block_count += node.read_block_count;
    return block_count;
  }
};

TEST_F(ClayChunkRead, HealthyReadCostsOneBlock) {
  expect_read(300);
  EXPECT_EQ(count_read_blocks(), 1);
}

TEST_F(ClayChunkRead, SuspectDiskIsReconstructedFromFifteenBlocks) {
  cluster.nodes[0].info.set_state(wire::DISK_SUSPECT);
  cluster.propagate_changes();
  expect_read(100);
  EXPECT_EQ(cluster.count_reads(), 9);
  EXPECT_EQ(count_read_blocks(), 15);
}

TEST_F(ClayChunkRead, SurvivesFourFaultsThatAreFoundOneAtATime) {
  cluster.nodes[0].process.crash();
  cluster.nodes[4].process.pause();
  cluster.nodes[5].error = ErrorCode::kIo;
  cluster.nodes[8].fragments.clear();
  expect_read(0);
  expect_read(0, kMaxChunkBlocks);
}

TEST_F(ClayChunkRead, SuspectSourceIsNotRead) {
  for (const size_t index : {0, 8}) cluster.nodes[index].info.set_state(wire::DISK_SUSPECT);
  cluster.propagate_changes();
  expect_read(0, kMaxFragmentBlocks);
  EXPECT_EQ(cluster.nodes[8].read_count, 0);
}

TEST_F(ClayChunkRead, LateSourceIsNotHedgedIntoALargeReadWhileTwoFragmentsAreUnreadable) {
  run_load(200, 1ms);
  for (const size_t index : {0, 4}) cluster.nodes[index].info.set_state(wire::DISK_SUSPECT);
  cluster.propagate_changes();
  cluster.nodes[8].service_time = 10ms;
  for (uint32_t block = 0; block < kMaxFragmentBlocks; ++block) {
    const size_t previous_count = count_read_blocks();
    expect_read(block);
    cluster.simulator.run_for(20ms);
    EXPECT_LE(count_read_blocks() - previous_count, 128) << block;
  }
}

TEST_F(ClayChunkRead, TwoPausedNodesStallNoRead) {
  cluster.nodes[2].process.pause();
  cluster.nodes[9].process.pause();
  EXPECT_LT(run_load(2000, 1ms).back(), 100ms);
}

TEST(ChunkCode, FollowsTheSettingExceptForShortChunks) {
  FakeCluster clay_cluster;
  EXPECT_EQ(clay_cluster.write_completely(make_random_blocks(120, 1)).code, Code::kReedSolomon);
  EXPECT_EQ(clay_cluster.write_completely(make_random_blocks(121, 1)).code, Code::kClay);
  FakeCluster plain_cluster(12, 1, {.code = Code::kReedSolomon});
  EXPECT_EQ(plain_cluster.write_completely(make_random_blocks(512, 1)).code, Code::kReedSolomon);
}

}  // namespace
}  // namespace strew
