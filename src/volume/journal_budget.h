// Divides the free space among the journals of a cluster (journal/design/space-reclamation.md).
//
// A node cannot refuse a slice to protect its reserves, because the records that free space would wait behind that
// batch for ever. So gateways bound the client data that they submit.
//
// Invariants, for all journals of a disk together:
// - At their length limits they take half of the space that flushes may still use. So they shrink as the disk fills.
// - Their windows fit between the reserves of flushes and of GC, even if each batch is stored on three lanes. So writes
//   that were admitted before the disk became full leave space for GC.
#pragma once

#include <deque>

#include "scheduling/request_window.h"

namespace strew {

class JournalBudget {
 public:
  struct Inputs {
    uint64_t disk_capacity_bytes = 0;
    double free_fraction = 0;  // Of the space open to client writes.
    double journals_per_disk = 1;
    uint64_t min_length_bytes = 0;
    uint64_t max_length_bytes = 0;  // It takes precedence over min_length_bytes.
    uint64_t truncation = 0;
    uint64_t max_window_bytes = UINT64_MAX;
  };

  JournalBudget();

  void update_limits(const Inputs& inputs);
  uint64_t get_length_limit() const { return length_limit_; }
  // Client writes wait at this length. As far as space allows, it exceeds the length limit by the adopted blocks that
  // the journal still has, whose flush can take longer than the timeout of a write.
  uint64_t get_admission_limit() const { return admission_limit_; }
  // For a memtable of size_bytes that ends in the batch last_sequence.
  void record_adoption(uint64_t last_sequence, uint64_t size_bytes);
  // A client write holds a permit from before its admission until its acknowledgement.
  RequestWindow& get_window() { return window_; }
  // For records that are carried forward. Clients keep their permits while they wait for the truncation, which needs
  // these records, so they cannot share one window.
  RequestWindow& get_carry_window() { return carry_window_; }
  // A trim of part of a block stores the block. While the cluster is full, such trims get a quarter of the length
  // limit.
  bool can_store_trimmed_block() const { return trimmed_block_bytes_ < length_limit_ / 4; }
  void record_trimmed_block(bool is_cluster_full);

 private:
  uint64_t length_limit_ = UINT32_MAX;
  uint64_t admission_limit_ = length_limit_;
  std::deque<std::pair<uint64_t, uint64_t>> adoptions_;  // The arguments of record_adoption, until their truncation.
  uint64_t adopted_bytes_ = 0;
  uint64_t trimmed_block_bytes_ = 0;
  RequestWindow window_;
  RequestWindow carry_window_;
};

}  // namespace strew
