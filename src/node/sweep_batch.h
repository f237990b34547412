// Sweep records and deleted volumes that are applied together, in one scan of each disk.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <vector>

#include "placement/ids.h"
#include "protocol/controller.pb.h"

namespace strew {

class SweepBatch {
 public:
  void add_page(const wire::GetSweepRecordsResponse& page);

  // A quick filter. If it is false, no chunk of the volume is garbage.
  bool may_cover(VolumeId volume) const { return volume_filter_[std::to_underlying(volume) % kFilterBits]; }
  bool is_garbage(const ChunkId& id) const;
  bool is_empty() const { return volumes_.empty() && deleted_runs_.empty(); }
  size_t get_serial_count() const { return serial_count_; }

 private:
  static constexpr size_t kFilterBits = 1 << 17;

  struct Volume {
    uint64_t watermark = 0;
    std::vector<uint64_t> live_serials;  // Ascending.
  };

  absl::flat_hash_map<VolumeId, Volume> volumes_;
  absl::btree_map<uint32_t, uint32_t> deleted_runs_;  // The first volume ID of each run, by its last.
  std::bitset<kFilterBits> volume_filter_;
  size_t serial_count_ = 0;
};

}  // namespace strew
