// The deleted volumes whose former owners may still acknowledge writes.
//
// Invariant: a deletion stays stored until it is confirmed, so that a later leader completes it.
#pragma once

#include <map>

#include "controller/store/leader_store.h"
#include "placement/ids.h"

namespace strew {

class DeletionTable {
 public:
  explicit DeletionTable(LeaderStore& store) : store_(store) {}

  Task<Result<>> load();
  void add_deletion(uint64_t request_id, wire::VolumeRecord record, JournalId recoverer);
  // Returns the volume that the request has deleted, unless that is confirmed.
  std::optional<wire::VolumeRecord> find_unconfirmed_volume(uint64_t request_id) const;
  std::optional<wire::VolumeRecord> find_unconfirmed_volume(VolumeId id) const;
  // Returns 0 if the deletion is confirmed, or if the volume's journal had no recoverer.
  JournalId get_recoverer(VolumeId id) const;
  // Ignores the record of an earlier deletion of a volume that has been restored.
  void confirm_deletion(const wire::VolumeRecord& record);
  std::vector<wire::VolumeRecord> list_unconfirmed_volumes() const;

 private:
  LeaderStore& store_;
  std::map<VolumeId, stored::UnconfirmedDeletion> deletions_;
};

}  // namespace strew
