#include "gateway/ownership/takeover_listings.h"

#include <gtest/gtest.h>

namespace strew {
namespace {

constexpr TimePoint kListingTime{100s};

std::vector<wire::VolumeRecord> make_listed_records() {
  std::vector<wire::VolumeRecord> records(1);
  records[0].set_id(7);
  records[0].set_name("disk");
  records[0].set_export_name("disk~7-0");
  return records;
}

// The volume may have been renamed, fenced or deleted between the listing and a later lookup.
TEST(TakeoverListingsTest, ListingAnswersOnlyLookupsThatPrecedeItsRequest) {
  TakeoverListings listings;
  TakeoverListings::Listing listing(listings);
  listing.set_volumes(make_listed_records(), kListingTime);
  for (const std::string name : {"disk", "disk~7-0"}) {
    const wire::VolumeRecord* record = listings.find_record(name, kListingTime - 1ns);
    ASSERT_NE(record, nullptr);
    EXPECT_EQ(record->id(), 7);
    EXPECT_EQ(listings.find_record(name, kListingTime), nullptr);
  }
  EXPECT_EQ(listings.find_record("other", kListingTime - 1ns), nullptr);
}

TEST(TakeoverListingsTest, ListingIsExpectedUntilEachTakeoverOfTheFirstHeartbeatHasOne) {
  TakeoverListings listings;
  EXPECT_TRUE(listings.is_listing_expected());
  auto listing = std::make_unique<TakeoverListings::Listing>(listings);
  listings.record_heartbeat_reply();
  EXPECT_TRUE(listings.is_listing_expected());
  listing->set_volumes(make_listed_records(), kListingTime);
  EXPECT_FALSE(listings.is_listing_expected());
  EXPECT_TRUE(listings.contains_volume(VolumeId{7}));
  listing.reset();
  EXPECT_FALSE(listings.contains_volume(VolumeId{7}));
}

}  // namespace
}  // namespace strew
