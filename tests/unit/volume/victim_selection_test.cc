#include "volume/gc/victim_selection.h"

#include <gmock/gmock.h>

namespace strew {
namespace {

Selection select_victims(const std::vector<Candidate>& candidates, uint64_t min_chunk_count, uint32_t chunk_blocks,
                         uint64_t extent_count) {
  VictimSelector selector(min_chunk_count, chunk_blocks, extent_count);
  for (const Candidate& candidate : candidates) selector.add_candidate(candidate);
  return selector.take_selection();
}

Chunk make_chunk(uint32_t sequence, uint16_t block_count) {
  return {.id = {.epoch = 1, .sequence = sequence}, .block_count = block_count};
}

Candidate make_candidate(uint32_t sequence, uint32_t live_blocks, double age_weight = 1, uint16_t block_count = 1024) {
  const ChunkUsage usage{make_chunk(sequence, block_count), live_blocks};
  return {usage, get_score(usage, age_weight)};
}

TEST(VictimSelectionTest, TakesTheEmptiestChunksAndNeverRewritesALoneShortChunk) {
  const std::vector candidates{make_candidate(1, 900), make_candidate(2, 500), make_candidate(3, 600)};
  const std::vector<ChunkUsage> victims = select_victims(candidates, 1, 1024, 0).victims;
  ASSERT_EQ(victims.size(), 2);
  EXPECT_EQ(victims[0].chunk, make_chunk(2, 1024));
  EXPECT_EQ(select_victims(candidates, 4, 1024, 0).victims.size(), 3);
  EXPECT_THAT(select_victims({make_candidate(4, 1, 1, 1)}, 1, 1024, 0).victims, testing::IsEmpty());
  EXPECT_EQ(select_victims({make_candidate(4, 1, 1, 1), make_candidate(5, 1, 1, 1)}, 1, 1024, 0).victims.size(), 2);
}

TEST(VictimSelectionTest, PrefersAnOldChunkToAYoungOneThatIsSlightlyEmptier) {
  const Selection selection = select_victims(
      {make_candidate(1, 500, get_age_weight(10, 1000)), make_candidate(2, 600, get_age_weight(1000, 1000)),
       make_candidate(3, 700, get_age_weight(1000, 1000))},
      1, 1024, 0);
  ASSERT_EQ(selection.victims.size(), 2);
  EXPECT_EQ(selection.victims[0].chunk.id.sequence, 2);
  EXPECT_EQ(selection.victims[1].chunk.id.sequence, 3);
  EXPECT_TRUE(selection.has_more);
}

TEST(VictimSelectionTest, DoesNotScanALargeIndexForASmallSaving) {
  EXPECT_THAT(select_victims({make_candidate(1, 100)}, 1, 1024, 10'000'000).victims, testing::IsEmpty());
  EXPECT_EQ(select_victims({make_candidate(1, 100)}, 1, 1024, 10'000).victims.size(), 1);
}

TEST(VictimSelectionTest, ReclaimRatioHasNoStep) {
  double previous_ratio = get_reclaim_ratio(1, 0);
  EXPECT_EQ(previous_ratio, 2);
  for (int step = 1; step <= 1000; ++step) {
    const double ratio = get_reclaim_ratio(1, step / 1000.0);
    EXPECT_THAT(previous_ratio - ratio, testing::AllOf(testing::Ge(0), testing::Le(0.05)));
    previous_ratio = ratio;
  }
  EXPECT_EQ(previous_ratio, 0);
  EXPECT_NEAR(get_reclaim_ratio(get_min_score(0.03), 0.03), 0, 1e-9);
}

TEST(ChunkTimelineTest, AgesStayAccurateAfterThinningAndAChangeOfRate) {
  const auto get_time = [](uint64_t serial) { return serial < 5000 ? 100 * serial : 495'000 + serial; };
  ChunkTimeline timeline;
  for (uint64_t serial = 1; serial <= 10'000; ++serial) timeline.add_sample(serial, get_time(serial));
  const uint64_t now = get_time(10'000);
  EXPECT_EQ(timeline.get_age(0, now), UINT64_MAX);
  for (const uint64_t serial : {1, 2500, 4900, 6000, 9000, 9990}) {
    const auto expected_age = static_cast<double>(now - get_time(serial));
    EXPECT_NEAR(static_cast<double>(timeline.get_age(serial, now)), expected_age, expected_age / 2) << serial;
  }
}

}  // namespace
}  // namespace strew
