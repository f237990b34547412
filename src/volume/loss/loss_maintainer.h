// Audits the volumes that may have lost data, reports to the controller, and completes the losses that are accepted.
#pragma once

#include <map>
#include <set>

#include "volume/loss/loss_audit.h"

namespace strew {

class LossMaintainer {
 public:
  LossMaintainer(VolumeContext& context, const VolumeMap& volumes) : context_(context), volumes_(volumes) {}

  Task<> run();

 private:
  struct AuditHistory {
    std::weak_ptr<Volume> volume;
    bool is_busy = false;
    bool was_serving = false;
    bool is_complete = false;       // It succeeded, and left no work.
    uint64_t end_revision = 0;      // Of the loss record.
    uint32_t incomplete_count = 0;  // The consecutive audits that failed or left work.
    TimePoint end_time;
    Duration duration{};
    std::set<ChunkId> shared_chunks;  // Accepted as lost, and to be replaced once they are no longer shared.
  };

  bool is_audit_due(const std::shared_ptr<Volume>& volume);
  Task<> run_job(std::shared_ptr<Volume> volume);
  static Task<Result<>> maintain_volume(std::shared_ptr<Volume> volume, AuditHistory& history);

  VolumeContext& context_;
  const VolumeMap& volumes_;
  std::map<VolumeId, AuditHistory> histories_;
};

}  // namespace strew
