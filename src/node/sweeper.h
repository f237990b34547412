// Pulls sweep records from the controller and deletes the chunks that they prove unreferenced.
//
// A record that is not routine is applied once, to the disks that are registered then. A full sweep pulls all records.
// It runs when that set changes, and periodically for garbage that no owner knows of, such as a fragment that repair
// moved while its chunk was deleted. Its period grows with its cost.
#pragma once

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
  Task<bool> pull_batch(SweepBatch& batch);

  Runtime& runtime_;
  const NodeSettings& settings_;
  DiskSet& disks_;
  ControllerClient& controller_;
  wire::GetSweepRecordsRequest position_;
};

}  // namespace strew
