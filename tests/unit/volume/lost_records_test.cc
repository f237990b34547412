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
  const EncodedBatch encoded = encode_batch({JournalId{1}, 5, 4, 2, format_version}, records);
  BatchSlices batch;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (indexes[index]) EXPECT_TRUE(batch.add_slice(JournalId{1}, 5, index, flatten(encoded[index])));
  }
  return batch.decode_records();
}

TEST(LostRecordsTest, LaterWritesAndMappingsReplaceLostBlocksButRelocationsDoNot) {
  const std::vector<Record> records{make_data_record({0, 20}),
                                    {.blocks = {0, 10}, .is_lost = true},
                                    make_data_record({1, 2}),
                                    make_zero_record(RecordType::kMapping, {{{3, 4}}, {{6, 7}}}),
                                    make_zero_record(RecordType::kRelocation, {{{8, 9}}})};
  EXPECT_THAT(find_lost_blocks(records)->get_intervals(), ElementsAre(Pair(0, 1), Pair(2, 3), Pair(4, 6), Pair(7, 10)));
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
