// The log that holds the slices of all lanes of one disk, in segments from the data area (docs/formats/disk.md).
//
// Invariants:
// - One commit is written at a time, to sectors that were never written in this segment.
// - A segment is written only after its catalog record is durable. A standby segment is allocated ahead, so that an
//   append does not wait for that.
// - A sealed segment consists of intact commits only. Anything else in it is damage.
// - At most one writer task exists. It runs on the thread that needed it, so an append to an idle disk involves no
//   other thread. It alone changes the segment in use, and calls the main thread for all that touches the catalog.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "node/catalog/catalog.h"
#include "runtime/shared_counter.h"
#include "runtime/thread_safety.h"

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

// Any thread may call enqueue and flush. The other calls belong to the main thread.
class LaneLog {
 public:
  // on_durable is called for each slice that open finds, and on any thread for each that becomes durable later.
  // on_sealed is called on the main thread after a segment has been sealed. The log holds no lock during either.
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

  // Returns a ticket for flush. It calls no callback, so the caller may hold a lock.
  uint64_t enqueue(SliceKey key, Buffer slice);
  // Waits until each slice up to the ticket, or else each so far, is durable, or was discarded because the disk is
  // full.
  Task<Result<>> flush(uint64_t ticket);
  Task<Result<>> flush();
  bool is_finished(uint64_t ticket) const { return finished_ticket_.has_reached(ticket); }
  // A corrupt slice returns kCorrupt in its element. The segments must not be deleted meanwhile.
  Task<Result<std::vector<Result<Buffer>>>> read(std::vector<SliceLocation> locations,
                                                 wire::TrafficClass traffic_class);
  // Checks the commits of a segment that has a durable slice, as open does, and returns their number of sectors.
  Task<Result<uint64_t>> verify_segment(uint64_t nonce);
  // The segment in use is sealed after the current commit.
  void request_seal() { set_seal_deadline(io_.get_runtime().now()); }
  // Frees the standby segment if it may hold plaintext, and allocates another.
  void replace_plaintext_standby();

 private:
  struct QueuedSlice {
    SliceHeader header;
    Buffer content;
  };
  struct Standby {
    CommitRegion region;
    uint64_t catalog_ticket = 0;
  };

  struct WriterStep {
    bool should_write = false;
    bool should_seal = false;
  };

  Task<Result<>> recover_segment(SegmentRecord segment, const std::function<void()>& on_damage);
  Result<> parse_commit(uint64_t segment_nonce, const Commit& commit);
  void start_writer() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Task<> run_writer();
  WriterStep take_writer_step();
  Task<Result<>> write_commit();
  Task<> seal_old_segments();
  Task<> seal_segment_if_old();
  void set_seal_deadline(TimePoint deadline);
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

  Mutex mutex_;
  std::vector<QueuedSlice> queue_ ABSL_GUARDED_BY(mutex_);
  uint64_t enqueued_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool has_writer_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_seal_due_ ABSL_GUARDED_BY(mutex_) = false;
  SharedCounter finished_ticket_{io_.get_runtime()};  // UINT64_MAX once the writer has seen the disk fail.
  std::atomic<uint64_t> written_sector_count_ = 0;    // Of the segment in use.

  // These belong to the writer.
  std::deque<QueuedSlice> taken_slices_;  // They precede those in queue_.
  std::optional<CommitRegion> segment_;
  std::vector<Bytes> commit_pieces_;
  uint64_t finished_count_ = 0;

  // These belong to the main thread.
  std::optional<Standby> standby_;
  TimePoint seal_deadline_ = kNoDeadline;
  uint64_t next_segment_sectors_ = 0;
  Condition seal_deadline_changed_;
  TaskScope scope_;
};

}  // namespace strew
