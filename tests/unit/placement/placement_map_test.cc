#include "placement/placement_map.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>
#include <rapidcheck/detail/TestListenerAdapter.h>

namespace strew {
namespace {

Range make_range(RingPosition first, RingPosition last, uint64_t version) {
  Range range{.first = first, .last = last, .version = version};
  range.layout.fill(DiskId{static_cast<uint32_t>(version)});
  if (version % 2 == 0) range.former_homes.push_back({1, DiskId{static_cast<uint32_t>(version)}});
  return range;
}

TEST(PlacementMapTest, HighestVersionOwnsEachPositionInAnyOrder) {
  const auto check_order = [] {
    constexpr RingPosition kBase = UINT32_MAX - 31;
    std::array<uint64_t, 32> expected_versions{};
    PlacementMap map;
    for (int count = *rc::gen::inRange(0, 30); count > 0; --count) {
      const auto first = *rc::gen::resize(100, rc::gen::inRange(0U, 32U));
      const auto last = *rc::gen::resize(100, rc::gen::inRange(first, 32U));
      const auto version = *rc::gen::resize(100, rc::gen::inRange<uint64_t>(1, 20));
      const std::array previous_versions = expected_versions;
      for (uint32_t offset = first; offset <= last; ++offset) {
        expected_versions[offset] = std::max(expected_versions[offset], version);
      }
      const bool has_changed = map.apply(make_range(kBase + first, kBase + last, version));
      RC_ASSERT(has_changed == (previous_versions != expected_versions));
    }
    for (uint32_t offset = 0; offset < 32; ++offset) {
      const std::optional<Range> range = map.find_range(kBase + offset);
      RC_ASSERT((range ? range->version : 0) == expected_versions[offset]);
      if (range) RC_ASSERT(*range == make_range(range->first, range->last, range->version));
    }
    RC_ASSERT(map.list_ranges_since(0, 100).size() == map.list_ranges(0, 100).size());
  };
  rc::detail::TestListenerAdapter listener;
  const rc::detail::TestResult result = rc::detail::checkTestable(
      check_order, rc::detail::TestMetadata{}, rc::detail::TestParams{.seed = 1, .maxSuccess = 500}, listener);
  EXPECT_TRUE(result.is<rc::detail::SuccessResult>());
}

TEST(PlacementMapTest, FollowerConvergesWhenRangesChangeBetweenPages) {
  PlacementMap leader;
  leader.apply(make_range(0, 99, 1));
  leader.apply(make_range(100, 199, 2));
  leader.apply(make_range(200, UINT32_MAX, 3));
  PlacementMap follower;
  follower.apply(leader.list_ranges_since(0, 1).front());
  EXPECT_FALSE(follower.is_complete());

  leader.apply(make_range(0, 49, 4));
  leader.apply(make_range(50, 99, 5));
  leader.apply(make_range(100, 199, 6));
  while (follower.get_version() < leader.get_version()) {
    follower.apply(leader.list_ranges_since(follower.get_version(), 1).front());
  }
  EXPECT_TRUE(follower.is_complete());
  EXPECT_EQ(follower.list_ranges(0, 10), leader.list_ranges(0, 10));
  EXPECT_EQ(follower.get_range_count(), 4);
}

TEST(PlacementMapTest, DiskIdsOfAnyWidthSurviveSplitsAndReplacement) {
  PlacementMap map(PlacementMap::Order::kPosition);
  uint64_t version = 0;
  for (const uint32_t id : {65'534U, 65'535U, 65'536U, 1U, UINT32_MAX, 7U}) {
    for (const size_t index : {0, 11}) {
      Range range{.first = 0, .last = 99, .version = ++version};
      range.layout.fill(DiskId{2});
      range.layout[index] = DiskId{id};
      map.apply(range);
      map.apply({.first = 10, .last = 19, .version = ++version});
      EXPECT_EQ(map.find_range(0)->layout, range.layout);
      EXPECT_EQ(map.find_range(10)->layout, Layout{});
      EXPECT_EQ(map.find_range(99)->layout, range.layout);
    }
  }
}

}  // namespace
}  // namespace strew
