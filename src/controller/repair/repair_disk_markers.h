// A durable set of disks that have pending work.
#pragma once

#include <set>
#include <string>
#include <utility>

#include "controller/repair/placement_state.pb.h"
#include "controller/store/leader_store.h"
#include "placement/ids.h"

namespace strew {

class DiskMarkers {
 public:
  DiskMarkers(LeaderStore& store, std::string prefix) : store_(store), prefix_(std::move(prefix)) {}

  Task<Result<>> load() {
    CO_ASSIGN_OR_RETURN(const auto markers, co_await store_.load<stored::DiskMarker>(prefix_));
    for (const stored::DiskMarker& marker : markers) disks_.insert(DiskId{marker.disk()});
    co_return {};
  }

  const std::set<DiskId>& get_disks() const { return disks_; }

  void insert(DiskId disk) {
    if (!disks_.insert(disk).second) return;
    stored::DiskMarker marker;
    marker.set_disk(std::to_underlying(disk));
    store_.stage_put(make_numbered_key(prefix_, marker.disk()), marker);
  }

  void erase(DiskId disk) {
    if (disks_.erase(disk) == 0) return;
    store_.stage_erase(make_numbered_key(prefix_, std::to_underlying(disk)));
  }

 private:
  LeaderStore& store_;
  std::string prefix_;
  std::set<DiskId> disks_;
};

}  // namespace strew
