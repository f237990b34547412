// Pulls sweep records from the controller and deletes the chunks that they prove unreferenced.
//
// Urgent records, which follow a crash or a missed delete, are pulled as they appear, and again for a disk that
// registers later. A rotation through all volumes finds the garbage that no owner knows of, such as a fragment that
// repair moved while its chunk was deleted. It advances by a fixed number of bytes per interval, whatever restarts.
//
// The deletion of a volume is applied twice, because repair may copy its fragments from nodes that have not pulled yet.
#pragma once

#include <deque>

#include "node/disk_set.h"
#include "node/sweep_batch.h"
#include "protocol/controller_client.h"

namespace strew {

class Sweeper {
 public:
  Sweeper(Runtime& runtime, const NodeSettings& settings, DiskSet& disks, ControllerClient& controller)
      : runtime_(runtime), settings_(settings), disks_(disks), controller_(controller) {}

  Task<> run();

 private:
  struct RepeatedDeletion {
    TimePoint pull_time;
    wire::GetSweepRecordsResponse page;  // Has only deleted_volume_runs.
  };

  bool has_nearly_full_disk() const;
  Task<Result<wire::GetSweepRecordsResponse>> fetch_page(wire::GetSweepRecordsRequest request);
  Task<Result<>> pull_urgent_records(SweepBatch& batch);
  Task<> add_repeated_deletions(SweepBatch& batch, Duration scan_pause);
  Task<Result<>> advance_rotation(SweepBatch& batch);

  Runtime& runtime_;
  const NodeSettings& settings_;
  DiskSet& disks_;
  ControllerClient& controller_;
  wire::GetSweepRecordsRequest urgent_position_;
  std::deque<RepeatedDeletion> repeated_deletions_;
  uint32_t rotation_volume_ = 0;  // The next in the rotation, or 0 before its start has been chosen.
};

}  // namespace strew
