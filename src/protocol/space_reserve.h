// The space that each kind of write must leave free on a disk. Nodes enforce it; gateways and the planner predict it.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"
#include "protocol/common.pb.h"

namespace strew {

// The space of a full fragment with its checksums and its share of the catalog.
inline constexpr uint64_t kFragmentSpaceBytes = kMiB / 2 + 32 * kKiB;

// Journals may use the last byte, and JournalBudget keeps them from it. The shares are small, because checksums,
// indexes, journals and the disk's metadata already take 2 to 3%, and each further percent adds 5% to GC's work on a
// cluster that is 80% full. A small disk reserves a number of full fragments instead.
inline uint64_t get_reserved_bytes(uint64_t capacity_bytes, wire::TrafficClass traffic_class) {
  const auto get_reserve = [&](uint64_t per_mille, uint64_t fragment_count) {
    return std::max(capacity_bytes / 1000 * per_mille, fragment_count * kFragmentSpaceBytes);
  };
  switch (traffic_class) {
    case wire::TRAFFIC_REPAIR_3_LOST:
    case wire::TRAFFIC_REPAIR_2_LOST:
    case wire::TRAFFIC_REPAIR_1_LOST:
    case wire::TRAFFIC_FLUSH:
      return get_reserve(15, 6);
    case wire::TRAFFIC_GC:  // GC must run when all else is refused, because it frees space.
      return get_reserve(5, 2);
    default:
      return get_reserve(25, 10);
  }
}

// The space above the clients' reserve that repair leaves to the writes in flight. The planner leaves at least this
// (controller/repair/repair_space.h). If clients take it after the plan, the repair of a stripe with one lost
// fragment waits for as long as GC frees more (FragmentStore::wait_for_collection).
inline uint64_t get_write_headroom_bytes(uint64_t capacity_bytes) {
  return std::clamp(capacity_bytes / 80, 6 * kFragmentSpaceBytes, 64 * kMiB);
}

}  // namespace strew
