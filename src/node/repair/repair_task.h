// One reconcile of one range. It keeps no durable state: a repeat lists the range again and skips what is there.
#pragma once

#include "node/repair/repair_chunk.h"

namespace strew {

class RepairTask {
 public:
  // sequence orders the tasks of one traffic class.
  RepairTask(RepairContext& context, const wire::ReconcileRequest& request, Range range, uint64_t sequence);

  // Returns kConflict if the range has been superseded.
  Task<Result<wire::ReconcileResponse>> run();

  // Applies to the reads and writes that start from now on.
  void set_traffic_class(wire::TrafficClass traffic_class);
  uint64_t get_written_bytes() const { return written_bytes_; }
  // The share of the unwritten fragments that is done, if a byte read counts as much as a byte written.
  uint64_t get_partial_bytes() const { return scope_->partial_bytes; }
  // Sets completed_end and complete_mask for a task that is still running.
  void describe_completed_part(wire::ReconcileResponse& response) const;

 private:
  struct ChunkJob {
    ChunkInventory inventory;
    bool is_scrub;
  };
  // What a bulk thread has done for a job.
  struct JobResult {
    RebuiltChunk rebuilt;
    uint64_t partial_bytes = 0;  // Its part of RepairScope::partial_bytes.
    std::array<PendingWrite, kFragmentCount> writes;
  };

  static Task<JobResult> run_job(RepairContext& context, HelperReads& reads, RepairScope& scope, const ChunkJob& job,
                                 FragmentSet writable, FragmentSet local_members);

  Task<Result<RangeInventory>> list_range(bool includes_all_disks);
  Task<Result<>> repair_range();
  Task<Result<>> repair_damaged_chunks(const RangeInventory& inventory);
  Task<Result<>> verify_listed_members(const RangeInventory& inventory);
  size_t count_unimpaired_sources(const std::set<DiskId>& disks) const;
  // Returns false if it stopped because the listed disks no longer suffice without an impaired one.
  Task<Result<bool>> repair_from_unimpaired_sources(const RangeInventory& inventory);
  Task<Result<>> repair_chunks(const RangeInventory& inventory);
  Task<> repair_batch(std::vector<ChunkJob> jobs, RepairBudget::Reservation reservation);
  Task<> store_chunk(Chunk chunk, JobResult result);
  // Returns true if the member has the fragment durably, or no longer needs it.
  Task<bool> finish_write(Chunk chunk, size_t index, PendingWrite write);
  bool needs_scrub(const ChunkId& id) const { return scrub_chunks_.contains(id); }
  wire::ReconcileResponse make_response() const;

  RepairContext& context_;
  std::shared_ptr<RepairScope> scope_;
  const Range& range_ = scope_->range;
  RepairBudget::Account account_;
  bool is_scrub_;
  std::set<ChunkId> scrub_chunks_;
  std::optional<ChunkId> list_unrecoverable_after_;

  RepairLedger ledger_;
  FragmentSet unwritable_;  // The layout member is not fenced, or a write to it has failed.
  FragmentSet missing_;     // A fragment was found missing on the layout member.
  FragmentSet corrupt_;
  FragmentSet verified_;  // By a scrub that could not repair.
  bool has_corrupt_unrecoverable_chunk_ = false;
  bool is_superseded_ = false;
  bool is_relisting_ = false;
  std::set<DiskId> unreachable_disks_;
  std::set<DiskId> full_disks_;
  std::set<ChunkId> unrecoverable_chunks_;
  uint64_t written_bytes_ = 0;
};

}  // namespace strew
