// Keeps three healthy lanes in a journal's record: asks the controller to add lanes, and to retire the surplus ones.
//
// Invariant: a lane is used only after the controller has recorded it, and never after its retirement was requested.
#pragma once

#include <set>

#include "journal/lane_set.h"
#include "protocol/journal_service.pb.h"

namespace strew {

class LaneReplacer {
 public:
  // revision is that of the record from which lanes was made.
  LaneReplacer(ClusterServices services, LaneSet& lanes, uint64_t revision)
      : services_(services), lanes_(lanes), revision_(revision) {}

  Task<> run();

 private:
  void adopt_record(const wire::JournalRecord& record);
  wire::UpdateLanesRequest plan_update();
  // Requires lanes that are sorted from the best to the worst.
  void plan_addition(wire::UpdateLanesRequest& request);

  ClusterServices services_;
  LaneSet& lanes_;
  uint64_t revision_;
  std::set<LaneId> retiring_;  // No longer used, but still in the controller's record.
  // When three lanes were last fully healthy, or an addition was last requested.
  TimePoint last_healthy_time_ = services_.runtime.now();
};

}  // namespace strew
