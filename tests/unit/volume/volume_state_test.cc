#include "volume/volume_state.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/conversions.h"
#include "protocol/volume_constants.h"

namespace strew {
namespace {

Chunk make_state_chunk(uint32_t sequence, uint16_t block_count = 64) {
  return {.id = {.position = sequence * 7919, .volume = VolumeId{1}, .epoch = 1, .sequence = sequence},
          .block_count = block_count};
}

Record make_data_record(uint64_t block, uint8_t value) {
  const Buffer payload = Buffer::allocate(kBlockBytes);
  std::ranges::fill(payload, value);
  return {.blocks = {block, block + 1}, .payload = payload};
}

Record make_record(RecordType type, const Extent& extent) { return make_extent_record(type, {&extent, 1}); }

BlockSource find_applied(const VolumeState& state, uint64_t block) {
  BlockSource result;
  state.visit_sources({block, block + 1}, [&](BlockSource source) {
    result = std::move(source);
    return true;
  });
  return result;
}

TEST(VolumeStateDeathTest, RewriteOfABlockThatAPendingWriteChangesAborts) {
  VolumeState state;
  state.add_pending(make_data_record(5, 1), nullptr);
  const BlockSet pending = state.get_pending_changes(VolumeLayer::kMemtable);
  const auto make_mapping = [](BlockRange blocks) {
    return make_record(RecordType::kMapping, {blocks, Extent::Kind::kStored, make_state_chunk(1)});
  };
  state.add_pending(make_data_record(4, 0), nullptr, &pending);
  state.add_pending(make_mapping({6, 8}), nullptr, &pending);
  EXPECT_DEATH(state.add_pending(make_data_record(5, 0), nullptr, &pending), "excluded");
  EXPECT_DEATH(state.add_pending(make_mapping({4, 7}), nullptr, &pending), "excluded");
}

TEST(AppliedWritesTest, TagStaysUntilItsSlotIsReusedOrReleasedOrItIsTheOldest) {
  AppliedWrites writes;
  for (uint64_t index = 0; index <= AppliedWrites::kMaxRootTagCount + 2; ++index) {
    writes.add_tag({index * WriteTag::kSlotsPerRequest / 2, index});
  }
  writes.add_tag({WriteTag::kSlotsPerRequest / 2, UINT64_MAX});
  writes.remove_request(2 * WriteTag::kSlotsPerRequest);
  wire::VolumeRoot root;
  writes.store_in_root(root);
  const AppliedWrites loaded(decode_root(encode_root(root).span()).value());
  for (const uint64_t id : {0, 1, 4, 5}) EXPECT_FALSE(loaded.contains_id(id)) << id;
  for (const uint64_t id : {2, 3, 6, -1}) EXPECT_TRUE(loaded.contains_id(id)) << id;
}

TEST(AppliedWritesTest, EveryAbsentTagIsReportedAsDroppedInMemoryAndInARoot) {
  constexpr uint64_t kWrapSerial = AppliedWrites::kTagsPerGeneration * WriteTag::kGenerationLimit;
  for (const uint64_t first_serial : {uint64_t{0}, kWrapSerial - AppliedWrites::kMaxTagCount}) {
    wire::VolumeRoot root;
    root.add_tag_serial_deltas(first_serial);
    AppliedWrites writes(root);
    std::vector<uint32_t> generations;  // By ID.
    for (uint64_t id = 0; id < AppliedWrites::kMaxTagCount + 3 * AppliedWrites::kTagsPerGeneration; ++id) {
      generations.push_back(writes.get_generation());
      writes.add_tag({id, id});
    }
    writes.store_in_root(root);
    const AppliedWrites loaded(decode_root(encode_root(root).span()).value());
    EXPECT_EQ(loaded.get_generation(), writes.get_generation());
    EXPECT_FALSE(writes.contains_id(0));
    for (uint64_t id = 0; id < generations.size(); id += 31) {
      ASSERT_NE(writes.contains_id(id), writes.has_dropped_tag_since(generations[id])) << id;
      ASSERT_NE(loaded.contains_id(id), loaded.has_dropped_tag_since(generations[id])) << id;
    }
  }
}

TEST(AppliedWritesTest, ReplayKeepsOnlyTheTagsOfWritesThatCannotBeDiscarded) {
  const auto has_tag = [](bool is_lost, bool is_undecided, bool is_tentative) {
    Record record = make_data_record(0, 1);
    record.tags = {{0, 7}};
    record.is_lost = is_lost;
    record.is_undecided = is_undecided;
    record.is_tentative = is_tentative;
    VolumeState state;
    return state.replay(record) && state.has_submitted_write(7);
  };
  EXPECT_TRUE(has_tag(false, false, true));
  EXPECT_TRUE(has_tag(false, true, false));
  EXPECT_FALSE(has_tag(false, true, true));
  EXPECT_FALSE(has_tag(true, false, false));
}

TEST(VolumeIndexTest, ReassigningAChunksOnlyExtentKeepsTheChunk) {
  VolumeIndex index;
  const Extent extent{{5, 9}, Extent::Kind::kStored, make_state_chunk(1)};
  index.assign({&extent, 1});
  EXPECT_THAT(index.assign({&extent, 1}), testing::IsEmpty());
  EXPECT_EQ(index.get_live_blocks(), 4);
}

TEST(ExtentTest, EncodingRoundTripsAndRejectsAnExtentBeyondItsChunk) {
  const std::vector<Extent> extents{{{3, 5}, Extent::Kind::kStored, make_state_chunk(1), 62},
                                    {{5, 1000}},
                                    {{kBlockAddressLimit - 1, kBlockAddressLimit}, Extent::Kind::kLost}};
  EXPECT_EQ(decode_extents(encode_extents(extents).span()).value(), extents);
  const Extent overflowing{{0, 3}, Extent::Kind::kStored, make_state_chunk(1), 62};
  EXPECT_TRUE(has_error(decode_extents(encode_extents({&overflowing, 1}).span()), ErrorCode::kCorrupt));
}

TEST(VolumeRootTest, EmptyRootOfTheControllerIsValid) { EXPECT_EQ(to_string_view(encode_root({}).span()), kEmptyRoot); }

TEST(VolumeRootTest, NewerFormatVersionIsNamed) {
  wire::VolumeRoot root;
  root.set_format_version(5);
  EXPECT_THAT(decode_root(to_bytes(root.SerializeAsString())).error().message, testing::HasSubstr("format version 5"));
}

TEST(BlockSetTest, GapsAreTheComplementOfMergedIntervals) {
  BlockSet set;
  for (const BlockRange range : {BlockRange{10, 12}, {20, 30}, {12, 14}, {25, 35}}) set.add(range);
  std::vector<BlockRange> gaps;
  set.visit_gaps({11, 40}, [&](BlockRange gap) { gaps.push_back(gap); });
  EXPECT_THAT(gaps, testing::ElementsAre(BlockRange{14, 20}, BlockRange{35, 40}));
  EXPECT_TRUE(set.overlaps({13, 15}));
  EXPECT_FALSE(set.overlaps({14, 20}));
}

TEST(VolumeStateTest, UnacknowledgedWriteIsHiddenFromReadsButNotFromPartialWrites) {
  VolumeState state;
  state.add_pending(make_data_record(4, 7), nullptr);
  EXPECT_TRUE(std::holds_alternative<Extent>(find_applied(state, 4)));
  EXPECT_EQ(std::get<Buffer>(state.find_latest(4)).data()[0], 7);
  state.apply_pending(9);
  EXPECT_EQ(std::get<Buffer>(find_applied(state, 4)).data()[0], 7);
  EXPECT_EQ(state.get_memtable_sequence(), 9);
}

TEST(VolumeStateTest, RelocationLeavesANewerMemtableBlockButMappingReplacesIt) {
  VolumeState state;
  const Extent extent{{4, 5}, Extent::Kind::kStored, make_state_chunk(1)};
  ASSERT_TRUE(state.replay(make_data_record(4, 7)));
  ASSERT_TRUE(state.replay(make_record(RecordType::kRelocation, extent)));
  EXPECT_TRUE(std::holds_alternative<Buffer>(find_applied(state, 4)));
  ASSERT_TRUE(state.replay(make_record(RecordType::kMapping, extent)));
  EXPECT_EQ(std::get<Extent>(find_applied(state, 4)), extent);
}

TEST(VolumeStateTest, OverwrittenBlockMovesToTheEndOfTheFlushOrder) {
  VolumeState state;
  for (uint64_t sequence = 1; const uint64_t block : {9, 4, 9}) {
    state.add_pending(make_data_record(block, 7), nullptr);
    state.apply_pending(sequence++);
  }
  state.update_memtable_sequence();
  EXPECT_EQ(state.get_memtable_sequence(), 2);
  uint64_t position = 0;
  EXPECT_EQ(state.find_unflushed_block(position)->first, 4);
  EXPECT_EQ(state.find_unflushed_block(++position)->first, 9);
  EXPECT_EQ(state.find_unflushed_block(++position), state.get_memtable().end());
}

TEST(VolumeStateTest, MemtableSnapshotIgnoresLaterWritesAndTrims) {
  VolumeState state;
  for (const uint64_t block : {1, 3, 5, 7}) ASSERT_TRUE(state.replay(make_data_record(block, 1)));
  state.begin_memtable_snapshot();
  for (const uint64_t block : {2, 3, 3, 8}) ASSERT_TRUE(state.replay(make_data_record(block, 2)));
  ASSERT_TRUE(state.replay(make_record(RecordType::kMapping, {.blocks = {5, 6}})));
  std::vector<uint64_t> blocks;
  state.visit_memtable_snapshot(0, [&](uint64_t block, const Buffer& data) {
    blocks.push_back(block);
    EXPECT_EQ(data.data()[0], 1);
    return true;
  });
  EXPECT_THAT(blocks, testing::ElementsAre(1, 3, 5, 7));
}

TEST(VolumeStateTest, NewRootReleasesOnlyTheRunsThatItDrops) {
  VolumeState state;
  wire::VolumeRoot root;
  *root.add_runs()->mutable_chunk() = to_wire(make_state_chunk(1));
  *root.add_runs()->mutable_chunk() = to_wire(make_state_chunk(2));
  state.set_root(root);
  root.mutable_runs()->DeleteSubrange(0, 1);
  state.add_pending({.type = RecordType::kRoot, .payload = encode_root(root)}, nullptr);
  EXPECT_THAT(state.apply_pending(1), testing::ElementsAre(make_state_chunk(1).id));
}

TEST(VolumeStateTest, ReplaySkipsTheIndexChangesThatTheRootHolds) {
  VolumeState state;
  wire::VolumeRoot root;
  root.set_first_sequence(1);
  state.set_root(root);
  ASSERT_TRUE(state.replay(make_data_record(4, 7)));
  ASSERT_TRUE(state.replay(make_record(RecordType::kMapping, {{4, 5}, Extent::Kind::kStored, make_state_chunk(1)})));
  EXPECT_TRUE(state.get_memtable().empty());
  EXPECT_EQ(state.get_index().get_extent_count(), 0);
}

}  // namespace
}  // namespace strew
