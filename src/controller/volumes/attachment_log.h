// Stores the changes of volumes' owners and clients apart from their records. After a power loss both change for every
// volume, and a record with its roots is a hundred times as large as such a change.
//
// Invariants:
// - A volume is its record, plus its attachment of the highest revision if that is above the record's.
// - The log has at most about twice as many attachments as volumes that need one.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <vector>

#include "controller/store/leader_store.h"
#include "placement/ids.h"

namespace strew {

class AttachmentLog {
 public:
  // Returns null for a deleted volume.
  using VolumeFinder = std::function<stored::Volume*(VolumeId)>;

  AttachmentLog(LeaderStore& store, VolumeFinder find_volume) : store_(store), find_volume_(std::move(find_volume)) {}

  // Applies the log to the volumes.
  Task<Result<>> load();
  // Stages the volume's journal, epoch, clients and usage.
  void save_attachment(stored::Volume& volume);
  // Called when the volume's whole record, or its deletion, has been staged.
  void forget_volume(VolumeId id) { latest_pages_.erase(id); }

 private:
  void append_attachment(stored::Volume& volume);
  void erase_oldest_page();

  LeaderStore& store_;
  VolumeFinder find_volume_;
  std::map<uint64_t, std::vector<VolumeId>> pages_;
  absl::flat_hash_map<VolumeId, uint64_t> latest_pages_;  // Of the volumes whose record is outdated.
  size_t attachment_count_ = 0;
  size_t last_page_bytes_ = 0;
};

}  // namespace strew
