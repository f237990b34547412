// The state that results from applying the catalog's records. It does no I/O.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "node/catalog/catalog_record.h"
#include "node/catalog/fence_map.h"
#include "node/catalog/fragment_index.h"

namespace strew {

struct CatalogState {
  // Returns the extents that the record makes unreferenced.
  DiskExtents apply(const CatalogRecord& record);
  // Applies the encoded records. Returns kCorrupt if one is malformed or refers to sectors outside data_area.
  Result<> replay(Bytes records, DiskExtent data_area);
  // Returns records that recreate everything except the fragments.
  std::vector<CatalogRecord> make_snapshot_without_fragments() const;

  FragmentIndex fragments;
  FenceMap fences;
  absl::btree_map<uint64_t, SegmentRecord> segments;  // By nonce.
  absl::btree_map<LaneId, LaneRecord> lanes;          // None is retired.
  LaneFloor lane_floor;
  LaneDamageRecord lane_damage;
  absl::btree_map<uint64_t, ControlSegmentRecord> control_segments;  // By sequence.
};

}  // namespace strew
