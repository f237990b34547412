// The lanes of an open journal: their health, the choice of the active one, their replacement, and the read lease.
//
// Invariants:
// - A lane is used only after the controller has recorded it, and never after its retirement was requested.
// - A lane is retired only when the truncation watermark is past every batch that was sent on it.
// - The lease is timed from before its renewal was sent, and needs 8 members of one lane.
// - A read is answered only after 8 members of one lane have accepted a renewal that was sent after its arrival. No
//   clock is involved, because that of a suspended VM stands still.
// - Every member of every lane is probed by each renewal, whatever the controller says of its disk.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "journal/cluster_services.h"
#include "protocol/journal_service.pb.h"
#include "protocol/node.pb.h"
#include "protocol/records.pb.h"
#include "runtime/task_scope.h"

namespace strew {

// A constant of the protocol: a takeover waits this long for the lease of another process.
inline constexpr Duration kLeaseDuration = 3s;
inline constexpr size_t kLeaseQuorum = 8;

struct Lane {
  struct Member {
    wire::LaneTarget target;
    TimePoint unhealthy_until;
    uint64_t outstanding_bytes = 0;
    uint32_t outstanding_renewal_count = 0;
    // The outcome of the latest renewal that has ended, and when that one was sent.
    bool is_reachable = false;
    TimePoint probe_time = TimePoint::min();
    uint64_t open_id = 0;
    bool is_damaged = false;             // As in RenewLeaseResponse.
    uint64_t start_id = 0;               // As last seen in the view.
    uint64_t reopened_end_sequence = 0;  // The disk has been opened again since the batches below this were sent.
  };

  // A batch that is sent without this can be neither acknowledged nor, perhaps, discarded by a takeover.
  bool has_write_quorum() const;
  bool has_damaged_member() const;

  LaneId id{};
  std::array<Member, kFragmentCount> members;
  uint64_t end_sequence = 0;  // Above every batch that was sent on the lane.
  bool exceeds_rack_limit = false;
};

// Requires a lane with 12 members.
wire::LaneTarget make_lane_target(uint64_t journal, const wire::Lane& lane, size_t index);

class LaneSet {
 public:
  LaneSet(ClusterServices services, const wire::JournalRecord& record);

  // Renews the lease and replaces lanes.
  Task<> run();

  const std::shared_ptr<Lane>& get_active() const { return active_; }
  // Moves to a strictly better lane, if there is one: one with a write quorum, and then a healthier one.
  void select_active();
  size_t count_healthy(const Lane& lane) const;
  // Counts the member as unhealthy for a while. kFenced fences the journal.
  void report_failure(Lane& lane, size_t index, ErrorCode code);

  // A read calls this on arrival, and waits for the returned round before it is answered. Concurrent reads share
  // rounds.
  uint64_t request_confirmation();
  Task<Result<>> wait_for_confirmation(uint64_t round, TimePoint deadline);
  bool has_unexpired_lease() const { return services_.runtime.now() < lease_expiry_ && !fenced_.is_set(); }
  // True if 10 members of one lane have recently answered. Health does not show that, because a new lane starts
  // healthy.
  bool has_reached_write_quorum() const { return services_.runtime.now() < write_quorum_time_ + kLeaseDuration; }
  // True if the lease has long expired although the controller shows enough of the active lane's disks as up.
  bool is_isolated() const;
  Event& get_fenced_event() { return fenced_; }
  void fence();

  uint64_t get_truncation() const { return truncation_; }
  void set_truncation(uint64_t truncation) { truncation_ = truncation; }
  // The truncation that would end the dependence on failed disks, or 0 if there is none or no better lane.
  uint64_t get_evacuation_target() const;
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
  bool is_healthy(const Lane::Member& member, TimePoint now) const;
  size_t count_fast(const Lane& lane) const;
  size_t count_failed(const Lane& lane) const;
  // Compares greater for a better lane.
  std::tuple<size_t, bool, size_t> get_quality(const Lane& lane) const;
  void record_reopening(Lane::Member& member, uint64_t end_sequence);
  // Finds the restarts of members that this process cannot reach.
  void observe_restarts();
  void adopt_record(const wire::JournalRecord& record);
  Task<> renew_periodically();
  Task<> renew_for_reads();
  // Skips the members that have max_outstanding_count unanswered renewals.
  Task<> renew_lease(std::shared_ptr<Lane> lane, uint32_t max_outstanding_count = UINT32_MAX);
  wire::UpdateLanesRequest plan_update();

  ClusterServices services_;
  JournalId journal_;
  uint64_t revision_ = 0;
  std::vector<std::shared_ptr<Lane>> lanes_;
  std::shared_ptr<Lane> active_;
  std::set<LaneId> retiring_;    // No longer used, but still in the controller's record.
  TimePoint last_healthy_time_;  // When three lanes were last fully healthy, or an addition was last requested.
  uint64_t truncation_ = 0;
  uint64_t reopened_end_sequence_ = 0;
  TimePoint lease_expiry_;
  // Each renewal of a lane is a round. They are numbered in the order in which they are sent.
  uint64_t last_sent_round_ = 0;
  uint64_t requested_round_ = 0;
  uint64_t confirmed_round_ = 0;
  Condition renewal_requested_;
  TimePoint write_quorum_time_ = services_.runtime.now();
  Condition lease_changed_;
  Event fenced_;
};

}  // namespace strew
