// Fences the lanes of a former journal and reads them. It keeps what a decision and a replay need, and reads the
// payloads of data records again on demand. See journal/design/on-demand-takeover.md.
//
// Invariants:
// - The slices of a batch are released only below the commit watermark, so a batch that may need spares has its slices.
// - They are released when all records have been decoded, or when too many are undecodable and no member is delivering.
// - Until the journal is decided, a member is read again whenever its disk has restarted. It may have been restored.
// - A member's answer is never added without its slices to a batch that lacks records, which would look like a loss.
//   A new scan starts instead. It forgets those batches, and no member is final until it has answered again.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "journal/cluster_services.h"
#include "journal/recovery/recovery_decision.h"
#include "journal/recovery/recovery_memory.h"
#include "protocol/node.pb.h"
#include "protocol/records.pb.h"
#include "runtime/task_scope.h"

namespace strew {

class JournalScanner {
 public:
  JournalScanner(ClusterServices services, wire::JournalRecord record, std::shared_ptr<RecoveryMemory> memory);
  JournalScanner(const JournalScanner&) = delete;
  JournalScanner& operator=(const JournalScanner&) = delete;
  ~JournalScanner();

  const wire::JournalRecord& get_record() const { return record_; }
  JournalEvidence& get_evidence() { return evidence_; }
  // Notified when the evidence, is_reading() or the scan's number changes.
  Condition& get_change_condition() { return changed_; }
  // Whether a member that has not failed has a page left.
  bool is_reading() const { return needs_scan_ || !delivering_members_.empty(); }
  // A decision from an earlier scan may keep records that can no longer be read.
  uint64_t get_scan_number() const { return scan_number_; }
  Task<> wait_for_scan_after(uint64_t scan_number);
  // Asks every member again, and forgets nothing.
  void start_readers();
  // The members that are still delivering then delay no other journal.
  void mark_decided();

  // Requires a batch of the evidence. Its data records are lost or unread.
  std::vector<Record> list_records(uint64_t sequence);
  // Returns the record with its payload, or kUnavailable. A failure that the evidence does not explain starts a scan.
  Task<Result<Record>> read_record(RecordLocation location);
  // Reads several concurrently, and calls visit with the index of each. Stops at the first failure.
  Task<Result<>> read_records(std::span<const RecordLocation> locations,
                              absl::FunctionRef<void(size_t index, const Record& record)> visit);

 private:
  struct HeldBatch {
    uint64_t slice_bytes = 0;
    FragmentSet failed_indexes;  // Those with which it was last decoded, and had a lost record.
  };

  Task<> schedule_scans();
  void start_scan();
  Task<> follow_member(size_t lane_index, size_t index);
  Task<> read_member(size_t lane_index, size_t index);
  Task<Result<Message<wire::RecoverLaneResponse>>> request_slices(const wire::RecoverLaneRequest& request,
                                                                  Duration timeout);
  Result<> add_page(MemberEvidence& member, size_t index, const Message<wire::RecoverLaneResponse>& page);
  // Returns whether it has decoded the batch.
  bool release_batch_if_complete(uint64_t sequence);
  Task<> release_complete_batches();
  bool holds_too_many_slices() const;
  void release_incomplete_batches();
  // Returns null if no member has delivered a slice. Otherwise any record but that of location may be lost.
  Task<DecodedBatch> fetch_batch(RecordLocation location);

  ClusterServices services_;
  wire::JournalRecord record_;
  JournalId journal_;
  std::shared_ptr<RecoveryMemory> memory_;
  JournalEvidence evidence_;
  uint64_t commit_watermark_ = 0;                           // That of evidence_.
  std::map<uint64_t, HeldBatch> held_batches_;              // Those of evidence_ that have their slices.
  std::set<std::pair<size_t, size_t>> delivering_members_;  // By lane and index: a page is due, and none has failed.
  std::set<uint64_t> fetched_sequences_;                    // In progress.
  uint64_t scan_number_ = 0;
  bool needs_scan_ = false;
  bool has_read_failed_ = false;  // The next scan then forgets all released batches.
  bool needs_slot_ = false;
  bool has_slot_ = false;
  bool is_decided_ = false;
  bool has_released_incomplete_batches_ = false;
  Condition changed_;
  Condition fetch_ended_;
  TaskScope readers_;
  TaskScope scheduler_;
};

}  // namespace strew
