// Tells a copy of a machine or of a disk from one that has moved, before anything in its heartbeat counts.
//
// Invariants:
// - A copy never replaces an original that answers, whichever heartbeat comes first in a term.
// - A copy with an earlier generation does not replace an original that may still return within its grace period.
#pragma once

#include "controller/membership/failure_detector.h"

namespace strew {

class CopyFilter {
 public:
  CopyFilter(Runtime& runtime, const LeaderStore& store, const DiskRegistry& registry, FailureDetector& detector)
      : runtime_(runtime), store_(store), registry_(registry), detector_(detector) {}

  // Asks the machines whose name or disks the sender has, unless they are known to run or to be silent.
  Task<> probe_originals(const wire::NodeHeartbeatRequest& request);
  // Returns kConflict if the sender is a copy of a machine. Otherwise it turns the reports of copied disks into those
  // of unusable devices, and lowers the request's control_version to that of the other disks.
  Result<> refuse_copies(wire::NodeHeartbeatRequest& request) const;

 private:
  using DiskReport = DiskRegistry::DiskReport;

  Result<> check_machine_is_current(const wire::NodeHeartbeatRequest& request,
                                    const DiskRegistry::Machine& machine) const;
  // Returns why the disk is refused, or an empty string.
  std::string find_refusal_cause(const wire::NodeHeartbeatRequest& request, const DiskRegistry::Machine* sender,
                                 const DiskReport& report) const;

  Runtime& runtime_;
  const LeaderStore& store_;
  const DiskRegistry& registry_;
  FailureDetector& detector_;
};

}  // namespace strew
