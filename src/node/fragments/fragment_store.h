// The fragments of one disk. node.proto states the contract of each operation.
//
// Invariants:
// - A fragment's data goes to sectors that nothing refers to, unsynced, before its catalog record is appended. Data
//   that replaces a fragment is synced first, so that a power loss cannot leave it torn in place of the intact one.
// - Sectors stay allocated while a write to them is in progress, also if its caller was cancelled.
// - Fences and tombstones are checked again at the instant when the record is appended. So a fence need not wait for
//   the writes in progress: each is either in its listing or refused.
#pragma once

#include <optional>

#include "node/catalog/catalog.h"
#include "node/fragments/tombstone_set.h"
#include "node/sweep_batch.h"
#include "protocol/node.pb.h"

namespace strew {

// One disk operation reads runs of GC that have up to this many blocks between them.
inline constexpr uint32_t kMaxGcGapBlocks = 16;

struct StoredBlocks {
  BufferChain pieces;
  bool is_encrypted = false;
};

// The sectors of a fragment that has no record yet.
using WrittenData = std::shared_ptr<ExtentReservation>;

class FragmentStore {
 public:
  FragmentStore(DiskIo& io, Catalog& catalog, const DiskSettings& settings)
      : io_(io),
        catalog_(catalog),
        settings_(settings),
        tombstones_(settings.tombstone_lifetime, settings.max_tombstone_count) {}

  // Leaves the response's machine unset. written is null, or the result of try_write_data for the same arguments.
  Task<Result<wire::WriteFragmentResponse>> write(const wire::WriteFragmentRequest& request, Buffer stored,
                                                  WrittenData written = nullptr);
  // The first half of a write, on the bulk thread that has the data in its cache. Returns null if write must do it.
  Task<Result<WrittenData>> try_write_data(const wire::WriteFragmentRequest& request, Buffer stored);
  // Delays a repair write, in FIFO order, while the disk is nearly full and GC is freeing space.
  Task<> wait_for_collection();
  // Bulk threads may call only try_write_data, read and verify_fragment.
  Task<Result<StoredBlocks>> read(const wire::ReadFragmentRequest& request, const wire::ChunkId& chunk,
                                  const bool* is_cancelled = nullptr);
  Task<Result<StoredBlocks>> read(ChunkId id, uint32_t fragment_index, BlockRuns runs, wire::TrafficClass traffic_class,
                                  const bool* is_cancelled);
  // Returns kCorrupt or kNotFound unless the fragment is intact.
  Task<Result<>> verify_fragment(const wire::ChunkId& chunk, uint32_t fragment_index);
  Task<Result<>> delete_chunks(const wire::DeleteChunksRequest& request);
  Task<Result<wire::FenceRangeResponse>> fence_range(const wire::FenceRangeRequest& request);
  Task<Result<>> drop_fragments(const wire::DropFragmentsRequest& request);
  Task<Result<wire::MeasureRangesResponse>> measure_ranges(const wire::MeasureRangesRequest& request);
  // Scans all fragments and deletes the garbage. It does not wait for the device.
  Task<> sweep(const SweepBatch& batch);

  const FragmentIndex& get_index() const { return catalog_.get_state().fragments; }
  uint64_t get_capacity_bytes() const { return catalog_.get_capacity_bytes(); }
  uint64_t get_used_bytes() const {
    if (io_.is_out_of_space()) return catalog_.get_capacity_bytes();
    return catalog_.get_capacity_bytes() - catalog_.get_free_bytes() - catalog_.get_releasing_bytes();
  }
  uint64_t get_checksum_error_count() const { return checksum_error_count_; }
  uint64_t get_repair_read_bytes() const { return repair_read_bytes_; }
  uint64_t get_repair_written_bytes() const { return repair_written_bytes_; }

 private:
  // Returns the reply to a write that a fence or a tombstone refuses.
  std::optional<Result<wire::WriteFragmentResponse>> find_refusal(const wire::WriteFragmentRequest& request);
  bool needs_data(const FragmentKey& key, wire::TrafficClass traffic_class) const;
  // Below this much free space, wait_for_collection may wait.
  uint64_t get_collection_threshold_bytes() const;
  Result<> check_catalog_capacity();
  Result<WrittenData> allocate_fragment(const Chunk& chunk, wire::TrafficClass traffic_class);
  Task<Result<BufferChain>> read_runs(const FragmentRecord& record, const BlockRuns& runs,
                                      wire::TrafficClass traffic_class, const bool* is_cancelled);
  Task<Result<WrittenData>> allocate_and_write(const FragmentRecord& record, Buffer stored,
                                               wire::TrafficClass traffic_class);
  Task<Result<WrittenData>> write_data(FragmentRecord record, Buffer stored, wire::TrafficClass traffic_class,
                                       WrittenData sectors, Thread& thread, TaskScope& scope);
  void delete_chunk(const ChunkId& id);
  Result<> raise_fence(const Range& range);
  void list_range(const Range& range, std::optional<ChunkId> after, wire::FenceRangeResponse& response);
  // Returns the key to resume from if the task's step ends before the interval.
  std::optional<FragmentKey> visit_step(FragmentKey first, RingPosition last, MaintenanceTask& task, auto visit) const;
  const FenceMap& get_fences() const { return catalog_.get_state().fences; }

  DiskIo& io_;
  Catalog& catalog_;
  const DiskSettings& settings_;
  TombstoneSet tombstones_;
  FenceMap vacated_;  // In memory only: durable fences for the whole ring would not fit the catalog of a small disk.
  Semaphore collection_wait_lock_{1};
  TimePoint last_delete_time_ = TimePoint::min();
  bool expects_deletes_ = true;  // False from a wait_for_collection that saw no delete until the next delete.
  std::atomic<uint64_t> repair_read_bytes_ = 0;
  uint64_t repair_written_bytes_ = 0;
  uint64_t checksum_error_count_ = 0;
  TaskScope data_writes_{io_.get_runtime()};
};

}  // namespace strew
