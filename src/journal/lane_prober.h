// Probes the members of a journal's lanes with renewals, from which it learns of their restarts and damage.
//
// Invariants:
// - The lease is timed from before its renewal was sent, on the members' clocks too, and needs 8 members of one lane.
// - Every member of every lane is probed periodically, whatever the controller says of its disk. That is rarer only
//   for a healthy lane without a needed batch, while all lanes are healthy.
#pragma once

#include "journal/read_barrier.h"

namespace strew {

inline constexpr Duration kRenewalTimeout = 1500ms;
// Applies while too few members respond.
inline constexpr Duration kUrgentRenewalInterval = 100ms;

class LaneProber {
 public:
  // One renewal to each member of a lane.
  struct Probe {
    std::shared_ptr<Lane> lane;
    TimePoint start_time;
    uint64_t truncation = 0;  // At that time.
    std::array<std::optional<MemberTime>, kFragmentCount> member_start_times;
    FragmentSet accepted;
  };

  LaneProber(ClusterServices services, LaneSet& lanes, ReadBarrier& barrier)
      : services_(services), lanes_(lanes), barrier_(barrier) {}

  Task<> run();
  // Is also a round of the barrier. Skips the members that have max_outstanding_count unanswered renewals.
  Task<> probe_lane(std::shared_ptr<Lane> lane, uint32_t max_outstanding_count = UINT32_MAX);

  // Returns null unless a probe of the active lane is nearly due. The appends of one batch then carry its renewals, and
  // replace it if all succeed in time.
  std::shared_ptr<Probe> take_due_probe();
  wire::RenewLeaseRequest make_renewal(const Probe& probe, size_t index) const;
  void record_acceptance(Probe& probe, size_t index, const wire::RenewLeaseRequest& request,
                         const wire::RenewLeaseResponse& reply);

 private:
  Probe start_probe(std::shared_ptr<Lane> lane) const;
  Task<> refresh_switched_lanes();
  bool is_healthy(const Lane& lane) const;
  bool is_idle(const Lane& lane) const;
  // A skipped lane must not look better than the one that has found the failure.
  void copy_failure_to_skipped_lanes(const wire::DiskInfo& failed_disk, ErrorCode code);

  ClusterServices services_;
  LaneSet& lanes_;
  ReadBarrier& barrier_;
  bool is_probe_offered_ = false;
  std::shared_ptr<Probe> carried_probe_;  // Of the current interval.
};

}  // namespace strew
