// Overwrites the sectors of a disk's PlaintextMap with zeros, in the background.
//
// After the retirement of a cluster key, it does so with all sectors that may hold a former record of the control log,
// because that key unwraps the data key from them. The superblock records only the end, so a restart begins again.
//
// Invariant: it writes only sectors that it has taken from the allocator, or that the control log lends it.
#pragma once

#include "node/control_log/control_log_store.h"
#include "node/lanes/lane_store.h"

namespace strew {

class PlaintextEraser {
 public:
  PlaintextEraser(DiskIo& io, SuperblockStore& superblock, Catalog& catalog, LaneStore& lanes,
                  ControlLogStore& control_log)
      : io_(io),
        superblock_(superblock),
        catalog_(catalog),
        lanes_(lanes),
        control_log_(control_log),
        scope_(io.get_runtime()) {}

  // Precondition: the stores are open.
  void start() { scope_.spawn(run()); }
  // Called after lanes has applied a heartbeat reply in which all journals are encrypted.
  void record_encrypted_journals() { are_journals_encrypted_ = true; }
  // Called with each heartbeat reply. It has no effect until the leader has compacted or dropped the control log.
  void request_key_erasure(uint64_t retirement_id);

 private:
  Task<Result<>> run();
  Task<Result<>> record_key_erasure();
  Task<Result<>> erase_free_space();
  Task<Result<>> erase_extent(DiskExtent extent, wire::TrafficClass traffic_class);

  DiskIo& io_;
  SuperblockStore& superblock_;
  Catalog& catalog_;
  LaneStore& lanes_;
  ControlLogStore& control_log_;
  bool are_journals_encrypted_ = false;
  uint64_t requested_retirement_id_ = 0;  // 0 if no key erasure is in progress.
  uint64_t marked_retirement_id_ = 0;     // The request whose sectors the map has.
  TaskScope scope_;
};

}  // namespace strew
