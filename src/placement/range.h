// A placement range: the unit of placement, fencing and repair.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "erasure/geometry.h"
#include "placement/ids.h"

namespace strew {

// The disk of each fragment index.
using Layout = std::array<DiskId, kFragmentCount>;

// A disk that held a fragment index before a move that is not committed yet.
struct FormerHome {
  uint8_t fragment_index = 0;
  DiskId disk{};
  // The disk was not known to lack a fragment when the move began. Only the controller uses this.
  bool is_copy_source = false;

  bool operator==(const FormerHome& other) const {
    return fragment_index == other.fragment_index && disk == other.disk;
  }
};

// An interval of the ring and where its chunks are stored. Writers use layout. Readers also try former_homes.
struct Range {
  RingPosition first = 0;
  RingPosition last = 0;  // Inclusive.
  uint64_t version = 0;   // From one global counter. Every change to the range, a split too, assigns a new one.
  Layout layout{};
  std::vector<FormerHome> former_homes;

  bool operator==(const Range&) const = default;
};

}  // namespace strew
