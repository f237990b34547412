// Stores the roots of attached volumes in the catalog, so that the journal need not carry them forward
// (journal/bugs/idle-roots-filled-the-journal.md).
//
// Invariants:
// - An offloaded root is a copy of an acknowledged root record that needs no other record. So a takeover loads the same
//   state whether or not the journal still has that record.
// - The journal keeps the record until the leader has replied that the catalog has the copy.
#pragma once

#include "gateway/ownership/move_batcher.h"
#include "volume/volume.h"

namespace strew {

class RootOffloader {
 public:
  RootOffloader(ClusterServices services, const VolumeMap& volumes, MoveBatcher& batcher)
      : services_(services), volumes_(volumes), batcher_(batcher), tasks_(services.runtime) {}

  // Offloads the roots of idle volumes, and those of all volumes while roots take much of the journal.
  Task<> run();
  // Appends the volume's root to the journal again if record lacks its offload, as after a forced recovery.
  void check_record(const wire::VolumeRecord& record);

 private:
  Task<> offload_root(std::shared_ptr<Volume> volume);

  ClusterServices services_;
  const VolumeMap& volumes_;
  MoveBatcher& batcher_;
  TaskScope tasks_;
};

}  // namespace strew
