#include "journal/lane.h"

#include <algorithm>
#include <set>

#include "protocol/journal_quorums.h"

namespace strew {

bool Lane::Member::is_within_lease(MemberTime time) const {
  return lease_start && lease_start->open_id == time.open_id &&
         static_cast<int64_t>(time.clock_ns - lease_start->clock_ns) < kLeaseDuration.count();
}

bool Lane::has_write_quorum() const {
  return std::cmp_greater_equal(std::ranges::count_if(members, &Member::is_reachable), kWriteQuorum);
}

bool Lane::has_damaged_member() const { return std::ranges::any_of(members, &Member::is_damaged); }

size_t Lane::count_healthy(const ClusterView& view, TimePoint now) const {
  std::array<uint32_t, kFragmentCount> machines{};
  auto end = machines.begin();
  for (const Member& member : members) {
    const wire::DiskInfo* disk = member.find_disk(view);
    const bool is_healthy = now >= member.unhealthy_until && disk != nullptr && disk->state() == wire::DISK_UP &&
                            disk->incarnation() == member.target.incarnation();
    if (is_healthy && std::find(machines.begin(), end, disk->machine()) == end) *end++ = disk->machine();
  }
  return end - machines.begin();
}

size_t Lane::count_fast(const ClusterView& view) const {
  return std::ranges::count_if(members, [&](const Member& member) {
    const wire::DiskInfo* disk = member.find_disk(view);
    return disk != nullptr && !disk->is_slow();
  });
}

size_t Lane::count_failed(const ClusterView& view) const {
  std::set<uint32_t> machines;
  return std::ranges::count_if(members, [&](const Member& member) {
    const wire::DiskInfo* disk = member.find_disk(view);
    return disk != nullptr &&
           (disk->state() == wire::DISK_FAILED || disk->state() == wire::DISK_DRAINING || member.is_damaged ||
            disk->incarnation() > member.target.incarnation() || !machines.insert(disk->machine()).second);
  });
}

size_t Lane::count_unavailable(const ClusterView& view) const {
  return std::ranges::count_if(members, [&](const Member& member) {
    if (member.is_reachable) return false;
    const wire::DiskInfo* disk = member.find_disk(view);
    return disk != nullptr && (disk->state() == wire::DISK_SUSPECT || disk->state() == wire::DISK_FAILED);
  });
}

wire::LaneTarget make_lane_target(uint64_t journal, const wire::Lane& lane, size_t index) {
  const wire::Lane::Member& member = lane.members(static_cast<int>(index));
  wire::LaneTarget target;
  target.set_disk(member.disk());
  target.set_incarnation(member.incarnation());
  target.set_lane(lane.id());
  target.set_journal(journal);
  return target;
}

}  // namespace strew
