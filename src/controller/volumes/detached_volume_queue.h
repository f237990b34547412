// When each detached volume that has a root is next offered to a gateway, for GC and sweep. No I/O.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/units.h"
#include "placement/ids.h"

namespace strew {

class DetachedVolumeQueue {
 public:
  explicit DetachedVolumeQueue(Duration offer_delay) : offer_delay_(offer_delay) {}

  void add_volume(VolumeId id, TimePoint now) { schedule_offer(id, {now + offer_delay_, false}); }
  void remove_volume(VolumeId id);
  // Returns some of the volumes that are due, and schedules each again after the delay.
  std::vector<VolumeId> take_due_volumes(TimePoint now);
  // Makes the volume due, unless it is absent or has been offered since it was added.
  void skip_delay(VolumeId id, TimePoint now);

 private:
  struct Offer {
    TimePoint due_time;
    bool is_repeated = false;
  };

  void schedule_offer(VolumeId id, Offer offer);

  Duration offer_delay_;
  std::map<VolumeId, Offer> offers_;
  std::set<std::pair<TimePoint, VolumeId>> ids_by_due_time_;
};

}  // namespace strew
