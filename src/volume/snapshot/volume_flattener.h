// Makes clones independent of their parents, while clients use them.
//
// It compacts the inherited chunks out of the clone's snapshots, relocates the volume's other inherited blocks as GC
// does, and has all indexes rewritten. Each step is durable, so the next owner copies only what remains.
//
// Invariant: an attached volume never gains a reference to a chunk of another volume.
#pragma once

#include <map>

#include "protocol/gateway.pb.h"
#include "volume/snapshot/snapshot_maintainer.h"

namespace strew {

class VolumeFlattener {
 public:
  VolumeFlattener(Runtime& runtime, SnapshotMaintainer& snapshots) : snapshots_(snapshots), tasks_(runtime) {}

  // Starts a job unless the volume has one, and waits briefly for its end. The task may outlive this object.
  Task<Result<wire::FlattenVolumeResponse>> flatten_volume(const std::shared_ptr<Volume>& volume);

 private:
  struct Job {
    std::weak_ptr<Volume> volume;
    wire::FlattenVolumeResponse progress;
    Result<> result;
    Event ended;
    bool is_result_reported = false;
  };

  Task<> run_job(std::shared_ptr<Job> job, std::shared_ptr<Volume> volume);
  Task<Result<>> copy_shared_data(Volume& volume, wire::FlattenVolumeResponse& progress);
  static Task<Result<wire::FlattenVolumeResponse>> wait_for_job(std::shared_ptr<Job> job, TimePoint deadline);

  SnapshotMaintainer& snapshots_;
  std::map<VolumeId, std::shared_ptr<Job>> jobs_;
  Semaphore copy_slots_{2};
  TaskScope tasks_;
};

}  // namespace strew
