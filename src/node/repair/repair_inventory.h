// Fences the homes of a range and lists what they hold.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "node/repair/repair_context.h"
#include "placement/range.h"

namespace strew {

using DiskDirectory = std::map<DiskId, wire::DiskInfo>;

struct ChunkInventory {
  Chunk chunk;
  std::vector<std::pair<DiskId, FragmentSet>> holders;
};

struct RangeInventory {
  std::set<DiskId> fenced_disks;
  std::map<ChunkId, ChunkInventory> chunks;  // Without those that any disk has a tombstone for.
};

// The layout and the former homes.
std::set<DiskId> list_homes(const Range& range);

// True if listings of the fenced disks are enough to reconcile the range.
bool has_fence_quorum(const Range& range, const std::set<DiskId>& fenced_disks);

// Disks that do not answer are left out. Returns kConflict if one has seen a newer version of the range.
// Unless includes_all_disks is set, the following are left out too: failed disks, and former homes and optional_members
// that are impaired, or much later than a quorum of the others.
Task<Result<RangeInventory>> fence_and_list(RepairContext& context, const Range& range, const DiskDirectory& disks,
                                            FragmentSet optional_members, bool includes_all_disks);

}  // namespace strew
