// The volumes that wait for a takeover in this gateway, as the leader has listed them.
//
// The guests of a restarted gateway all connect at once. One listing of its former journal answers their lookups.
//
// Invariant: a listing resolves a name only for a lookup that began before the listing was requested. It is a confirmed
// reply, so it is then as current as the reply to that lookup would be.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <span>

#include "placement/ids.h"
#include "protocol/records.pb.h"
#include "runtime/sync.h"

namespace strew {

class TakeoverListings {
 public:
  // Exists from the start of a takeover until that has loaded its volumes or has ended.
  class Listing : public ListHook {
   public:
    explicit Listing(TakeoverListings& listings);
    Listing(const Listing&) = delete;
    Listing& operator=(const Listing&) = delete;
    ~Listing() { listings_.changed_.notify_all(); }

    // request_time precedes the request for the first page of records.
    void set_volumes(std::span<const wire::VolumeRecord> records, TimePoint request_time);

   private:
    friend class TakeoverListings;

    TakeoverListings& listings_;
    std::optional<TimePoint> request_time_;
    std::vector<wire::VolumeRecord> records_;                   // Without their roots.
    absl::flat_hash_map<std::string, size_t> indexes_by_name_;  // By name and by export name.
    absl::flat_hash_set<VolumeId> volume_ids_;
  };

  // Called after a heartbeat's reply has started its takeovers.
  void record_heartbeat_reply();

  // Whether a takeover of this gateway's earlier journal may still deliver a listing.
  bool is_listing_expected() const;
  const wire::VolumeRecord* find_record(const std::string& name, TimePoint lookup_start_time) const;
  bool contains_volume(VolumeId id) const;
  // Notified when the result of one of these three may have changed.
  Condition& get_change_condition() { return changed_; }

 private:
  IntrusiveList<Listing> listings_;
  bool has_heartbeat_reply_ = false;
  Condition changed_;
};

}  // namespace strew
