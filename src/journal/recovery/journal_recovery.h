// Takes over another gateway's journal: fences its lanes, reads them and records where it ends.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "journal/cluster_services.h"
#include "journal/recovery/spare_slices.h"
#include "protocol/node.pb.h"
#include "protocol/records.pb.h"
#include "runtime/task_scope.h"

namespace strew {

struct RecoveredVolume {
  std::vector<Record> records;  // In journal order, of all epochs.
  // If not set, some records are undecided, or are in a batch that a later decision may discard.
  bool is_decided = true;
};

struct RecoveredJournal {
  std::map<VolumeId, RecoveredVolume> volumes;
  RecoveryDecision decision;
  bool has_unknown_losses = false;  // An operator has given up batches whose addresses are unknown.
  bool is_deleted = false;          // Nothing is known of its batches any more.

  // If true, any address of any volume may change.
  bool is_all_undecided() const { return decision.get_max_end() == UINT64_MAX; }
};

class JournalRecovery {
 public:
  JournalRecovery(ClusterServices services, wire::JournalRecord record, JournalId recoverer);

  // Returns when the former owner can no longer serve. It may return an undecided journal. The next call then waits for
  // the decision, or for a first bound on the undecided batches. Returns kFenced if this gateway may not decide.
  Task<Result<RecoveredJournal>> recover();

  // Until this is called, only the first page of each member is read. That fences it, and takes little memory.
  void allow_all_pages() { all_pages_allowed_.set(); }
  Event& get_second_page_event() { return second_page_needed_; }
  // Whether a member that has not failed has a page left.
  bool is_reading() const { return !delivering_members_.empty(); }
  // The size of the journal's records, as estimated from the member of each lane that has delivered the most.
  uint64_t estimate_length_bytes() const;

 private:
  void start_readers();
  // Returns when the former owner can no longer confirm a read.
  Task<> wait_for_fence();
  Task<> read_member(size_t lane_index, size_t index);
  Result<> add_page(MemberEvidence& member, size_t index, const Message<wire::RecoverLaneResponse>& page);
  Task<Result<>> record_decision(const RecoveryDecision& decision);
  void adopt_recorded_end(const wire::JournalRecord& record);
  Task<> store_spare_slice(SpareWrite write);
  Task<std::vector<Record>> decode_when_key_is_available(const BatchSlices& batch);
  Task<RecoveredJournal> collect_records(RecoveryDecision decision);

  ClusterServices services_;
  wire::JournalRecord record_;
  JournalId recoverer_;
  JournalEvidence evidence_;
  std::set<std::pair<size_t, size_t>> delivering_members_;  // By lane and index: a page is due, and none has failed.
  std::optional<uint64_t> returned_max_end_;                // Of the last decision that recover has returned.
  std::vector<uint64_t> max_member_bytes_;                  // By lane.
  // The owner of another volume may have kept a batch, and stored its spares, after the members were read.
  bool may_lack_spares_ = false;
  Event second_page_needed_;
  Event all_pages_allowed_;
  Condition evidence_changed_;
  TaskScope readers_;
};

}  // namespace strew
