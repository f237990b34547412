// Orders the takeovers of a cluster that has no space for all of them at once (journal/design/space-reclamation.md).
//
// An adoption appends a volume's memtable to the new journal, and the former journal is freed only after its last
// volume. If all gateways restart on a nearly full cluster, each could take part of the free space and none finish. So
// beyond its share of that space, a gateway proceeds only after a random delay, and only if all its memtables fit.
#pragma once

#include "volume/volume.h"

namespace strew {

class AdoptionScheduler {
 public:
  // Waits for free space, and appends the recovered volume's memtable to its journal.
  Task<Result<>> carry_memtable(Volume& volume);

 private:
  bool try_admit(VolumeContext& context, uint64_t size_bytes);

  Semaphore lock_{1};
  uint64_t pending_bytes_ = 0;   // Waiting or being appended.
  uint64_t admitted_bytes_ = 0;  // Since pending_bytes_ was 0.
  uint64_t remaining_poll_count_ = 0;
  bool may_exceed_share_ = false;
};

}  // namespace strew
