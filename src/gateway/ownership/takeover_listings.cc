#include "gateway/ownership/takeover_listings.h"

namespace strew {

TakeoverListings::Listing::Listing(TakeoverListings& listings) : listings_(listings) {
  listings.listings_.push_back(*this);
}

void TakeoverListings::Listing::set_volumes(std::span<const wire::VolumeRecord> records, TimePoint request_time) {
  request_time_ = request_time;
  for (const wire::VolumeRecord& record : records) {
    indexes_by_name_[record.name()] = records_.size();
    indexes_by_name_[record.export_name()] = records_.size();
    volume_ids_.insert(VolumeId{record.id()});
    std::string().swap(*records_.emplace_back(record).mutable_root());
  }
  listings_.changed_.notify_all();
}

void TakeoverListings::record_heartbeat_reply() {
  if (!std::exchange(has_heartbeat_reply_, true)) changed_.notify_all();
}

bool TakeoverListings::is_listing_expected() const {
  return !has_heartbeat_reply_ ||
         std::ranges::any_of(listings_, [](const Listing& listing) { return !listing.request_time_; });
}

const wire::VolumeRecord* TakeoverListings::find_record(const std::string& name, TimePoint lookup_start_time) const {
  for (const Listing& listing : listings_) {
    if (listing.request_time_ <= lookup_start_time) continue;
    const auto entry = listing.indexes_by_name_.find(name);
    if (entry != listing.indexes_by_name_.end()) return &listing.records_[entry->second];
  }
  return nullptr;
}

bool TakeoverListings::contains_volume(VolumeId id) const {
  return std::ranges::any_of(listings_, [&](const Listing& listing) { return listing.volume_ids_.contains(id); });
}

}  // namespace strew
