#include "controller/repair/repair_space.h"

#include <algorithm>

#include "protocol/space_reserve.h"

namespace strew {
namespace {

// The slack that sustains random overwrites, beside the write headroom. GC collects no chunk with less garbage.
constexpr double kCollectionSlackFraction = 0.05;
// Of a disk with little slack, a rebuild takes at most this part, so that a nearly full cluster still rebuilds a disk.
constexpr double kMaxTakenSlackFraction = 1.0 / 3;

uint64_t scale_bytes(uint64_t bytes, double factor) {
  return static_cast<uint64_t>(static_cast<double>(bytes) * factor);
}

}  // namespace

uint64_t get_free_bytes(const DiskEntry& disk, wire::TrafficClass traffic_class) {
  const uint64_t unavailable_bytes = disk.used_bytes + get_reserved_bytes(disk.capacity_bytes, traffic_class);
  return disk.capacity_bytes - std::min(disk.capacity_bytes, unavailable_bytes);
}

double get_write_margin(const DiskTable& disks) {
  constexpr double kMaxWriteMargin = 0.1;
  uint64_t free_bytes = 0;
  uint64_t capacity_bytes = 1;
  for (const auto& [id, disk] : disks.get_disks()) {
    if (disk.state != wire::DISK_UP) continue;
    free_bytes += get_free_bytes(disk, wire::TRAFFIC_CLIENT);
    capacity_bytes += disk.capacity_bytes;
  }
  return std::min(kMaxWriteMargin, static_cast<double>(free_bytes) / static_cast<double>(capacity_bytes) / 2);
}

uint64_t get_overwrite_slack_bytes(const DiskEntry& disk) {
  return get_write_headroom_bytes(disk.capacity_bytes) + scale_bytes(disk.capacity_bytes, kCollectionSlackFraction);
}

uint64_t RebuildHeadroom::get_headroom_bytes(const DiskEntry& disk) const {
  const uint64_t min_free_bytes = get_write_headroom_bytes(disk.capacity_bytes);
  const uint64_t min_slack_bytes =
      std::min(get_overwrite_slack_bytes(disk), scale_bytes(get_initial_slack_bytes(disk), 1 - kMaxTakenSlackFraction));
  return get_reserved_bytes(disk.capacity_bytes, wire::TRAFFIC_CLIENT) -
         get_reserved_bytes(disk.capacity_bytes, wire::TRAFFIC_REPAIR_1_LOST) +
         rebuilt_bytes_.get_recent_bytes(disk.id) +
         std::max(min_free_bytes, min_slack_bytes - std::min(min_slack_bytes, get_garbage_bytes(disk)));
}

bool RebuildHeadroom::fits_in_reserve_of_full_cluster(const DiskTable& disks, uint64_t rebuild_bytes) const {
  uint64_t headroom_bytes = 0;
  uint64_t slack_bytes = 0;
  uint64_t repair_free_bytes = 0;
  for (const auto& [id, disk] : disks.get_disks()) {
    if (disk.state != wire::DISK_UP) continue;
    const uint64_t disk_headroom_bytes = get_write_headroom_bytes(disk.capacity_bytes);
    headroom_bytes += disk_headroom_bytes;
    slack_bytes += std::min(get_initial_slack_bytes(disk), disk_headroom_bytes);
    repair_free_bytes += get_free_bytes(disk, wire::TRAFFIC_REPAIR_1_LOST);
  }
  return slack_bytes < headroom_bytes / 2 && rebuild_bytes <= repair_free_bytes;
}

uint64_t RebuildHeadroom::get_garbage_bytes(const DiskEntry& disk) const {
  return scale_bytes(disk.used_bytes, garbage_fraction_);
}

uint64_t RebuildHeadroom::get_initial_slack_bytes(const DiskEntry& disk) const {
  DiskEntry initial = disk;
  initial.used_bytes -= std::min(disk.used_bytes, rebuilt_bytes_.get_bytes(disk.id));
  return get_free_bytes(initial, wire::TRAFFIC_CLIENT) + get_garbage_bytes(initial);
}

}  // namespace strew
