#include "volume/loss/lost_records.h"

#include <gmock/gmock.h>

#include "journal/batch_format.h"

namespace strew {
namespace {

using testing::ElementsAre;
using testing::Pair;

Record make_data_record(BlockRange blocks) {
  const Buffer payload = Buffer::allocate(blocks.get_count() * kBlockBytes);
  std::ranges::fill(payload, static_cast<uint8_t>(blocks.first));
  return {.blocks = blocks, .payload = payload};
}

Record make_zero_record(RecordType type, const std::vector<Extent>& extents) {
  return make_extent_record(type, extents);
}

std::vector<Record> decode_slices(const std::vector<Record>& records, uint32_t format_version, FragmentSet indexes) {
  const EncodedBatch encoded = encode_stored_batch({JournalId{1}, 5, 4, 2, format_version}, records);
  BatchSlices batch;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (indexes[index]) EXPECT_TRUE(batch.add_slice(JournalId{1}, 5, index, flatten(encoded[index])));
  }
  return batch.decode_stored_records();
}

TEST(LostRecordsTest, LaterWritesAndMappingsReplaceLostBlocksButRelocationsDoNot) {
  const std::vector<Record> records{make_data_record({0, 20}),
                                    {.blocks = {0, 10}, .is_lost = true},
                                    make_data_record({1, 2}),
                                    make_zero_record(RecordType::kMapping, {{{3, 4}}, {{6, 7}}}),
                                    make_zero_record(RecordType::kRelocation, {{{8, 9}}})};
  EXPECT_THAT(find_lost_blocks(records)->get_intervals(), ElementsAre(Pair(0, 1), Pair(2, 3), Pair(4, 6), Pair(7, 10)));
}

TEST(LostRecordsTest, TentativeRewriteBlocksOnlyAddressesWithoutAnEarlierRecord) {
  const std::vector<Record> records{make_data_record({0, 4}),
                                    {.blocks = {2, 6}, .is_rewrite = true, .is_undecided = true, .is_tentative = true},
                                    {.blocks = {10, 13}, .is_undecided = true},
                                    make_data_record({11, 12})};
  EXPECT_THAT(find_undecided_blocks(records)->get_intervals(), ElementsAre(Pair(4, 6), Pair(10, 11), Pair(12, 13)));
}

TEST(LostRecordsTest, OnlyTheLastWriteOfEachRequestedBlockIsExtracted) {
  const std::vector<Record> records{make_data_record({1, 9}),
                                    make_data_record({4, 5}),
                                    make_zero_record(RecordType::kMapping, {{{5, 6}}}),
                                    {.blocks = {6, 20}, .is_lost = true}};
  BlockSet blocks;
  blocks.add({2, 7});
  const std::vector<Record> writes = extract_last_writes(records, blocks).value();
  ASSERT_EQ(writes.size(), 3);
  EXPECT_THAT(decode_extents(writes[0].payload.span()).value(), ElementsAre(Extent{{6, 7}, Extent::Kind::kLost}));
  EXPECT_TRUE(std::ranges::equal(writes[1].payload, records[1].payload));
  EXPECT_EQ(writes[2].blocks, BlockRange(2, 4));
  EXPECT_EQ(writes[2].payload.data(), records[0].payload.data() + kBlockBytes);
}

TEST(LostRecordsTest, OneSliceRestoresTheIndexRecordsAndTheWritesWithinIt) {
  const std::vector<Record> records{make_data_record({1, 8}), make_zero_record(RecordType::kMapping, {{{30, 40}}}),
                                    make_data_record({9, 10})};
  const std::vector<Record> decoded = decode_slices(records, kBatchFormatVersion, FragmentSet().set(7));
  EXPECT_THAT(find_lost_blocks(decoded)->get_intervals(), ElementsAre(Pair(1, 8)));
  EXPECT_TRUE(std::ranges::equal(decoded[1].payload, records[1].payload));
  EXPECT_TRUE(std::ranges::equal(decoded[2].payload, records[2].payload));
}

TEST(LostRecordsTest, LostMappingOfVersionOneLosesEveryAddressThatItSpans) {
  const std::vector<Record> records{make_zero_record(RecordType::kMapping, {{{3, 4}}, {{30, 40}}})};
  EXPECT_THAT(find_lost_blocks(decode_slices(records, 1, FragmentSet(0xfe0)))->get_intervals(),
              ElementsAre(Pair(3, 40)));
  EXPECT_TRUE(std::ranges::equal(decode_slices(records, 1, FragmentSet(0xff0))[0].payload, records[0].payload));
}

}  // namespace
}  // namespace strew
