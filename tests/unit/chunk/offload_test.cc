// Large client requests on the bulk threads.
#include <gtest/gtest.h>

#include "tests/unit/chunk/fake_cluster.h"

namespace strew {
namespace {

class ChunkOffload : public testing::Test {
 protected:
  void expect_read(const Chunk& chunk, uint32_t first_block, uint32_t block_count) {
    const Result<Buffer> blocks = cluster.read(chunk, first_block, block_count);
    ASSERT_TRUE(blocks) << blocks.error().message;
    EXPECT_TRUE(std::ranges::equal(*blocks, data.slice(first_block * kBlockBytes, block_count * kBlockBytes)));
  }
  uint64_t get_count(std::string_view name) { return cluster.simulator.get_event_count(name); }

  FakeCluster cluster;
  WorkerThreads threads{cluster.process, 3};
  const Buffer data = make_random_blocks(kMaxChunkBlocks, 1);
};

TEST_F(ChunkOffload, OnlyAHeavyLoadLeavesTheMainThread) {
  expect_read(cluster.write_completely(data.slice(0, kMiB)), 0, kMiB / kBlockBytes);
  EXPECT_EQ(get_count("chunk.write_offloaded") + get_count("chunk.read_offloaded"), 0);
  expect_read(cluster.write_completely(data), 0, kMaxChunkBlocks);
  EXPECT_EQ(get_count("chunk.write_offloaded"), kFragmentCount);
  EXPECT_EQ(get_count("chunk.read_offloaded"), 1);
}

TEST_F(ChunkOffload, SmallReadStaysOnTheMainThreadBesideALargeOne) {
  const Chunk chunk = cluster.write_completely(data);
  TaskScope reads(cluster.process);
  cluster.process.run([&]() -> Task<> {
    reads.spawn(cluster.client.read_chunk(chunk, 0, kMaxChunkBlocks, wire::TRAFFIC_CLIENT));
    EXPECT_TRUE(co_await cluster.client.read_chunk(chunk, 0, 16, wire::TRAFFIC_CLIENT));
    co_await reads.join();
  });
  EXPECT_EQ(get_count("chunk.read_offloaded"), 1);
}

TEST_F(ChunkOffload, ReadSurvivesFourDifferentFaults) {
  const Chunk chunk = cluster.write_completely(data);
  cluster.nodes[0].process.crash();
  cluster.nodes[3].process.pause();
  cluster.nodes[5].fragments.begin()->second.data()[9] ^= 4;
  cluster.nodes[6].fragments.clear();
  expect_read(chunk, 0, kMaxChunkBlocks);
  cluster.propagate_changes();
  EXPECT_TRUE(cluster.get_reported_fragments()[5]);
}

TEST_F(ChunkOffload, CancelledWriteLeavesNoFragment) {
  for (FakeNode& node : cluster.nodes) node.service_time = 100ms;
  EXPECT_FALSE(cluster.process.run(await_with_deadline(cluster.start_write(data), cluster.process.now() + 50ms)));
  EXPECT_EQ(get_count("chunk.write_offloaded"), kFragmentCount);
  cluster.simulator.run_for(2s);
  EXPECT_EQ(cluster.count_fragments(), 0);
}

}  // namespace
}  // namespace strew
