// How much of a disk's free space a move may take (journal/design/repair-headroom.md). No I/O.
//
// A disk's slack is its space below the clients' reserve that holds no live data: free space and garbage. Overwrites
// need slack, because GC must find garbage to free space. So a rebuild's budget is taken from the slack, which
// overwrites and GC do not change, and not from the free space alone, which GC replenishes until no garbage is left.
#pragma once

#include "controller/membership/disk_table.h"
#include "controller/repair/repair_rebuilt_bytes.h"
#include "protocol/common.pb.h"

namespace strew {

uint64_t get_free_bytes(const DiskEntry& disk, wire::TrafficClass traffic_class);
// The share of each disk that an optional move leaves free, because a full disk stops the writes to all of its ranges.
double get_write_margin(const DiskTable& disks);
// The slack that sustains overwrites. A rebuild leaves it on each disk that had enough.
uint64_t get_overwrite_slack_bytes(const DiskEntry& disk);

// The space that the repair of a stripe with 1 or 2 lost fragments leaves to the clients.
class RebuildHeadroom {
 public:
  // garbage_fraction is the part of the used bytes that GC can free. rebuilt_bytes outlives this object.
  RebuildHeadroom(double garbage_fraction, const RebuiltBytes& rebuilt_bytes)
      : garbage_fraction_(garbage_fraction), rebuilt_bytes_(rebuilt_bytes) {}

  // The part of the disk's reported free space, above the reserve of repair, that a plan must not assign.
  uint64_t get_headroom_bytes(const DiskEntry& disk) const;
  // Whether live data had filled the cluster before the rebuild, so that there is no headroom to protect, and the
  // reserve of repair holds all of rebuild_bytes.
  bool fits_in_reserve_of_full_cluster(const DiskTable& disks, uint64_t rebuild_bytes) const;

 private:
  uint64_t get_garbage_bytes(const DiskEntry& disk) const;
  // The slack that the disk would have without the current rebuild.
  uint64_t get_initial_slack_bytes(const DiskEntry& disk) const;

  double garbage_fraction_;
  const RebuiltBytes& rebuilt_bytes_;
};

}  // namespace strew
