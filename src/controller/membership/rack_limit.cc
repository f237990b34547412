#include "controller/membership/rack_limit.h"

#include <algorithm>

namespace strew {

bool RackLimit::is_in_force() const {
  if (std::exchange(change_count_, disks_.get_change_count()) == disks_.get_change_count()) return is_in_force_;
  std::vector<RingDisk> usable_disks;
  for (const auto& [id, disk] : disks_.get_disks()) {
    if (disk.state != wire::DISK_FAILED && !disk.is_draining) usable_disks.push_back(disk.get_ring_disk());
  }
  is_in_force_ = can_meet_rack_limit(usable_disks);
  return is_in_force_;
}

size_t RackLimit::count_max_members_per_rack(const Layout& members) const {
  std::array<RackId, kFragmentCount> racks{};
  size_t max_count = 0;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const DiskEntry* disk = disks_.find_disk(members[index]);
    if (disk == nullptr || disk->rack == RackId{}) continue;
    racks[index] = disk->rack;
    max_count = std::max<size_t>(max_count, std::ranges::count(racks, disk->rack));
  }
  return max_count;
}

bool RackLimit::is_exceeded_by(const wire::Lane& lane) const {
  Layout members{};
  for (int index = 0; index < lane.members_size(); ++index) members.at(index) = DiskId{lane.members(index).disk()};
  return is_in_force() && count_max_members_per_rack(members) > kMaxFragmentsPerRack;
}

}  // namespace strew
