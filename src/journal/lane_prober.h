// Sends a journal's renewals. They probe the members of its lanes, and are the rounds that confirm its reads.
//
// Invariants:
// - The lease is timed from before its renewal was sent, and needs 8 members of one lane.
// - Every member of every lane is probed periodically, whatever the controller says of its disk.
#pragma once

#include "journal/read_barrier.h"

namespace strew {

class LaneProber {
 public:
  LaneProber(ClusterServices services, LaneSet& lanes, ReadBarrier& barrier)
      : services_(services), lanes_(lanes), barrier_(barrier) {}

  Task<> probe_periodically();
  Task<> confirm_reads();

 private:
  // Skips the members that have max_outstanding_count unanswered renewals.
  Task<> probe_lane(std::shared_ptr<Lane> lane, uint32_t max_outstanding_count = UINT32_MAX);
  void record_probe(Lane& lane, size_t index, const wire::RenewLeaseRequest& request,
                    const Result<Message<wire::RenewLeaseResponse>>& reply);

  ClusterServices services_;
  LaneSet& lanes_;
  ReadBarrier& barrier_;
};

}  // namespace strew
