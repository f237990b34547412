#include "volume/block_cache.h"

#include <gtest/gtest.h>

#include <random>

#include "runtime/simulator/simulator.h"
#include "tests/unit/volume/memory_chunk_store.h"

namespace strew {
namespace {

class BlockCacheTest : public testing::Test {
 protected:
  static constexpr VolumeId kImage{1};
  static constexpr VolumeId kClone{2};
  static constexpr VolumeId kOtherClone{3};
  static constexpr uint32_t kCapacityBlocks = 64;

  // Each block holds its chunk's sequence and its offset.
  static Buffer make_block(uint32_t sequence, uint32_t offset) {
    Buffer block = Buffer::allocate_zeroed(kBlockBytes);
    std::ranges::copy(fmt::format("{} {}", sequence, offset), block.begin());
    return block;
  }
  Chunk write_image_chunk(uint32_t sequence) {
    BufferChain blocks;
    for (uint32_t offset = 0; offset < kMaxChunkBlocks; ++offset) blocks.push_back(make_block(sequence, offset));
    const auto allocate_id = [=] { return ChunkId{.volume = kImage, .sequence = sequence}; };
    return process.run(store.write_chunk(blocks, wire::TRAFFIC_CLIENT, allocate_id, kNoDeadline)).value();
  }
  Extent make_extent(uint32_t offset, uint32_t block_count, size_t chunk_index = 0) const {
    const uint64_t address = chunk_index * kMaxChunkBlocks + offset;
    return {{address, address + block_count}, Extent::Kind::kStored, chunks[chunk_index], offset};
  }

  Task<> check_read(VolumeId reader, std::vector<Extent> extents) {
    const std::vector<BufferChain> results = co_await cache.read_extents(reader, extents);
    for (size_t index = 0; index < extents.size(); ++index) {
      BufferChain expected;
      for (uint32_t count = 0; count < extents[index].blocks.get_count(); ++count) {
        expected.push_back(make_block(extents[index].chunk.id.sequence, extents[index].chunk_offset + count));
      }
      EXPECT_TRUE(std::ranges::equal(flatten(results.at(index)), flatten(expected))) << index;
    }
  }
  // Returns the number of blocks that it read from the store.
  uint64_t expect_read(VolumeId reader, const Extent& extent) {
    const uint64_t initial_count = store.get_read_blocks();
    process.run(check_read(reader, {extent}));
    simulator.run_for(1ms);
    return store.get_read_blocks() - initial_count;
  }

