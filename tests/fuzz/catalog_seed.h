// A valid catalog with every type of record, for the smallest disk.
#pragma once

#include "node/catalog/catalog_record.h"
#include "node/disk/superblock.h"
#include "tests/fuzz/fuzz_target.h"

namespace strew {

inline constexpr uint64_t kSeedSegmentNonce = 4;
inline constexpr uint64_t kSeedSegmentSectors = 16;

inline DiskAreas get_seed_areas() { return compute_disk_areas(kMinDiskBytes / kSectorBytes); }

// The segment is at the start of the data area.
inline std::string make_seed_catalog() {
  const uint64_t first_sector = get_seed_areas().data.first_sector;
  const Chunk chunk{{1000, VolumeId{1}, 1, 1}, kDataFragmentCount};
  Range range{100, 2000, 3};
  range.layout.fill(DiskId{1});
  range.former_homes.push_back({2, DiskId{7}});
  const std::vector<CatalogRecord> records = {
      SegmentRecord{kSeedSegmentNonce, false, {{first_sector, kSeedSegmentSectors}}},
      FragmentRecord{chunk, 0, 1, {{first_sector + 20, count_fragment_sectors(chunk)}}},
      FragmentRecord{chunk, 1, 1, {{first_sector + 30, 1}, {first_sector + 40, count_fragment_sectors(chunk) - 1}}},
      FragmentKey{chunk.id, 2},
      FenceRecord{range.first, range.last, range},
      ControlSegmentRecord{0, 1, {{first_sector + 60, 4}}},
      LaneRecord{LaneId{1}, 2},
      LaneFloor{LaneId{3}, {LaneId{1}, LaneId{2}}},
      LaneDamageRecord{LaneId{1}}};
  std::vector<uint8_t> bytes;
  for (const CatalogRecord& record : records) encode_record(record, bytes);
  return copy_to_string(bytes);
}

}  // namespace strew
