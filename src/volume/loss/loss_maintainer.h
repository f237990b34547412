// Audits the volumes that may have lost data, reports to the controller, and completes the losses that are accepted.
#pragma once

#include <map>

#include "volume/loss/loss_audit.h"
#include "volume/snapshot/snapshot_maintainer.h"

namespace strew {

class LossMaintainer {
 public:
  LossMaintainer(VolumeContext& context, const VolumeMap& volumes, SnapshotMaintainer& snapshots)
      : context_(context), volumes_(volumes), snapshots_(snapshots) {}

  Task<> run();

 private:
  struct AuditHistory {
    std::weak_ptr<Volume> volume;
    bool is_busy = false;
    bool was_serving = false;
    bool is_complete = false;   // It succeeded, and left no work.
    uint64_t end_revision = 0;  // Of the loss record.
    uint64_t start_snapshot_revision = 0;
    uint32_t incomplete_count = 0;  // The consecutive audits that failed or left work.
    TimePoint end_time;
    Duration duration{};
  };

  bool is_audit_due(const std::shared_ptr<Volume>& volume);
  Task<> run_job(std::shared_ptr<Volume> volume);
  Task<Result<>> maintain_volume(std::shared_ptr<Volume> volume, AuditHistory& history);

  VolumeContext& context_;
  const VolumeMap& volumes_;
  SnapshotMaintainer& snapshots_;
  std::map<VolumeId, AuditHistory> histories_;
};

}  // namespace strew