  Simulator simulator{1};
  SimulatedProcess& process = simulator.add_process("gateway");
  MemoryChunkStore store;
  const std::array<Chunk, 2> chunks{write_image_chunk(1), write_image_chunk(2)};
  BlockCache cache{process, store, kCapacityBlocks* BlockCache::kEntryBytes};
};

TEST_F(BlockCacheTest, RemovalOfAReaderFreesOnlyTheBlocksThatNoOtherHasRead) {
  expect_read(kClone, make_extent(0, 12));
  expect_read(kOtherClone, make_extent(8, 8));
  cache.remove_reader(kClone);
  EXPECT_EQ(cache.get_retained_bytes(), 8 * BlockCache::kEntryBytes);
  EXPECT_EQ(expect_read(kOtherClone, make_extent(8, 8)), 0);
  EXPECT_EQ(expect_read(kOtherClone, make_extent(0, 8)), 8);
}

TEST_F(BlockCacheTest, ClonesReadOnlyTheBlocksThatNoneHasRead) {
  EXPECT_EQ(expect_read(kClone, make_extent(10, 10)), 10);
  EXPECT_EQ(expect_read(kOtherClone, make_extent(10, 10)), 0);
  EXPECT_EQ(expect_read(kOtherClone, make_extent(5, 20)), 10);
  EXPECT_EQ(expect_read(kOtherClone, make_extent(10, 10, 1)), 10);
}

TEST_F(BlockCacheTest, OwnBlocksAreNotRetained) {
  EXPECT_EQ(expect_read(kImage, make_extent(0, 8)), 8);
  EXPECT_EQ(cache.get_retained_bytes(), 0);
}

TEST_F(BlockCacheTest, ConcurrentReadsShareALoadThatOutlivesItsFirstReader) {
  process.run([&]() -> Task<> {
    TaskScope first(process);
    TaskScope others(process);
    first.spawn(check_read(kClone, {make_extent(0, 200)}));
    for (uint32_t id = 10; id < 58; ++id) others.spawn(check_read(VolumeId{id}, {make_extent(id, 100)}));
    first.cancel_all();
    co_await others.join();
  });
  EXPECT_EQ(store.get_read_blocks(), 200);
}

TEST_F(BlockCacheTest, ScanByOneCloneKeepsTheBlocksOfSeveralWithinTheCapacity) {
  expect_read(kClone, make_extent(0, 32));
  expect_read(kOtherClone, make_extent(0, 32));
  for (uint32_t offset = 0; offset < kMaxChunkBlocks; offset += 16) {
    EXPECT_EQ(expect_read(kClone, make_extent(offset, 16, 1)), 16);
    EXPECT_EQ(expect_read(kClone, make_extent(offset, 16, 1)), 0);
    EXPECT_LE(cache.get_retained_bytes(), kCapacityBlocks * BlockCache::kEntryBytes);
  }
  EXPECT_EQ(expect_read(kOtherClone, make_extent(0, 32)), 0);
}

TEST_F(BlockCacheTest, FailedLoadAffectsOnlyItsExtentAndIsNotRetained) {
  store.delete_chunk(chunks[0].id);
  const std::array extents{make_extent(0, 4), make_extent(0, 4, 1)};
  const std::vector<BufferChain> results = process.run(cache.read_extents(kClone, extents));
  EXPECT_TRUE(results[0].empty());
  EXPECT_EQ(get_total_size(results[1]), 4 * kBlockBytes);
  write_image_chunk(1);
  EXPECT_EQ(expect_read(kClone, make_extent(0, 4)), 4);
}

TEST_F(BlockCacheTest, OwnBlocksThatWereReadAheadServeOneReadUntilTheyExpire) {
  cache.start_read_ahead(kImage, std::array{make_extent(0, 16)});
  EXPECT_EQ(store.get_read_blocks(), 16);
  EXPECT_EQ(expect_read(kImage, make_extent(0, 8)), 0);
  EXPECT_EQ(expect_read(kImage, make_extent(0, 8)), 8);
  EXPECT_EQ(expect_read(kImage, make_extent(12, 8)), 4);
  simulator.run_for(1s);
  EXPECT_EQ(expect_read(kImage, make_extent(8, 4)), 4);
}

TEST_F(BlockCacheTest, RandomConcurrentReadsReturnTheirOwnBlocks) {
  std::mt19937 random(1);
  const auto generate_extents = [&] {
    std::vector<Extent> extents;
    for (uint32_t offset = random() % 100; extents.size() < 4; offset += 12 + random() % 3) {
      extents.push_back(make_extent(offset, 1 + random() % 12, random() % 2));
    }
    return extents;
  };
  process.run([&]() -> Task<> {
    TaskScope reads(process);
    for (size_t count = 0; count < 2000; ++count) {
      const auto reader = static_cast<VolumeId>(1 + random() % 3);
      if (random() % 4 == 0) cache.start_read_ahead(reader, generate_extents());
      reads.spawn(check_read(reader, generate_extents()));
      if (random() % 3 == 0) co_await sleep_for(random() % 50 * 1ms);
      EXPECT_LE(cache.get_retained_bytes(), kCapacityBlocks * BlockCache::kEntryBytes);
    }
    co_await reads.join();
  });
}

}  // namespace
}  // namespace strew
