#include "volume/index/volume_index.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "runtime/simulator/simulator.h"
#include "tests/unit/volume/memory_chunk_store.h"
#include "tests/unit/volume/version_1_base.h"
#include "volume/index/index_runs.h"
#include "volume/index/index_scan.h"
#include "volume/snapshot/index_comparison.h"

namespace strew {
namespace {

constexpr uint64_t kIndexedBlockCount = 400;
constexpr uint16_t kChunkBlocks = 16;

// An index with a cache of a few pages, beside an array of its expected content.
class VolumeIndexModelTest : public testing::Test {
 public:
  VolumeIndexModelTest() {
    for (uint64_t block = 0; block < kIndexedBlockCount; ++block) expected[block].blocks = {block, block + 1};
  }

  void assign_random_extent() {
    const uint64_t first = random() % (kIndexedBlockCount - kChunkBlocks);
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
    store.delete_chunk(id);
  }

  // The index changes at some of the task's suspensions.
  template <typename T>
  T run_during_changes(Task<T> task) {
    const auto run_task = [&]() -> Task<T> {
      TaskScope writer(process);
      writer.spawn([this]() -> Task<> {
        while (true) {
          if (random() % 8 == 0) assign_random_extent();
          co_await yield_to_io();
        }
      });
      co_return co_await task;
    };
    return process.run(run_task());
  }

  void merge_during_changes() {
    index.begin_merge();
    const std::shared_ptr<IndexBase> old_base = index.get_base();
    const MergedBase merged =
        run_during_changes(merge_index(old_base.get(), std::bind_front(&VolumeIndex::visit_merged_changes, &index),
                                       settings, store.make_writer(), random() % 10 == 0))
            .value();
    const bool is_empty = merged.description.chunks().empty();
    index.replace_base(is_empty ? nullptr : std::make_shared<IndexBase>(store, cache, merged.description));
    for (const ChunkId& id : merged.unreferenced) delete_chunk(id);
    for (const wire::Chunk& chunk : old_base != nullptr ? old_base->get_description().chunks() : StreamChunks()) {
      delete_chunk(from_wire(chunk.id()));
    }
    kept_segment_count += merged.kept_segment_count;
    wire::VolumeRoot root;
    *root.mutable_base() = merged.description;
    EXPECT_EQ(process.run(list_index_chunks(root, index.get_base())).value().size(), store.get_chunk_count());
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
  VolumeSettings settings{.chunk_blocks = kChunkBlocks, .index_page_extents = 4, .index_segment_extents = 8};
  size_t kept_segment_count = 0;
  MemoryChunkStore store;
  IndexCache cache{kKiB};
  VolumeIndex index;
  std::vector<Extent> expected{kIndexedBlockCount};
  std::set<ChunkId> undeleted;
  uint32_t last_sequence = 0;
};

TEST_F(VolumeIndexModelTest, MatchesAnArrayAndDeletesExactlyTheDeadChunksThroughMergesAndEvictions) {
  for (size_t step = 0; step < 300; ++step) {
    for (uint32_t count = random() % 20; count > 0; --count) assign_random_extent();
    if (random() % 3 == 0) merge_during_changes();
    if (random() % 5 == 0) process.run(index.unload());
    for (uint64_t block = 0; block < kIndexedBlockCount; ++block) ASSERT_EQ(look_up(block), expected[block]);
    EXPECT_LT(cache.get_page_bytes(), 4 * kKiB);
    if (random() % 2 == 0) continue;
    resolve_changes();
    ASSERT_EQ(undeleted, list_referenced());
    ASSERT_EQ(index.get_live_blocks(), std::ranges::count(expected, Extent::Kind::kStored, &Extent::kind));
    ASSERT_EQ(index.get_stored_blocks(), undeleted.size() * kChunkBlocks);
  }
  EXPECT_GT(store.get_read_count(), 1000);
  EXPECT_GT(kept_segment_count, 50);
}

TEST_F(VolumeIndexModelTest, ChangesDuringAResolutionAreSubtractedOnce) {
  for (size_t step = 0; step < 100; ++step) {
    merge_during_changes();
    assign_random_extent();
    if (index.get_base() == nullptr) continue;
    ASSERT_TRUE(run_during_changes(index.resolve_changes([&](const ChunkId& id) { delete_chunk(id); })));
    resolve_changes();
    ASSERT_EQ(undeleted, list_referenced());
    ASSERT_EQ(index.get_live_blocks(), std::ranges::count(expected, Extent::Kind::kStored, &Extent::kind));
  }
}

TEST_F(VolumeIndexModelTest, Version1BaseIsReadAndMigratedByAMerge) {
  for (size_t count = 0; count < 100; ++count) assign_random_extent();
  std::vector<Extent> extents = index.get_overlay().list_extents();
  for (Extent& extent : expected) {
    if (extent.kind == Extent::Kind::kLost) extent.kind = Extent::Kind::kZeros;
  }
  std::erase_if(extents, [](const Extent& extent) { return extent.kind != Extent::Kind::kStored; });
  index.replace_base(std::make_shared<IndexBase>(
      store, cache, process.run(write_version_1_base(extents, kChunkBlocks, store.make_writer())).value()));
  for (const bool is_migrated : {false, true}) {
    EXPECT_EQ(index.is_merge_requested(), !is_migrated);
    for (size_t count = 0; count < 10; ++count) assign_random_extent();
    resolve_changes();
    ASSERT_EQ(undeleted, list_referenced());
    for (uint64_t block = 0; block < kIndexedBlockCount; ++block) ASSERT_EQ(look_up(block), expected[block]);
    merge_during_changes();
  }
}

// An index of 64 segments, with an extent for each block.
class SegmentedIndexTest : public testing::Test {
 public:
  static constexpr uint32_t kSegmentBlocks = 256;
  static constexpr uint32_t kVolumeBlocks = 64 * kSegmentBlocks;

