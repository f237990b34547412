#include "node/sweep_batch.h"

#include <algorithm>
#include <numeric>

namespace strew {

void SweepBatch::add_page(const wire::GetSweepRecordsResponse& page) {
  for (const wire::SweepRecord& record : page.records()) {
    Volume volume{record.watermark(), std::vector<uint64_t>(record.live_serial_deltas_size())};
    std::partial_sum(record.live_serial_deltas().begin(), record.live_serial_deltas().end(),
                     volume.live_serials.begin());
    if (!std::ranges::is_sorted(volume.live_serials)) continue;  // The deltas overflow.
    serial_count_ += volume.live_serials.size() + 1;
    volume_filter_.set(record.volume() % kFilterBits);
    Volume& stored = volumes_[VolumeId{record.volume()}];
    if (volume.watermark >= stored.watermark) stored = std::move(volume);
  }
  for (int index = 0; index + 1 < page.deleted_volume_runs_size(); index += 2) {
    uint32_t first = page.deleted_volume_runs(index);
    uint32_t last = page.deleted_volume_runs(index + 1);
    if (first > last) continue;
    for (uint64_t volume = first; volume <= last && volume - first < kFilterBits; ++volume) {
      volume_filter_.set(volume % kFilterBits);
    }
    for (auto run = deleted_runs_.lower_bound(first); run != deleted_runs_.end() && run->second <= last;
         run = deleted_runs_.erase(run)) {
      first = std::min(first, run->second);
      last = std::max(last, run->first);
    }
    deleted_runs_[last] = first;
  }
}

bool SweepBatch::is_garbage(const ChunkId& id) const {
  const auto run = deleted_runs_.lower_bound(std::to_underlying(id.volume));
  if (run != deleted_runs_.end() && run->second <= std::to_underlying(id.volume)) return true;
  const auto volume = volumes_.find(id.volume);
  return volume != volumes_.end() && id.get_serial() < volume->second.watermark &&
         !std::ranges::binary_search(volume->second.live_serials, id.get_serial());
}

}  // namespace strew
