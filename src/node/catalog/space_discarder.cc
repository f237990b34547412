#include "node/catalog/space_discarder.h"

#include <algorithm>

namespace strew {
namespace {

constexpr uint64_t kZoneSectors = kMiB / kSectorBytes;
constexpr uint32_t kMaxZonesPerDiscard = 16;
constexpr uint64_t kMinDiscardSectors = 32 * kKiB / kSectorBytes;
// A discard withholds at most this fraction of the free space from writers.
constexpr uint64_t kFreeSpaceDivisor = 32;
// ext4 and XFS stop a file's I/O while they punch a hole, so discards take under 1% of the time.
constexpr int kIdleToDiscardRatio = 128;
constexpr Duration kMaxIdleTime = 10s;

}  // namespace

void SpaceDiscarder::record_release(DiskExtent extent) {
  if (!io_.benefits_from_discard()) return;
  for (uint32_t zone = extent.first_sector / kZoneSectors; zone * kZoneSectors < extent.get_end_sector(); ++zone) {
    if (recent_zones_.insert(zone).second) due_zones_.erase(zone);
  }
}

Task<> SpaceDiscarder::run(Duration interval) {
  while (true) {
    due_zones_.swap(recent_zones_);
    co_await sleep_for(interval);
    while (!due_zones_.empty()) {
      const uint32_t first_zone = *due_zones_.begin();
      uint32_t zone_count = 0;
      while (zone_count < kMaxZonesPerDiscard && due_zones_.erase(first_zone + zone_count) != 0) ++zone_count;
      co_await discard_free_space({first_zone * kZoneSectors, zone_count * kZoneSectors});
      co_await yield_to_io();
    }
  }
}

Task<> SpaceDiscarder::discard_free_space(DiskExtent window) {
  Runtime& runtime = io_.get_runtime();
  while (std::optional<DiskExtent> extent = allocator_.find_free_extent(window)) {
    const uint64_t max_sector_count = allocator_.get_free_sector_count() / kFreeSpaceDivisor;
    if (max_sector_count < kMinDiscardSectors) co_return;
    extent->sector_count = std::min(extent->sector_count, max_sector_count);
    window = {extent->get_end_sector(), window.get_end_sector() - extent->get_end_sector()};
    if (extent->sector_count < kMinDiscardSectors || !allocator_.try_allocate_extent(*extent)) continue;
    const TimePoint start_time = runtime.now();
    withheld_sector_count_ = extent->sector_count;
    const uint64_t discarded_count = co_await io_.discard({*extent});
    allocator_.release({*extent});
    withheld_sector_count_ = 0;
    runtime.count_event("disk.discarded_bytes", discarded_count * kSectorBytes);
    co_await sleep_for(std::min((runtime.now() - start_time) * kIdleToDiscardRatio, kMaxIdleTime));
  }
}

}  // namespace strew