  SegmentedIndexTest() {
    for (uint32_t block = 0; block < kVolumeBlocks; ++block) write_block(block);
    merge_overlay().value();
  }

  void write_block(uint64_t block) {
    const Extent extent{{block, block + 1}, Extent::Kind::kStored, {{.epoch = 1, .sequence = ++last_sequence}, 1}};
    index.assign({&extent, 1});
  }

  Result<MergedBase> merge_overlay() {
    ASSIGN_OR_RETURN(MergedBase merged,
                     process.run(merge_index(index.get_base().get(),
                                             std::bind_front(&ExtentMap::visit_extents, &index.get_overlay()), settings,
                                             store.make_writer())));
    index.replace_base(std::make_shared<IndexBase>(store, cache, merged.description));
    return merged;
  }

  bool is_loaded(uint64_t block) const {
    return index.visit_extents({block, block + 1},
                               [](const Extent& extent) { return extent.kind != Extent::Kind::kUnknown; });
  }

  Simulator simulator{1};
  SimulatedProcess& process = simulator.add_process("gateway");
  VolumeSettings settings{.index_page_extents = 64, .index_segment_extents = kSegmentBlocks};
  MemoryChunkStore store;
  IndexCache cache{8 * kKiB};
  VolumeIndex index;
  uint32_t last_sequence = 0;
};

TEST_F(SegmentedIndexTest, MergeRewritesOnlyChangedSegmentsAndTheRootListsNone) {
  write_block(5 * kSegmentBlocks + 1);
  const MergedBase merged = merge_overlay().value();
  EXPECT_EQ(merged.kept_segment_count, 63);
  EXPECT_EQ(merged.unreferenced.size(), 2);
  EXPECT_EQ(merged.description.chunks_size(), 2);  // The chunk table, and the replicated segment list.
}

TEST_F(SegmentedIndexTest, MergesWithTheSameReplacementsShareASegmentAndCountItsReferences) {
  const Extent moved{{1, 2}, Extent::Kind::kStored, {{.epoch = 2, .sequence = 1}, 1}};
  VolumeIndex changes;
  changes.assign({&moved, 1});
  SegmentReplacements replacements;
  std::set<std::string> first_segments;
  for (size_t count = 0; count < 2; ++count) {
    write_block(kVolumeBlocks - 1);
    ASSERT_TRUE(merge_overlay());
    const MergedBase merged =
        process
            .run(merge_index(index.get_base().get(), std::bind_front(&ExtentMap::visit_extents, &changes.get_overlay()),
                             settings, store.make_writer(), false, &replacements))
            .value();
    const auto base = std::make_shared<IndexBase>(store, cache, merged.description);
    const ChunkTable table = process.run(base->read_chunk_table(IndexBase::TableFilter::kAllChunks)).value();
    first_segments.insert(base->get_segment(0).SerializeAsString());
    VolumeIndex result;
    result.replace_base(base);
    size_t listed_count = 0;
    ASSERT_TRUE(process.run(scan_index(
        result, [&](const Extent& extent) { listed_count += table.contains(extent.chunk.id.get_serial()); })));
    EXPECT_EQ(listed_count, kVolumeBlocks);
    EXPECT_EQ(merged.description.live_blocks(), kVolumeBlocks);
    EXPECT_TRUE(table.contains(moved.chunk.id.get_serial()));
  }
  EXPECT_EQ(first_segments.size(), 1);
}

TEST_F(SegmentedIndexTest, ScanIsBackgroundTrafficAndEvictsNoClientPage) {
  for (uint64_t block = 0; block < kVolumeBlocks; block += 1000) ASSERT_TRUE(process.run(index.load_pages(block, 1)));
  const uint64_t client_read_count = store.get_client_read_count();
  EXPECT_EQ(process.run(list_data_chunks(index)).value().size(), kVolumeBlocks);
  EXPECT_EQ(store.get_client_read_count(), client_read_count);
  EXPECT_LT(cache.get_page_bytes(), 10 * kKiB);
  for (uint64_t block = 0; block < kVolumeBlocks; block += 1000) EXPECT_TRUE(is_loaded(block)) << block;
}

TEST_F(SegmentedIndexTest, LostSegmentLosesOnlyItsAddressesAndTheMergeCountsAllReferencesAgain) {
  const auto accept_loss = [](const ChunkId&, Error error) {
    return Error{ErrorCode::kDataLoss, std::move(error.message)};
  };
  index.replace_base(std::make_shared<IndexBase>(store, cache, index.get_base()->get_description(), accept_loss));
  ASSERT_TRUE(process.run(index.get_base()->load_segments(IndexAccess::kClient)));
  store.delete_chunk(from_wire(index.get_base()->get_segment(1).chunks(0).id()));
  write_block(kSegmentBlocks);
  ASSERT_TRUE(has_error(merge_overlay(), ErrorCode::kConflict));
  EXPECT_EQ(merge_overlay().value().description.live_blocks(), kVolumeBlocks - kSegmentBlocks + 1);
  std::vector<BlockRange> lost;
  ASSERT_TRUE(process.run(scan_all_extents(index, [&](const Extent& extent) {
    if (extent.kind == Extent::Kind::kLost) lost.push_back(extent.blocks);
  })));
  EXPECT_EQ(lost, (std::vector<BlockRange>{{257, 512}}));
}

TEST_F(SegmentedIndexTest, ChunksAreVisitedOnceInBoundedSteps) {
  for (uint32_t block = 0; block < 5000; ++block) write_block(kVolumeBlocks + block);
  ASSERT_TRUE(process.run(index.load_chunk_table()));
  std::set<ChunkId> ids;
  for (uint64_t serial = 0; serial != UINT64_MAX;) {
    const size_t previous_count = ids.size();
    serial =
        index.visit_chunks(serial, [&](const ChunkUsage& usage) { EXPECT_TRUE(ids.insert(usage.chunk.id).second); });
    EXPECT_LE(ids.size() - previous_count, 4096);
  }
  EXPECT_EQ(ids.size(), kVolumeBlocks + 5000);
}

TEST_F(SegmentedIndexTest, FewChangesToAnUncachedBaseWaitForTheMergeButALargeTrimDoesNot) {
  write_block(1);
  EXPECT_TRUE(index.can_defer_resolution());
  const Extent zeros{.blocks = {0, kVolumeBlocks / 8}};
  index.assign({&zeros, 1});
  EXPECT_FALSE(index.can_defer_resolution());
}

TEST_F(SegmentedIndexTest, OverlappingRunsLoadAsTheOverlayThatWroteThem) {
  std::mt19937 random(1);
  wire::VolumeRoot root;
  for (size_t checkpoint = 0; checkpoint < 12; ++checkpoint) {
    const uint64_t first = random() % kVolumeBlocks;
    const Extent zeros{.blocks = {first, first + 5000}};
    index.assign({&zeros, 1});
    BlockSet changes;
    changes.add(zeros.blocks);
    for (size_t count = 0; count < 5000; ++count) {
      const uint64_t block = random() % 100'000;
      write_block(block);
      changes.add({block, block + 1});
    }
    ASSERT_TRUE(process.run(write_runs(index.get_overlay(), changes, 128, store.make_writer(), root)));
  }
  ASSERT_EQ(root.runs_size(), 24);
  VolumeIndex loaded;
  ASSERT_TRUE(process.run(load_runs({store, cache}, root, loaded, IndexAccess::kClient)));
  EXPECT_EQ(loaded.get_overlay().list_extents(), index.get_overlay().list_extents());
  EXPECT_EQ(loaded.get_overlay().get_stored_blocks(), index.get_overlay().get_stored_blocks());
}

TEST_F(VolumeIndexModelTest, ComparisonSkipsSharedSegmentsAndMissesNoChange) {
  constexpr uint64_t kSizeBytes = kIndexedBlockCount * kBlockBytes;
  for (int round = 0; round < 30; ++round) {
    for (int count = 0; count < 20; ++count) assign_random_extent();
    merge_during_changes();
    VolumeIndex older;
    (void)older.replace_base(index.get_base());
    process.run(index.get_base()->unload());
    ASSERT_EQ(process.run(compare_indexes(older, older, 0, kSizeBytes, 1000)).value().size(), 1);
    EXPECT_TRUE(older.visit_extents({0, index.get_base()->get_end_block()},
                                    [](const Extent& extent) { return extent.kind == Extent::Kind::kUnknown; }));

    assign_random_extent();
    const auto extents = process.run(compare_indexes(older, index, 0, kSizeBytes, 1000)).value();
    uint64_t block = 0;
    for (const AllocationExtent& extent : extents) {
      for (const uint64_t end = block + extent.size_bytes / kBlockBytes; block < end; ++block) {
        const Extent before = process.run(list_first_extents(older, {block, block + 1}, 1)).value().front();
        if (before.kind == Extent::Kind::kLost && before == expected[block]) continue;
        ASSERT_EQ(extent.is_allocated, before != expected[block]) << block;
      }
    }
    EXPECT_EQ(block, kIndexedBlockCount);
  }
}

}  // namespace
}  // namespace strew
