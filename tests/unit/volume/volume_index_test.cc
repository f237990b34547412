#include "volume/index/volume_index.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "bench/index/memory_chunk_store.h"
#include "runtime/simulator/simulator.h"

namespace strew {
namespace {

constexpr uint64_t kBlockCount = 400;
constexpr uint16_t kChunkBlocks = 16;

// An index with a cache of a few pages, beside an array of its expected content.
class VolumeIndexModelTest : public testing::Test {
 public:
  VolumeIndexModelTest() {
    for (uint64_t block = 0; block < kBlockCount; ++block) expected[block].blocks = {block, block + 1};
  }

  void assign_random_extent() {
    const uint64_t first = random() % (kBlockCount - kChunkBlocks);
    Extent extent{{first, first + 1 + random() % kChunkBlocks},
                  static_cast<Extent::Kind>(std::min<uint32_t>(random() % 6, 2))};
    if (extent.kind == Extent::Kind::kStored) {
      extent.chunk = {{.volume = VolumeId{1}, .epoch = 1, .sequence = ++last_sequence}, kChunkBlocks};
      undeleted.insert(extent.chunk.id);
    }
    for (uint64_t block = first; block < extent.blocks.end; ++block) expected[block] = extent.slice({block, block + 1});
    for (const ChunkId& id : index.assign({&extent, 1})) delete_chunk(id);
  }

  std::set<ChunkId> list_referenced() const {
    std::set<ChunkId> ids;
    for (const Extent& extent : expected) {
      if (extent.kind == Extent::Kind::kStored) ids.insert(extent.chunk.id);
    }
    return ids;
  }

  void delete_chunk(const ChunkId& id) {
    EXPECT_FALSE(list_referenced().contains(id));
    undeleted.erase(id);
  }

  void merge_during_changes() {
    std::vector<Extent> snapshot = index.begin_merge();
    for (uint32_t count = random() % 10; count > 0; --count) assign_random_extent();
    const MergedBase merged =
        process.run(merge_index(index.get_base().get(), snapshot, {kChunkBlocks, 8}, store.make_writer())).value();
    index.replace_base(std::make_shared<IndexBase>(store, cache, merged.description));
    for (const ChunkId& id : merged.unreferenced) delete_chunk(id);
  }

  Extent look_up(uint64_t block) {
    while (true) {
      Extent result;
      index.visit_extents({block, block + 1}, [&](const Extent& extent) {
        result = extent;
        return true;
      });
      if (result.kind != Extent::Kind::kUnknown) return result;
      EXPECT_TRUE(process.run(index.load_pages(block, 1 + random() % 3)));
    }
  }

  void resolve_changes() {
    index.request_resolution();
    if (index.needs_resolution())
      ASSERT_TRUE(process.run(index.resolve_changes([&](const ChunkId& id) { delete_chunk(id); })));
  }

  Simulator simulator{1};
  SimulatedProcess& process = simulator.add_process("gateway");
  std::mt19937 random{1};
  MemoryChunkStore store;
  IndexCache cache{kKiB};
  VolumeIndex index;
  std::vector<Extent> expected{kBlockCount};
  std::set<ChunkId> undeleted;
  uint32_t last_sequence = 0;
};

TEST_F(VolumeIndexModelTest, MatchesAnArrayAndDeletesExactlyTheDeadChunksThroughMergesAndEvictions) {
  for (size_t step = 0; step < 300; ++step) {
    for (uint32_t count = random() % 20; count > 0; --count) assign_random_extent();
    if (random() % 3 == 0) merge_during_changes();
    if (random() % 5 == 0) index.unload();
    for (uint64_t block = 0; block < kBlockCount; ++block) ASSERT_EQ(look_up(block), expected[block]);
    EXPECT_LT(cache.get_page_bytes(), 4 * kKiB);
    if (random() % 2 == 0) continue;
    resolve_changes();
    ASSERT_EQ(undeleted, list_referenced());
    ASSERT_EQ(index.get_live_blocks(), std::ranges::count(expected, Extent::Kind::kStored, &Extent::kind));
    ASSERT_EQ(index.get_stored_blocks(), undeleted.size() * kChunkBlocks);
  }
  EXPECT_GT(store.get_read_count(), 1000);
}

}  // namespace
}  // namespace strew
