// Probes the members of a journal's lanes with renewals, from which it learns of their restarts and damage.
//
// Invariants:
// - The lease is timed from before its renewal was sent, on the members' clocks too, and needs 8 members of one lane.
// - Every member of every lane is probed periodically, whatever the controller says of its disk.
#pragma once

#include "journal/read_barrier.h"

namespace strew {

inline constexpr Duration kRenewalTimeout = 1500ms;
// Applies while too few members respond.
inline constexpr Duration kUrgentRenewalInterval = 100ms;

class LaneProber {
 public:
  LaneProber(ClusterServices services, LaneSet& lanes, ReadBarrier& barrier)
      : services_(services), lanes_(lanes), barrier_(barrier) {}

  Task<> run();
  // Is also a round of the barrier. Skips the members that have max_outstanding_count unanswered renewals.
  Task<> probe_lane(std::shared_ptr<Lane> lane, uint32_t max_outstanding_count = UINT32_MAX);

 private:
  void record_probe(Lane& lane, size_t index, const wire::RenewLeaseRequest& request,
                    const Result<Message<wire::RenewLeaseResponse>>& reply);

  ClusterServices services_;
  LaneSet& lanes_;
  ReadBarrier& barrier_;
};

}  // namespace strew
