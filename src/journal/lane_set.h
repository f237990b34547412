// The lanes that an open journal uses: the choice of the active one, and which of them hold needed batches. No I/O.
//
// Invariants:
// - The active lane is one of the set.
// - A lane leaves the set only when the truncation watermark is past every batch that was sent on it.
// - The truncation watermark never decreases, and a fenced journal stays fenced.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "journal/cluster_services.h"
#include "journal/lane.h"
#include "protocol/journal_quorums.h"

namespace strew {

inline constexpr size_t kPreferredLaneCount = 3;
inline constexpr Duration kUnhealthyPeriod = 1s;  // After a failed request.

class LaneSet {
 public:
  // fence() calls on_fence.
  LaneSet(ClusterServices services, const wire::JournalRecord& record, std::function<void()> on_fence);

  JournalId get_journal() const { return journal_; }
  const std::vector<std::shared_ptr<Lane>>& get_all() const { return lanes_; }
  const std::shared_ptr<Lane>& get_active() const { return active_; }
  // Has no effect if the lane is in the set.
  void add_lane(const wire::Lane& recorded);
  // Sorts the lanes from the best to the worst. Beyond the preferred count, removes and returns those not in use.
  std::vector<LaneId> remove_surplus_lanes();
  // Moves to a strictly better lane, if there is one: one with a write quorum, and then a healthier one.
  void select_active();
  Condition::Awaiter wait_for_switch() { return switched_.wait(); }
  size_t count_healthy(const Lane& lane) const { return lane.count_healthy(services_.view, services_.runtime.now()); }
  LaneQuality get_quality(const Lane& lane) const;
  // Counts the member as unhealthy for a while. kFenced fences the journal.
  void report_failure(Lane& lane, size_t index, ErrorCode code);

  // kLeaseQuorum members of one lane have accepted a renewal that was sent at send_time.
  void extend_lease(TimePoint send_time) { lease_expiry_ = std::max(lease_expiry_, send_time + kLeaseDuration); }
  // It permits no read by itself: see ReadBarrier.
  bool has_unexpired_lease() const { return services_.runtime.now() < lease_expiry_ && !fenced_.is_set(); }
  // Otherwise a takeover may have begun, since it does not wait for the lease to expire.
  bool has_recent_lease() const {
    return has_unexpired_lease() && services_.runtime.now() < lease_expiry_ - kLeaseDuration + kRenewalReportPeriod;
  }
  void record_write_quorum() { write_quorum_time_ = services_.runtime.now(); }
  // True if 10 members of one lane have recently answered. Health does not show that, because a new lane starts
  // healthy.
  bool has_reached_write_quorum() const { return services_.runtime.now() < write_quorum_time_ + kLeaseDuration; }
  // For CallOptions::progress_time of the renewals.
  std::atomic<TimePoint>* get_renewal_progress_time() { return &renewal_progress_time_; }
  // True if the lease has long expired, and no renewal is waiting in a queue that advances, although the controller
  // shows enough of the active lane's disks as up.
  bool is_isolated() const;
  Event& get_fenced_event() { return fenced_; }
  void fence();

  uint64_t get_truncation() const { return truncation_; }
  void set_truncation(uint64_t truncation);
  // With the checksum that set_truncation has computed.
  void copy_truncation_to(auto& request) const {
    request.set_truncation(truncation_);
    request.set_truncation_checksum(truncation_checksum_);
  }
  // The truncation that would end the dependence on failed disks, or 0 if there is none or no better lane.
  uint64_t get_evacuation_target() const;
  // The member's disk has been opened again since the batches below end_sequence were sent.
  void record_reopening(Lane::Member& member, uint64_t end_sequence);
  // Finds the restarts of members that this process cannot reach.
  void observe_restarts();
  // A member that may have held a batch below this sequence has been opened again, which can hide a rollback.
  uint64_t get_reopened_end_sequence() const { return reopened_end_sequence_; }
  // The disks of the lanes that hold needed batches, each with its entry of journal_disk_start_ids
  // (journal_service.proto).
  std::map<DiskId, uint64_t> get_needed_disks() const;
  void set_lanes_over_rack_limit(std::span<const uint64_t> lane_ids);
  // Even an unused lane with a damaged member lets a takeover tolerate one failure less.
  bool has_damaged_lane() const;
  uint64_t get_min_disk_capacity() const;

 private:
  bool contains_lane(LaneId id) const;

  ClusterServices services_;
  JournalId journal_;
  std::function<void()> on_fence_;
  std::vector<std::shared_ptr<Lane>> lanes_;
  std::shared_ptr<Lane> active_;
  uint64_t truncation_ = 0;
  uint32_t truncation_checksum_ = 0;
  uint64_t reopened_end_sequence_ = 0;
  TimePoint lease_expiry_ = services_.runtime.now();
  TimePoint write_quorum_time_ = services_.runtime.now();
  std::atomic<TimePoint> renewal_progress_time_ = TimePoint::min();
  Event fenced_;
  Condition switched_;
};

}  // namespace strew
