// Divides the free space among the journals of a cluster (journal/space-reclamation.md).
//
// A node cannot refuse a slice to protect its reserves, because the records that free space would wait behind that
// batch for ever. So gateways bound the client data that they submit.
//
// Invariants, for all journals of a disk together:
// - At their length limits they take half of the space that flushes may still use. So they shrink as the disk fills.
// - Their windows fit between the reserves of flushes and of GC, even if each batch is stored on three lanes. So writes
//   that were admitted before the disk became full leave space for GC.
#pragma once

#include "runtime/sync.h"

namespace strew {

class JournalBudget {
 public:
  struct Inputs {
    uint64_t disk_capacity_bytes = 0;
    double free_fraction = 0;  // Of the space open to client writes.
    double journals_per_disk = 1;
    uint64_t min_length_bytes = 0;
    uint64_t max_length_bytes = 0;  // It takes precedence over min_length_bytes.
  };

  void update_limits(const Inputs& inputs);
  uint64_t get_length_limit() const { return length_limit_; }
  // The bytes of client writes that may be submitted and not yet acknowledged. One write may always be.
  uint64_t get_window_bytes() const { return window_bytes_; }
  // A write holds the permit from before its admission until its acknowledgement.
  Semaphore::Awaiter acquire_window(uint64_t size_bytes);

 private:
  // The window's size changes, so a permit is a fraction of it.
  static constexpr uint64_t kWindowUnitCount = 1U << 30U;

  uint64_t length_limit_ = UINT32_MAX;
  uint64_t window_bytes_ = 1;
  Semaphore window_{kWindowUnitCount};
};

}  // namespace strew
