// Runs of sectors. In this directory a sector is kBlockBytes, the unit of allocation and of device I/O.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace strew {

inline constexpr uint64_t kSectorBytes = kBlockBytes;

struct DiskExtent {
  uint64_t first_sector = 0;
  uint64_t sector_count = 0;

  uint64_t get_end_sector() const { return first_sector + sector_count; }

  bool operator==(const DiskExtent&) const = default;
};

// The 8-byte form of an extent of at most UINT16_MAX sectors, as the catalog stores it. It sorts by first sector.
inline uint64_t pack_extent(DiskExtent extent) { return extent.first_sector << 16 | extent.sector_count; }
inline DiskExtent unpack_extent(uint64_t packed) { return {packed >> 16, packed & UINT16_MAX}; }

// The sectors of one object, in the object's order.
using DiskExtents = absl::InlinedVector<DiskExtent, 1>;

inline uint64_t count_sectors(const DiskExtents& extents) {
  uint64_t sector_count = 0;
  for (const DiskExtent& extent : extents) sector_count += extent.sector_count;
  return sector_count;
}

// Returns at most max_length units of an object from offset on. Each of its runs has a start and a length.
template <typename Runs = DiskExtents>
Runs slice_extents(const Runs& runs, uint64_t offset, uint64_t max_length = UINT64_MAX) {
  Runs result;
  for (const auto& [start, length] : runs) {
    const uint64_t skipped_length = std::min(offset, length);
    const uint64_t taken_length = std::min(max_length, length - skipped_length);
    if (taken_length > 0) result.push_back({start + skipped_length, taken_length});
    offset -= skipped_length;
    max_length -= taken_length;
  }
  return result;
}

}  // namespace strew
