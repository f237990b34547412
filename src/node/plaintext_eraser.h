// Overwrites the sectors of a disk's PlaintextMap with zeros, in the background.
//
// Invariant: it writes only sectors that it has taken from the allocator, or that the control log lends it.
#pragma once

#include "node/control_log/control_log_store.h"
#include "node/lanes/lane_store.h"

namespace strew {

class PlaintextEraser {
 public:
  PlaintextEraser(DiskIo& io, Catalog& catalog, LaneStore& lanes, ControlLogStore& control_log)
      : io_(io), catalog_(catalog), lanes_(lanes), control_log_(control_log), scope_(io.get_runtime()) {}

  // Precondition: the stores are open.
  void start() { scope_.spawn(run()); }
  // Called after lanes has applied a heartbeat reply in which all journals are encrypted.
  void record_encrypted_journals() { are_journals_encrypted_ = true; }

 private:
  Task<Result<>> run();
  Task<Result<>> erase_free_space();
  Task<Result<>> erase_extent(DiskExtent extent, wire::TrafficClass traffic_class);

  DiskIo& io_;
  Catalog& catalog_;
  LaneStore& lanes_;
  ControlLogStore& control_log_;
  bool are_journals_encrypted_ = false;
  TaskScope scope_;
};

}  // namespace strew
