#include "volume/gc/victim_scan.h"

#include <absl/container/flat_hash_map.h>

#include "volume/index/index_scan.h"

namespace strew {

Task<Result<std::vector<ScannedVictim>>> scan_victims(const VolumeIndex& index, std::span<const ChunkUsage> victims) {
  std::vector<ScannedVictim> scanned;
  scanned.reserve(victims.size());
  absl::flat_hash_map<uint64_t, size_t> indexes_by_serial;
  indexes_by_serial.reserve(victims.size());
  for (const ChunkUsage& usage : victims) {
    indexes_by_serial[usage.chunk.id.get_serial()] = scanned.size();
    scanned.push_back({usage.chunk});
  }
  CO_RETURN_IF_ERROR(co_await scan_index(index, [&](const Extent& extent) {
    const auto entry = indexes_by_serial.find(extent.chunk.id.get_serial());
    if (entry == indexes_by_serial.end()) return;
    scanned[entry->second].add_reference(extent, victims[entry->second].live_blocks);
  }));
  co_return scanned;
}

}  // namespace strew
