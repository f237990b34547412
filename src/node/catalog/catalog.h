// The durable metadata of a disk: a checkpoint plus a group-committed log of records.
//
// Invariants:
// - A record changes the state at once and becomes durable later, in order. An answer that depends on the state is sent
//   only after sync.
// - A fragment's record may be appended while its data is unsynced. The sync of its commit covers both, and so does
//   that of a checkpoint (incomplete_fragments.h).
// - An extent returns to the allocator only when the record that frees it is durable.
// - A checkpoint starts after the switch to the other log, and replaces the previous one only when it is complete. It
//   captures the fragments while they change, which the replay of that log corrects, and all else at one instant.
// - The stored catalog is read back periodically and replaced if it is damaged, while memory still has the state.
// - A commit is written to the log and to its mirror together. A checkpoint that needs the mirror's sectors ends that.
#pragma once

#include <deque>
#include <vector>

#include "node/catalog/catalog_state.h"
#include "node/catalog/extent_allocator.h"
#include "node/catalog/plaintext_map.h"
#include "node/catalog/space_discarder.h"
#include "node/disk/commit_region.h"
#include "node/disk/disk_settings.h"
#include "node/disk/superblock_store.h"
#include "runtime/task_scope.h"

namespace strew {

class Catalog {
 public:
  Catalog(DiskIo& io, SuperblockStore& superblock, const DiskSettings& settings)
      : io_(io), superblock_(superblock), settings_(settings), scope_(io.get_runtime()) {}

  // Precedes every other call. Returns kCorrupt rather than a state that may lack a durable record.
  // disk_index spreads the disks of a node evenly over its bulk threads.
  Task<Result<>> open(size_t disk_index = 0);

  // Returns a ticket for sync.
  uint64_t append(const CatalogRecord& record);
  // Waits until the record with the ticket, or else every record so far, is durable.
  Task<Result<>> sync(uint64_t ticket);
  Task<Result<>> sync() { return sync(batch_count_); }

  // Extends the data area to the end of a device that has grown.
  Task<Result<>> grow_data_area();

  // Stores the log's length, so that the loss of its end is detected.
  void record_log_length(Superblock& superblock) const { superblock.logs[log_slot_].sector_count = log_.end_sector; }

  // Activates the map of plaintext. It precedes the allocation for a plaintext fragment.
  Task<Result<>> record_plaintext_write();
  // Deactivates the map if the disk holds no plaintext.
  Task<Result<>> record_plaintext_erasure();
  // Waits until the map of plaintext is in use.
  Task<> wait_for_plaintext();
  void set_erasing_keys(bool is_erasing_keys);
  PlaintextMap& get_plaintext_map() { return plaintext_; }
  // It is 0 only once the superblock says so.
  uint64_t get_plaintext_bytes() const;
  // Takes free sectors from the allocator for a moment. They still count as free space.
  [[nodiscard]] bool try_withhold_extent(DiskExtent extent);
  void release_withheld_extent(DiskExtent extent);

  const CatalogState& get_state() const { return state_; }
  ExtentAllocator& get_allocator() { return allocator_; }
  // Any thread may call these three. reserve_sectors returns null unless reserved_bytes stay free.
  std::shared_ptr<ExtentReservation> reserve_sectors(uint64_t sector_count, uint64_t reserved_bytes);
  uint64_t get_capacity_bytes() const { return capacity_bytes_; }
  uint64_t get_free_bytes() const { return allocator_.get_free_sector_count() * kSectorBytes; }
  // The bytes that become free once the records so far are durable and a discard has ended.
  uint64_t get_releasing_bytes() const {
    return (releasing_sector_count_ + discarder_.get_withheld_sector_count()) * kSectorBytes;
  }
  // Whether a checkpoint would still fit in its slot with one more such record.
  bool has_capacity_for_fragment() const;
  bool has_capacity_for_fence() const;

 private:
  // The records of one commit.
  struct Batch {
    std::vector<uint8_t> records;
    DiskExtents freed_extents;
    bool has_fragment = false;
  };

  // Returns the incomplete fragments. It runs on a bulk thread, while nothing else uses the catalog.
  Task<Result<std::vector<FragmentRecord>>> load_state(Superblock superblock);
  Task<Result<CommitRegion>> replay_region(CommitRegion region, uint64_t min_sector_count, uint64_t max_commit_sectors,
                                           Buffer& last_commit);
  Task<Result<>> rebuild_allocator();
  Task<Result<>> write_log();
  Task<Result<>> commit_batch(const Batch& batch);
  Task<Result<>> switch_log_if_needed();
  Task<Result<>> write_checkpoint();
  Task<Result<>> append_payload(CommitRegion& region, Bytes payload, wire::TrafficClass traffic_class, WriteMode mode);
  Task<> preallocate_regions();
  Task<Result<>> verify_redundancy(Superblock superblock, uint64_t max_group_count);
  void request_checkpoint();
  Task<Result<>> run_scrub();
  void replace_damaged_catalog(std::string_view cause);
  Task<Result<>> verify_region(DiskExtent area, Superblock::Region stored, uint64_t max_commit_sectors);
  uint64_t get_record_budget_bytes() const;

  DiskIo& io_;
  SuperblockStore& superblock_;
  const DiskSettings& settings_;
  DiskAreas areas_;
  CatalogState state_;
  std::atomic<uint64_t> capacity_bytes_ = 0;  // Of areas_.data.
  const std::shared_ptr<ExtentAllocator> shared_allocator_ = std::make_shared<ExtentAllocator>();
  ExtentAllocator& allocator_ = *shared_allocator_;
  SpaceDiscarder discarder_{io_, allocator_};
  PlaintextMap plaintext_;
  Semaphore plaintext_mutex_{1};  // Held to activate and to deactivate plaintext_.
  Condition plaintext_activated_;
  CommitRegion log_;
  size_t log_slot_ = 0;
  uint64_t log_record_bytes_ = 0;
  uint64_t preallocated_log_sectors_ = 0;
  uint64_t preallocated_checkpoint_sectors_ = 0;
  std::deque<Batch> batches_;  // Not yet being written.
  uint64_t releasing_sector_count_ = 0;
  uint64_t batch_count_ = 0;
  uint64_t durable_batch_count_ = 0;
  bool is_damaged_ = false;  // Until the next checkpoint starts.
  bool is_mirroring_ = false;
  Condition batch_added_;
  Condition progress_made_;
  TaskScope scope_;
};

}  // namespace strew
