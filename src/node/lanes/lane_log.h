// The log that holds the slices of all lanes of one disk, in segments from the data area (docs/formats/disk.md).
//
// Invariants:
// - One commit is written at a time, to sectors that were never written in this segment.
// - A segment is written only after its catalog record is durable. A standby segment is allocated ahead, so that an
//   append does not wait for that.
// - A sealed segment consists of intact commits only. Anything else in it is damage.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "node/catalog/catalog.h"

namespace strew {

inline constexpr size_t kMaxSliceBytes = kMiB;

struct SliceKey {
  LaneId lane{};
  uint64_t sequence = 0;
};

// Precedes each slice in a commit. The members are in their on-disk order and sizes.
struct SliceHeader {
  SliceKey key;
  uint64_t size_bytes = 0;
};

struct SliceLocation {
  uint64_t segment_nonce = 0;
  uint32_t stream_offset = 0;
  uint32_t size_bytes = 0;
};

class LaneLog {
 public:
  // on_durable is called for each slice that open finds, and for each that becomes durable later. on_sealed is called
  // after a segment has been sealed.
  LaneLog(DiskIo& io, Catalog& catalog, const DiskSettings& settings,
          std::function<void(SliceKey, SliceLocation)> on_durable, std::function<void()> on_sealed)
      : io_(io),
        catalog_(catalog),
        settings_(settings),
        on_durable_(std::move(on_durable)),
        on_sealed_(std::move(on_sealed)),
        scope_(io.get_runtime()) {}

  // Reads and seals all segments. on_damage is called before a damaged segment is sealed.
  Task<Result<>> open(std::function<void()> on_damage);

  void enqueue(SliceKey key, Buffer slice);
  // Waits until each slice enqueued so far is durable, or was discarded because the disk is full.
  Task<Result<>> flush();
  // A corrupt slice returns kCorrupt in its element. The segments must not be deleted meanwhile.
  Task<Result<std::vector<Result<Buffer>>>> read(std::vector<SliceLocation> locations,
                                                 wire::TrafficClass traffic_class);
  // Checks the commits of a segment as open does, and returns their number of sectors.
  Task<Result<uint64_t>> verify_segment(uint64_t nonce);
  // The segment in use is sealed after the current commit.
  void request_seal();

 private:
  struct QueuedSlice {
    SliceHeader header;
    Buffer content;
  };
  struct Standby {
    CommitRegion region;
    uint64_t catalog_ticket = 0;
  };

  Task<Result<>> recover_segment(SegmentRecord segment, const std::function<void()>& on_damage);
  Result<> parse_commit(uint64_t segment_nonce, const Commit& commit);
  Task<Result<>> write_commits();
  Task<Result<>> write_commit();
  Task<Result<>> open_segment(uint64_t min_sector_count);
  void seal_segment(const CommitRegion& region);
  void close_segment();
  void allocate_standby(uint64_t min_sector_count);
  void free_standby();
  std::pair<size_t, uint64_t> measure_commit(uint64_t max_sector_count) const;
  void finish_slices(size_t slice_count);
  uint64_t clamp_segment_sectors(uint64_t sector_count) const;

  DiskIo& io_;
  Catalog& catalog_;
  const DiskSettings& settings_;
  std::function<void(SliceKey, SliceLocation)> on_durable_;
  std::function<void()> on_sealed_;
  std::deque<QueuedSlice> queue_;
  uint64_t finished_count_ = 0;
  std::optional<CommitRegion> segment_;
  std::optional<Standby> standby_;
  TimePoint seal_deadline_ = kNoDeadline;
  uint64_t next_segment_sectors_ = 0;
  std::vector<Bytes> commit_pieces_;
  Condition slice_enqueued_;
  Condition slices_finished_;
  TaskScope scope_;
};

}  // namespace strew
