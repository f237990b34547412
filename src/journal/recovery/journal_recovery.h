// Takes over another gateway's journal: fences its lanes, reads them and records where it ends.
#pragma once

#include <map>
#include <vector>

#include "journal/recovery/journal_scanner.h"
#include "journal/recovery/spare_slices.h"

namespace strew {

struct RecoveredVolume {
  std::vector<Record> records;  // In journal order, of all epochs. No data record has its payload.
  // If not set, some records are undecided, or are in a batch that a later decision may discard.
  bool is_decided = true;
};

struct RecoveredJournal {
  std::map<VolumeId, RecoveredVolume> volumes;
  RecoveryDecision decision;
  std::shared_ptr<JournalScanner> scanner;  // Reads the payloads.
  uint64_t scan_number = 0;
  bool has_unknown_losses = false;  // An operator has given up batches whose addresses are unknown.
  bool is_deleted = false;          // Nothing is known of its batches any more.

  // If true, any address of any volume may change.
  bool is_all_undecided() const { return decision.get_max_end() == UINT64_MAX; }
};

class JournalRecovery {
 public:
  JournalRecovery(ClusterServices services, wire::JournalRecord record, JournalId recoverer,
                  std::shared_ptr<RecoveryMemory> memory);

  // Returns when the former owner can no longer serve. It may return an undecided journal. The next call then waits for
  // the decision, for a first bound on the undecided batches, or for a new scan. Even a decided journal may become
  // undecided in a new scan. Returns kFenced if this gateway may not decide.
  Task<Result<RecoveredJournal>> recover();
  bool is_reading() const { return scanner_->is_reading(); }

 private:
  // Returns when the former owner can no longer confirm a read.
  Task<> wait_for_fence();
  Task<Result<>> record_decision(const RecoveryDecision& decision);
  void reset_full_members();
  void adopt_recorded_end(const wire::JournalRecord& record);
  Task<> store_spare_slice(SpareWrite write);
  Task<> wait_for_data_key(DataKeyId id);
  // Returns nothing if a new scan has started meanwhile.
  Task<std::optional<RecoveredJournal>> collect_records(RecoveryDecision decision);

  ClusterServices services_;
  JournalId recoverer_;
  std::shared_ptr<JournalScanner> scanner_;
  const wire::JournalRecord& record_ = scanner_->get_record();
  JournalEvidence& evidence_ = scanner_->get_evidence();
  Condition& evidence_changed_ = scanner_->get_change_condition();
  // Of the last decision that recover has returned.
  std::optional<uint64_t> returned_max_end_;
  uint64_t returned_scan_number_ = 0;
  // The owner of another volume may have kept a batch, and stored its spares, after the members were read.
  TimePoint full_member_retry_time_ = kNoDeadline;
  bool may_lack_spares_ = false;
};

}  // namespace strew
