#include "chunk/node_relay.h"

namespace strew {

const wire::DiskInfo* choose_relay_disk(Runtime& runtime, const ClusterView& view) {
  const std::map<DiskId, wire::DiskInfo>& disks = view.get_disks();
  if (disks.empty()) return nullptr;
  const uint64_t id_limit = uint64_t{std::to_underlying(disks.rbegin()->first)} + 1;
  // The first up disk after a run of down ones would get the whole run's share, so the scan is only the last resort.
  constexpr int kMaxDrawCount = 16;
  auto entry = disks.end();
  for (int count = 0; count < kMaxDrawCount; ++count) {
    const DiskId id{static_cast<uint32_t>(runtime.generate_random() % id_limit)};
    entry = disks.lower_bound(id);
    if (entry->first == id && entry->second.state() == wire::DISK_UP) break;
  }
  for (size_t count = 0; count < disks.size(); ++count, ++entry) {
    if (entry == disks.end()) entry = disks.begin();
    if (entry->second.state() == wire::DISK_UP) return &entry->second;
  }
  return nullptr;
}

}  // namespace strew
