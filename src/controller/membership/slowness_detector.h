// Finds the machines and disks that are much slower than their peers (docs/slow-machines.md).
//
// Invariants:
// - Every limit is relative to the other members at the same time, so an overloaded cluster has no slow member.
// - A long queue is no evidence by itself: a slow member also does less work per unit of time.
// - Slowness changes only preferences. It is not stored, fails no disk and moves no complete fragment.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/membership/disk_registry.h"
#include "controller/membership/slow_senders.h"

namespace strew {

// Whether one member counts as slow. Each relapse doubles the time that it must then go without evidence.
class SlowPeriod {
 public:
  bool is_active() const { return !cause_.empty(); }
  const std::string& get_cause() const { return cause_; }
  void record_evidence(TimePoint now, std::string cause);
  // An avoided member may get no work that shows its speed, so the period also ends without proof, but later.
  void end_if_due(TimePoint now, bool is_proven_fast);

 private:
  std::string cause_;
  TimePoint evidence_time_ = TimePoint::min();
  Duration hold_time_{};
};

class SlownessDetector {
 public:
  SlownessDetector(Runtime& runtime, DiskRegistry& registry) : runtime_(runtime), registry_(registry) {}

  // Called after the registry has applied the heartbeat.
  void record_heartbeat(MachineId id, const wire::NodeHeartbeatRequest& request);
  // Sets the response's probe and peer addresses.
  void assign_peers(MachineId id, wire::NodeHeartbeatResponse& response);
  // Called several times per second.
  void tick();

  // Each returns an empty string unless the member is slow. The disks of a slow machine have no cause of their own.
  std::string get_cause(MachineId id) const;
  std::string get_cause(DiskId id) const;
  // Whether the machine is slow because requests to it fail, so that it may store no fragment.
  bool has_failing_link(MachineId id) const;

 private:
  static constexpr uint32_t kMaxProbeBytes = 32 * kKiB;

  using ReportTimes = absl::btree_map<MachineId, TimePoint>;  // By reporter.
  struct ProbeSample {
    TimePoint time;
    wire::LinkProbeResult::Outcome outcome{};
    double seconds = 0;
    double bytes_per_second = 0;        // The most that the probed machine has reported around that time.
    double peer_seconds = 0;            // What the probes of other machines took around that time.
    double peer_capacity = 0;           // The median of estimate_capacity at that time.
    bool is_still_unreachable = false;  // So was the previous probe of this reporter.
  };
  struct MachineState {
    bool has_failed_probes = false;  // At the latest evidence from probes.
    uint64_t start_id = 0;
    uint64_t assignment_count = 0;
    uint64_t announced_peer_count = 0;
    std::optional<size_t> standby_peer_count;  // As in its last TransferReport. A node also connects to itself.
    TimePoint heartbeat_time;
    TimePoint report_gap_time;           // When a heartbeat was last overdue. The rates lack the traffic of a lost one.
    double repair_bytes_per_second = 0;  // Received. The link moves at least this.
    double sent_bytes_per_second = 0;    // Of large payloads, in the last heartbeat.
    std::optional<SaturatedRate> saturated_rate;  // While each heartbeat reports a queue for the outgoing link.
    // While it is avoided as a slow sender, the rate of its saturated link.
    std::optional<double> saturated_bytes_per_second;
    // The link moves at most this in either direction. It also counts the devices, which can be ahead of the link.
    double peak_bytes_per_second = 0;
    double scheduling_delay_seconds = 0;
    absl::btree_map<MachineId, ProbeSample> probes;  // The latest of each machine that probes this one.
    ReportTimes late_reports;
    SlowPeriod period;
  };
  struct LinkReference {
    double probe_seconds = 0;
    double capacity = 0;
    double busy_bytes_per_second = 0;
  };
  // In seconds.
  struct DeviceSpeed {
    double per_operation = 0;
    double per_byte = 0;
    double latency = 0;
  };
  struct DeviceReference {
    std::vector<DeviceSpeed> samples;           // Since upper_quartile was computed.
    std::optional<DeviceSpeed> upper_quartile;  // Unlike the median, it rises with the variation among healthy disks.
    TimePoint update_time = TimePoint::min();
  };
  // Consecutive ones.
  struct SlowTimings {
    uint32_t count = 0;
    double busy_seconds = 0;
  };
  struct DiskState {
    std::array<SlowTimings, 2> slow_timings;  // Of reads, and of writes.
    uint32_t fast_count = 0;                  // Timings of either kind since the last slow one.
    TimePoint busy_time = TimePoint::min();   // Of the last heartbeat in which its device was busy.
    ReportTimes late_reports;
    SlowPeriod period;
  };

  void record_transfers(MachineId reporter, const wire::TransferReport& report);
  void record_timing(DiskState& disk, bool is_write, const wire::DeviceTiming& timing);
  bool is_reporter_trusted(MachineId id) const;
  bool is_awaited(ReportTimes& late_reports) const;

  void compare_recent_probes();
  void evaluate_machines();
  void update_usual_sent_rate();
  // Returns the causes of the machines that a rebuild should read around.
  std::map<MachineId, std::string> find_slow_senders(size_t slow_count) const;
  double estimate_capacity(const ProbeSample& probe) const;
  // Returns an empty string if there is no evidence.
  std::string find_cause(MachineState& machine, const LinkReference& reference) const;
  void adjust_probe_size(double probe_seconds);
  void update_device_references();
  void publish_disks();

  Runtime& runtime_;
  DiskRegistry& registry_;
  std::map<MachineId, MachineState> machines_;
  absl::node_hash_map<DiskId, DiskState> disks_;
  std::vector<MachineId> members_;                    // The machines that have a disk, in ascending order.
  std::array<DeviceReference, 2> device_references_;  // Of reads, and of writes.
  size_t responsive_member_count_ = 0;                // Those of members_ that are not silent.
  double median_capacity_ = 0;
  double usual_sent_bytes_per_second_ = 0;  // The median, or 0 unless most machines take part in a repair.
  uint32_t probe_bytes_ = kMaxProbeBytes;
  TimePoint probe_resize_time_ = TimePoint::min();
};

}  // namespace strew
