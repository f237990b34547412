// Orders the takeovers of a cluster that has no space for all of them at once (journal/design/space-reclamation.md).
//
// An adoption appends a volume's memtable to the new journal, and the former journal is freed only after its last
// volume. If all gateways restart on a nearly full cluster, each could take part of the free space and none finish. So
// beyond its share of that space, a gateway proceeds only after a random delay, and only if all its memtables fit.
//
// Such a memtable cannot be flushed until a controller has recorded the adoption. So that a control outage leaves room
// for other volumes, the unrecorded ones take at most a quarter of the journal's limit, unless there is only one.
#pragma once

#include "volume/volume.h"

namespace strew {

class AdoptionScheduler {
 public:
  // Waits for free space, and appends the recovered volume's memtable to its journal.
  Task<Result<>> carry_memtable(Volume& volume);
  // Must be called when the adoption is recorded or has failed.
  void finish_adoption(const Volume& volume);

 private:
  bool try_admit(VolumeContext& context, uint64_t size_bytes);

  Semaphore lock_{1};
  std::map<VolumeId, uint64_t> unrecorded_sizes_;  // In bytes.
  uint64_t unrecorded_bytes_ = 0;
  Condition adoption_finished_;
  uint64_t pending_bytes_ = 0;   // Waiting or being appended.
  uint64_t admitted_bytes_ = 0;  // Since pending_bytes_ was 0.
  uint64_t remaining_poll_count_ = 0;
  bool may_exceed_share_ = false;
};

}  // namespace strew
