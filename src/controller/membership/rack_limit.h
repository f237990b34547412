// Whether the rack limit is in force, and by how much the disks of a lane or a range exceed it.
#pragma once

#include "controller/membership/disk_table.h"
#include "protocol/records.pb.h"

namespace strew {

class RackLimit {
 public:
  explicit RackLimit(const DiskTable& disks) : disks_(disks) {}

  // True if machines have rack labels, and the disks that are neither failed nor draining can meet the limit.
  bool is_in_force() const;
  size_t count_max_members_per_rack(const Layout& members) const;
  bool is_exceeded_by(const wire::Lane& lane) const;

 private:
  const DiskTable& disks_;
  mutable uint64_t change_count_ = 0;  // Of the table when is_in_force_ was computed.
  mutable bool is_in_force_ = false;
};

}  // namespace strew
