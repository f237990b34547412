// Has the members of a range verify their own fragments. Only chunk IDs cross the network.
#pragma once

#include "node/repair/repair_inventory.h"

namespace strew {

struct ScrubFindings {
  std::map<ChunkId, FragmentSet> damaged_chunks;
  std::set<DiskId> unreachable_disks;  // They have not verified all of their fragments.
};

// Covers the fragments that inventory shows on their layout members. Each disk reads one fragment at a time.
Task<ScrubFindings> scrub_range(RepairContext& context, const Range& range, const DiskDirectory& disks,
                                const RangeInventory& inventory);

}  // namespace strew
