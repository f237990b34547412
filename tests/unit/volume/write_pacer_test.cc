#include "volume/write_pacer.h"

#include <gtest/gtest.h>

namespace strew {
namespace {

constexpr WritePacer::Pace kPace{.reclaim_ratio = 1, .tolerated_backlog_blocks = 1000};

// The delay of the last of 100 simultaneous writes of 16 blocks.
Duration get_burst_delay(WritePacer pacer, double journal_fill) {
  Duration delay{};
  for (int count = 0; count < 100; ++count) delay = pacer.reserve_write(16, journal_fill, TimePoint());
  return delay;
}

TEST(WritePacerTest, CollectionFollowsWritesButNotItsOwnRelocations) {
  WritePacer pacer;
  pacer.set_pace(kPace, TimePoint());
  pacer.record_chunk(500, true);
  EXPECT_FALSE(pacer.is_collection_due());
  pacer.record_chunk(500, false);
  EXPECT_TRUE(pacer.is_collection_due());
  pacer.begin_collection(600);
  EXPECT_FALSE(pacer.is_collection_due());
  pacer.end_collection(600);
  pacer.record_chunk(100, false);
  EXPECT_FALSE(pacer.is_collection_due());
}

TEST(WritePacerTest, DelayGrowsWithTheBacklogAndEndsWhenGcHasNoVictims) {
  WritePacer pacer;
  pacer.set_pace(kPace, TimePoint());
  pacer.record_chunk(1000, false);
  Duration previous_delay = get_burst_delay(pacer, 0.5);
  EXPECT_EQ(previous_delay, Duration());
  for (int step = 0; step < 9; ++step) {
    pacer.record_chunk(100, false);
    const Duration delay = get_burst_delay(pacer, 0.5);
    EXPECT_GT(delay, previous_delay);
    previous_delay = delay;
  }
  pacer.set_pace({}, TimePoint());
  EXPECT_EQ(get_burst_delay(pacer, 0.5), Duration());
}

TEST(WritePacerTest, ReservedDelayEndsWithThePressure) {
  WritePacer pacer;
  pacer.set_pace(kPace, TimePoint());
  pacer.record_chunk(2000, false);
  pacer.reserve_write(1024, 0.5, TimePoint());
  ASSERT_GT(pacer.reserve_write(1, 0.5, TimePoint()), 100ms);
  pacer.begin_collection(1000);
  EXPECT_TRUE(pacer.has_excess_backlog());
  pacer.end_collection(1000);
  EXPECT_FALSE(pacer.has_excess_backlog());
  EXPECT_EQ(pacer.reserve_write(1, 0.5, TimePoint()), Duration());
  pacer.record_chunk(10, false);
  EXPECT_EQ(pacer.reserve_write(1, 0.5, TimePoint()), Duration());
}

TEST(WritePacerTest, AFullJournalDelaysAWriteFarLessThanItsTimeout) {
  EXPECT_EQ(get_burst_delay({}, 0.75), Duration());
  EXPECT_GT(get_burst_delay({}, 0.9), Duration());
  EXPECT_LT(get_burst_delay({}, 2), 1s);
}

TEST(WritePacerTest, IdleCollectionNeverDelaysWrites) {
  WritePacer pacer;
  const WritePacer::Pace pace{.idle_blocks_per_second = 1000, .tolerated_backlog_blocks = 1000};
  pacer.set_pace(pace, TimePoint());
  pacer.set_pace(pace, TimePoint() + 1h);
  EXPECT_TRUE(pacer.is_collection_due());
  EXPECT_EQ(get_burst_delay(pacer, 0.5), Duration());
}

}  // namespace
}  // namespace strew
