// Sweep records and deleted volumes that are applied together, in one scan of each disk.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <string>
#include <vector>

#include "placement/ids.h"
#include "protocol/membership_service.pb.h"
#include "runtime/task.h"

namespace strew {

class SweepBatch {
 public:
  // Ignores a record whose serials are malformed.
  Task<> add_page(wire::GetSweepRecordsResponse page);

  // A quick filter. If it is false, no chunk of the volume is garbage.
  bool may_cover(VolumeId volume) const { return volume_filter_[std::to_underlying(volume) % kFilterBits]; }
  bool is_garbage(const ChunkId& id) const;
  bool is_empty() const { return volumes_.empty() && deleted_runs_.empty(); }
  size_t get_size_bytes() const { return size_bytes_; }

 private:
  static constexpr size_t kFilterBits = 1 << 17;

  struct Sample {
    uint64_t serial = 0;
    size_t next_offset = 0;  // Of the delta that follows the serial.
  };
  // The serials stay encoded, at about a byte each. A lookup decodes them from the nearest sample.
  struct Volume {
    bool is_live(uint64_t serial) const;

    uint64_t watermark = 0;
    std::string deltas;
    std::vector<Sample> samples;
  };

  Task<> add_record(wire::SweepRecord& record);

  absl::flat_hash_map<VolumeId, Volume> volumes_;
  absl::btree_map<uint32_t, uint32_t> deleted_runs_;  // The first volume ID of each run, by its last.
  std::bitset<kFilterBits> volume_filter_;
  size_t size_bytes_ = 0;
};

}  // namespace strew
