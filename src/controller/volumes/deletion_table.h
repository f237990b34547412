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
  DeletionTable(Runtime& runtime, LeaderStore& store) : runtime_(runtime), store_(store) {}

  Task<Result<>> load();
  void add_deletion(uint64_t request_id, wire::VolumeRecord record, JournalId recoverer, std::string reply_json);
  // Also finds one that this term has recently confirmed, for a repetition of its request.
  std::optional<stored::UnconfirmedDeletion> find_deletion(VolumeId id) const;
  void confirm_deletion(VolumeId id);
  // Also forgets old confirmed ones.
  std::vector<wire::VolumeRecord> list_unconfirmed_volumes();

 private:
  struct Entry {
    stored::UnconfirmedDeletion durable;
    std::optional<TimePoint> confirmation_time;
  };

  Runtime& runtime_;
  LeaderStore& store_;
  std::map<VolumeId, Entry> entries_;
};

}  // namespace strew
