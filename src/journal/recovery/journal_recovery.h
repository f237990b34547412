// Takes over another gateway's journal: fences its lanes, reads them, waits out its lease and records where it ends.
#pragma once

#include <map>
#include <vector>

#include "journal/cluster_services.h"
#include "journal/recovery/spare_slices.h"
#include "runtime/task_scope.h"

namespace strew {

struct RecoveredJournal {
  std::map<VolumeId, std::vector<Record>> records;  // In journal order, of all epochs.
  bool is_decided = false;
  // When undecided: the addresses whose content is unknown, or all addresses of all volumes.
  std::map<VolumeId, BlockSet> undecided_blocks;
  bool is_all_undecided = false;

  // If true, the volume's records are final, and it may be adopted.
  bool is_volume_decided(VolumeId volume) const { return !is_all_undecided && !undecided_blocks.contains(volume); }
};

class JournalRecovery {
 public:
  JournalRecovery(ClusterServices services, wire::JournalRecord record, JournalId recoverer);

  // Returns when the former owner can no longer serve. The first call may return an undecided journal; the next one
  // waits for the decision. Returns kFenced if this gateway is no longer the recoverer.
  Task<Result<RecoveredJournal>> recover();

 private:
  Task<> read_member(size_t lane_index, size_t index);
  Result<> add_page(MemberEvidence& member, size_t index, const Message<wire::RecoverLaneResponse>& page);
  Task<Result<>> record_decision(const RecoveryDecision& decision);
  void adopt_recorded_end(const wire::JournalRecord& record);
  Task<> store_spare_slice(SpareWrite write);
  Task<RecoveredJournal> collect_records(RecoveryDecision decision);

  ClusterServices services_;
  wire::JournalRecord record_;
  JournalId recoverer_;
  JournalEvidence evidence_;
  bool has_returned_undecided_ = false;
  Condition evidence_changed_;
  TaskScope readers_;
};

}  // namespace strew
