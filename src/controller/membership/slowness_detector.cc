#include "controller/membership/slowness_detector.h"

#include <algorithm>
#include <cmath>

namespace strew {
namespace {

// A slow member takes this many times as long as its peers, and at least the excess longer.
constexpr double kSlowFactor = 3;
constexpr double kMinProbeExcessSeconds = 0.010;
constexpr double kMinDeviceExcessSeconds = 0.001;
// With this excess, kMinReporterCount probes suffice instead of half of them.
constexpr double kSevereProbeExcessSeconds = 0.1;
// A machine is fast again when its peers move at most this many times as much.
constexpr double kRecoveredFactor = 2;
constexpr size_t kMinReporterCount = 3;
// Most probes of this length meet a loss if 3% of the packets are lost.
constexpr uint32_t kSuspectRepeatCount = 64;
// Without these, a light loss can spare all probes of a machine for 10 s.
constexpr uint32_t kRoutineRepeatCount = 12;
constexpr double kFailedProbeSeconds = 4;
constexpr size_t kMinReferenceCount = 7;
constexpr uint32_t kConsecutiveTimingCount = 4;
// Below this factor a disk must be slow in more timings, because a busy host causes such periods too.
constexpr double kSevereDeviceFactor = 10;
constexpr uint32_t kModerateTimingCount = 14;
constexpr uint64_t kMaxKindRatio = 4;
// Less time in all can be the effect of a few preemptions of the node.
constexpr double kMinSlowTimingSeconds = 0.1;
// Each machine probes the same few others in turn, so that probes need no new connections.
constexpr size_t kProbedPeerCount = 8;
// For a node that lacks connections and is ready to open more. Any other gets one address.
constexpr size_t kMaxPeerAddressesPerReply = 32;
constexpr uint32_t kMinProbeBytes = 4 * kKiB;
constexpr Duration kProbeLifetime = 5s;
constexpr Duration kLateReportLifetime = 2s;
constexpr Duration kDeviceReferenceLifetime = 2s;
constexpr Duration kMaxHeartbeatAge = 1s;
// Per heartbeat. The queue of such a device explains a late read, even if its machine's link is idle.
constexpr Duration kMinBusyDeviceTime = 250ms;
// Of the median machine's large payloads.
constexpr double kMinRepairFraction = 0.25;
constexpr Duration kMinHoldTime = 2s;
constexpr Duration kMaxHoldTime = 64s;
constexpr Duration kUnprovenHoldTime = 60s;
constexpr Duration kRelapseWindow = 300s;

double compute_quantile(std::vector<double> values, double fraction) {
  const auto selected = values.begin() + static_cast<ptrdiff_t>(fraction * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, selected);
  return *selected;
}

double compute_quantile(const auto& samples, auto projection, double fraction) {
  std::vector<double> values;
  std::ranges::transform(samples, std::back_inserter(values), projection);
  return compute_quantile(std::move(values), fraction);
}

double compute_median(const auto& samples, auto projection) { return compute_quantile(samples, projection, 0.5); }

bool is_slower(double seconds, double reference_seconds, double min_excess_seconds) {
  return seconds > std::max(kSlowFactor * reference_seconds, reference_seconds + min_excess_seconds);
}

}  // namespace

void SlowPeriod::record_evidence(TimePoint now, std::string cause) {
  if (!is_active()) {
    hold_time_ = now < evidence_time_ + kRelapseWindow ? std::min(2 * hold_time_, kMaxHoldTime) : kMinHoldTime;
  }
  evidence_time_ = now;
  cause_ = std::move(cause);
}

void SlowPeriod::end_if_due(TimePoint now, bool is_proven_fast) {
  if (now >= evidence_time_ + hold_time_ + (is_proven_fast ? 0s : kUnprovenHoldTime)) cause_.clear();
}

void SlownessDetector::record_heartbeat(MachineId id, const wire::NodeHeartbeatRequest& request) {
  MachineState& machine = machines_[id];
  if (machine.start_id != request.start_id()) machine = {.start_id = request.start_id()};
  record_transfers(id, request.transfers());
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  for (const DiskRegistry::DiskReport& report : request.disks()) {
    const DiskRegistry::Disk* disk = registry_.find_disk(report.uuid());
    if (disk == nullptr || disk->get_machine() != id) continue;
    const wire::DeviceTiming& reads = report.read_timing();
    const wire::DeviceTiming& writes = report.write_timing();
    // A few operations among many of the other kind are charged some of the time of those.
    if (kMaxKindRatio * reads.size_bytes() >= writes.size_bytes()) record_timing(disks_[disk->get_id()], false, reads);
    if (kMaxKindRatio * writes.size_bytes() >= reads.size_bytes()) record_timing(disks_[disk->get_id()], true, writes);
    if (Duration(reads.busy_ns() + writes.busy_ns()) > kMinBusyDeviceTime)
      disks_[disk->get_id()].busy_time = runtime_.now();
    read_bytes += reads.size_bytes();
    written_bytes += writes.size_bytes();
  }
  const auto moved_bytes =
      static_cast<double>(std::max({read_bytes, written_bytes, request.transfers().repair_received_bytes(),
                                    request.transfers().paced_sent_bytes()}));
  const TimePoint now = runtime_.now();
  // A moving average over about one second.
  const Duration interval = now - std::min(now, std::exchange(machine.heartbeat_time, now));
  const double seconds = to_seconds(interval);
  machine.repair_bytes_per_second =
      (machine.repair_bytes_per_second + static_cast<double>(request.transfers().repair_received_bytes())) /
      (1 + seconds);
  // A heartbeat that a disk's change has brought forward gives too low a rate, which hardly moves the median.
  machine.sent_bytes_per_second =
      static_cast<double>(request.transfers().paced_sent_bytes()) / std::max(seconds, to_seconds(kMaxHeartbeatAge) / 2);
  if (!request.transfers().is_egress_saturated()) {
    machine.saturated_rate.reset();
  } else if (!machine.saturated_rate) {
    machine.saturated_rate.emplace();  // The link may have been idle for most of this interval.
  } else {
    machine.saturated_rate->record_interval(interval, static_cast<double>(request.transfers().paced_sent_bytes()),
                                            usual_sent_bytes_per_second_);
  }
  machine.peak_bytes_per_second = std::max(machine.peak_bytes_per_second / (1 + seconds / 2),
                                           moved_bytes / std::max(seconds, to_seconds(kMaxHeartbeatAge) / 2));
  for (auto& [reporter, probe] : machine.probes) {
    if (now - probe.time > kMaxHeartbeatAge) continue;
    probe.bytes_per_second = std::max(probe.bytes_per_second, machine.peak_bytes_per_second);
  }
  machine.standby_peer_count.reset();
  if (request.transfers().has_standby_peer_count())
    machine.standby_peer_count = request.transfers().standby_peer_count();
  machine.scheduling_delay_seconds = request.transfers().scheduling_delay_us() * 1e-6;
}

void SlownessDetector::record_transfers(MachineId reporter, const wire::TransferReport& report) {
  const TimePoint now = runtime_.now();
  for (const wire::LinkProbeResult& probe : report.probes()) {
    const auto probed = machines_.find(MachineId{probe.machine()});
    if (probed == machines_.end()) continue;
    ProbeSample& sample = probed->second.probes[reporter];
    // A lost payload blocks its connection for some seconds, also for the next probe's empty request.
    const bool is_still_blocked =
        sample.outcome == wire::LinkProbeResult::PAYLOAD_LOST && probe.outcome() == wire::LinkProbeResult::UNREACHABLE;
    const double seconds =
        probe.outcome() == wire::LinkProbeResult::ANSWERED ? probe.latency_us() * 1e-6 : kFailedProbeSeconds;
    sample = {.time = now,
              .outcome = is_still_blocked ? sample.outcome : probe.outcome(),
              .seconds = seconds,
              .bytes_per_second = probed->second.peak_bytes_per_second,
              .peer_capacity = median_capacity_,
              .is_still_unreachable =
                  sample.outcome == wire::LinkProbeResult::UNREACHABLE && probe.outcome() == sample.outcome};
  }
  for (const uint32_t id : report.late_disks()) {
    const auto disk = registry_.get_disks().find(DiskId{id});
    if (disk == registry_.get_disks().end()) continue;
    DiskState& state = disks_[disk->first];
    state.late_reports[reporter] = now;
    const bool is_explained_by_disk = now < state.busy_time + kLateReportLifetime || state.period.is_active() ||
                                      disk->second.is_failed() || disk->second.suspicion != Suspicion::kNone;
    if (!is_explained_by_disk) machines_[disk->second.get_machine()].late_reports[reporter] = now;
  }
}

// Large operations take longer each, small ones longer per byte, and an idle device overlaps none of them. So only a
// device that is worse in all three measures is slow, unless other machines wait for it.
void SlownessDetector::record_timing(DiskState& disk, bool is_write, const wire::DeviceTiming& timing) {
  if (timing.operation_count() == 0 || timing.size_bytes() == 0) return;
  const double busy_seconds = static_cast<double>(timing.busy_ns()) * 1e-9;
  const auto operation_count = static_cast<double>(timing.operation_count());
  const DeviceSpeed speed{.per_operation = busy_seconds / operation_count,
                          .per_byte = busy_seconds / static_cast<double>(timing.size_bytes()),
                          .latency = static_cast<double>(timing.latency_ns()) * 1e-9 / operation_count};
  DeviceReference& reference = device_references_[is_write ? 1 : 0];
  if (!disk.period.is_active()) reference.samples.push_back(speed);
  if (!reference.upper_quartile) return;
  const DeviceSpeed& usual = *reference.upper_quartile;
  const bool has_slow_operations =
      is_slower(speed.per_operation, usual.per_operation, kMinDeviceExcessSeconds) && speed.latency > 2 * usual.latency;
  SlowTimings& slow = disk.slow_timings[is_write ? 1 : 0];
  if (!is_slower(speed.per_byte, usual.per_byte, 0) || !(has_slow_operations || is_awaited(disk.late_reports))) {
    slow = {};
    ++disk.fast_count;
    return;
  }
  disk.fast_count = 0;
  slow.busy_seconds += busy_seconds;
  const bool is_urgent = disk.period.is_active() || is_awaited(disk.late_reports) ||
                         speed.per_operation > kSevereDeviceFactor * usual.per_operation;
  if (++slow.count < (is_urgent ? kConsecutiveTimingCount : kModerateTimingCount) ||
      slow.busy_seconds < kMinSlowTimingSeconds)
    return;
  disk.period.record_evidence(runtime_.now(),
                              fmt::format("its {} take {:.0f} times as long as those of other disks: check the device",
                                          is_write ? "writes" : "reads", speed.per_byte / usual.per_byte));
}

void SlownessDetector::assign_peers(MachineId id, wire::NodeHeartbeatResponse& response) {
  const auto member = std::ranges::lower_bound(members_, id);
  if (member == members_.end() || *member != id || members_.size() <= kProbedPeerCount) return;
  const auto get_peer = [&](size_t distance) -> const stored::Machine& {
    return registry_.get_machines().at(members_[(member - members_.begin() + 1 + distance) % members_.size()]).record;
  };
  const size_t peer_count = members_.size() - 1;
  MachineState& machine = machines_[id];
  const bool lacks_peers = machine.standby_peer_count.value_or(SIZE_MAX) < responsive_member_count_;
  const size_t address_count = lacks_peers ? std::min(members_.size(), kMaxPeerAddressesPerReply) : 1;
  for (size_t rank = 0; rank < address_count; ++rank) {
    const stored::Machine& peer = get_peer(machine.announced_peer_count++ % members_.size());
    if (peer.is_silent()) continue;
    *(rank == 0 ? response.mutable_peer_address() : response.add_further_peer_addresses()) = peer.address();
  }
  const uint64_t count = machine.assignment_count++;
  const stored::Machine& probed = get_peer(count % kProbedPeerCount * peer_count / kProbedPeerCount);
  // A link can be so slow that its machine is silent for most of the time.
  if (probed.is_silent() && !machines_[MachineId{probed.id()}].period.is_active()) return;
  response.mutable_probe()->set_machine(probed.id());
  response.mutable_probe()->set_address(probed.address());
  response.mutable_probe()->set_size_bytes(probe_bytes_);
  const auto is_severely_late = [](const auto& probe) {
    return is_slower(probe.second.seconds, probe.second.peer_seconds, kSevereProbeExcessSeconds);
  };
  const MachineState& state = machines_[MachineId{probed.id()}];
  // A burst of repair traffic delays a request just as a retransmission does.
  const bool is_repairing = state.repair_bytes_per_second > kMinProbeBytes;
  if (state.period.is_active() || (!is_repairing && std::ranges::any_of(state.probes, is_severely_late))) {
    response.mutable_probe()->set_repeat_count(kSuspectRepeatCount);
  } else if (!is_repairing) {
    response.mutable_probe()->set_repeat_count(kRoutineRepeatCount);
  }
}

bool SlownessDetector::is_reporter_trusted(MachineId id) const { return !machines_.at(id).period.is_active(); }

bool SlownessDetector::is_awaited(ReportTimes& late_reports) const {
  absl::erase_if(late_reports, [&](const auto& report) {
    return runtime_.now() - report.second > kLateReportLifetime || !is_reporter_trusted(report.first);
  });
  return late_reports.size() >= kMinReporterCount;
}

void SlownessDetector::tick() {
  members_.clear();
  responsive_member_count_ = 0;
  for (const auto& [id, registered] : registry_.get_machines()) {
    MachineState& machine = machines_[id];
    if (!registered.disks.empty()) members_.push_back(id);
    if (!registered.disks.empty() && !registered.record.is_silent()) ++responsive_member_count_;
    absl::erase_if(machine.probes, [&](const auto& probe) {
      return runtime_.now() - probe.second.time > kProbeLifetime || !is_reporter_trusted(probe.first);
    });
  }
  compare_recent_probes();
  update_usual_sent_rate();
  evaluate_machines();
  update_device_references();
  publish_disks();
}

// When the load of the whole cluster changes, the median of some machines follows before that of the others.
void SlownessDetector::compare_recent_probes() {
  std::vector<ProbeSample*> recent;
  std::vector<double> latencies;
  for (auto& [id, machine] : machines_) {
    for (auto& [reporter, probe] : machine.probes) {
      if (runtime_.now() - probe.time > kMaxHeartbeatAge) continue;
      recent.push_back(&probe);
      if (!machine.period.is_active()) latencies.push_back(probe.seconds);
    }
  }
  if (latencies.empty()) return;
  const double seconds = compute_quantile(std::move(latencies), 2.0 / 3);
  for (ProbeSample* probe : recent) probe->peer_seconds = std::max(probe->peer_seconds, seconds);
}

void SlownessDetector::evaluate_machines() {
  const TimePoint now = runtime_.now();
  std::map<MachineId, double> probe_seconds;
  std::vector<double> rates;
  size_t slow_count = 0;
  for (auto& [id, machine] : machines_) {
    machine.period.end_if_due(now, false);
    if (machine.period.is_active() && !registry_.get_machines().at(id).record.is_silent()) ++slow_count;
    if (now - machine.heartbeat_time > kMaxHeartbeatAge) {
      machine.peak_bytes_per_second /= 2;
      machine.report_gap_time = now;
      machine.saturated_rate.reset();
    }
    if (machine.probes.size() < kMinReporterCount) continue;
    probe_seconds[id] = compute_median(machine.probes, [](const auto& probe) { return probe.second.seconds; });
    rates.push_back(machine.repair_bytes_per_second);
  }
  if (probe_seconds.size() < kMinReferenceCount) return;
  const auto get_capacity = [&](const auto& entry) {
    return compute_median(machines_.at(entry.first).probes,
                          [&](const auto& probe) { return estimate_capacity(probe.second); });
  };
  const LinkReference reference{
      .probe_seconds = compute_median(probe_seconds, [](const auto& entry) { return entry.second; }),
      .capacity = compute_median(probe_seconds, get_capacity),
      .busy_bytes_per_second = compute_quantile(std::move(rates), 0.75)};
  median_capacity_ = reference.capacity;
  std::map<MachineId, std::string> slow_senders = find_slow_senders(slow_count);
  for (const auto& entry : probe_seconds) {
    MachineState& machine = machines_.at(entry.first);
    const stored::Machine& record = registry_.get_machines().at(entry.first).record;
    if (record.is_silent() && !machine.period.is_active()) continue;
    std::string cause = find_cause(machine, reference);
    if (!machine.period.is_active()) machine.saturated_bytes_per_second.reset();
    if (cause.empty() && slow_senders.contains(entry.first)) {
      cause = std::move(slow_senders.at(entry.first));
      machine.saturated_bytes_per_second = machine.saturated_rate->get_bytes_per_second();
    }
    if (cause.empty()) {
      // Probes do not show a factor as small as that of a slow sender.
      const bool would_delay_repair =
          machine.saturated_bytes_per_second.value_or(HUGE_VAL) < reference.busy_bytes_per_second;
      machine.period.end_if_due(now,
                                !would_delay_repair && kRecoveredFactor * get_capacity(entry) >= reference.capacity);
      continue;
    }
    if (!machine.period.is_active()) {
      if (4 * ++slow_count > members_.size()) continue;  // So many have a common cause, and cannot all be avoided.
      runtime_.count_event("controller.machine_slow");
      runtime_.get_logger().warn("machine_slow machine={} cause={:?}", record.name(), cause);
    }
    machine.period.record_evidence(now, std::move(cause));
  }
  adjust_probe_size(reference.probe_seconds);
}

void SlownessDetector::update_usual_sent_rate() {
  usual_sent_bytes_per_second_ = 0;
  const auto compute_median_rate = [this](double MachineState::* rate) {
    return compute_median(members_, [&](MachineId id) { return machines_.at(id).*rate; });
  };
  if (members_.empty()) return;
  const double sent_rate = compute_median_rate(&MachineState::sent_bytes_per_second);
  const double repair_rate = compute_median_rate(&MachineState::repair_bytes_per_second);
  // The queue of a machine that mostly serves clients may wait for their links.
  if (repair_rate >= std::max<double>(kMinProbeBytes, kMinRepairFraction * sent_rate)) {
    usual_sent_bytes_per_second_ = sent_rate;
  }
}

std::map<MachineId, std::string> SlownessDetector::find_slow_senders(size_t slow_count) const {
  if (usual_sent_bytes_per_second_ < kMinProbeBytes) return {};
  std::vector<std::pair<double, MachineId>> senders;
  for (const MachineId id : members_) {
    const MachineState& machine = machines_.at(id);
    if (!machine.saturated_rate || machine.period.is_active() || machine.probes.empty()) continue;
    // A link that moves its probes this fast has no queue. Its payloads wait for their receivers.
    const double probe_seconds = compute_median(machine.probes, [](const auto& probe) { return probe.second.seconds; });
    if (2.0 * probe_bytes_ > kRecoveredFactor * usual_sent_bytes_per_second_ * probe_seconds) continue;
    senders.emplace_back(machine.saturated_rate->estimate_max_fraction(), id);
  }
  std::ranges::sort(senders);
  std::vector<double> rate_fractions;
  rate_fractions.reserve(senders.size());
  for (const auto& [fraction, id] : senders) rate_fractions.push_back(fraction);
  senders.resize(count_senders_to_avoid(rate_fractions, slow_count, members_.size()));
  std::map<MachineId, std::string> causes;
  for (const auto& [fraction, id] : senders) {
    causes[id] = fmt::format(
        "repair waits for it, and it sends {:.1f} MB/s where others send {:.1f}: check its network link and its "
        "processor load",
        machines_.at(id).saturated_rate->get_bytes_per_second() / 1e6, usual_sent_bytes_per_second_ / 1e6);
  }
  return causes;
}

// While a probe was under way, the link moved the probe and all other traffic.
double SlownessDetector::estimate_capacity(const ProbeSample& probe) const {
  return probe.bytes_per_second + 2.0 * probe_bytes_ / std::max(probe.seconds, 1e-6);
}

std::string SlownessDetector::find_cause(MachineState& machine, const LinkReference& reference) const {
  std::vector<double> latencies;  // Of the probes that are evidence.
  size_t unreachable_count = 0;
  size_t lost_payload_count = 0;
  for (const auto& [reporter, probe] : machine.probes) {
    // Traffic with other peers explains a late probe, but not two in succession that cannot reach the machine.
    const bool is_explained_by_load =
        !probe.is_still_unreachable &&
        kSlowFactor * estimate_capacity(probe) >= std::min(reference.capacity, probe.peer_capacity);
    if (runtime_.now() - probe.time < kMaxHeartbeatAge / 2 ||
        !is_slower(probe.seconds, std::max(reference.probe_seconds, probe.peer_seconds), kMinProbeExcessSeconds) ||
        is_explained_by_load) {
      continue;
    }
    latencies.push_back(probe.seconds);
    if (probe.outcome == wire::LinkProbeResult::UNREACHABLE) ++unreachable_count;
    if (probe.outcome == wire::LinkProbeResult::PAYLOAD_LOST) ++lost_payload_count;
  }
  std::ranges::sort(latencies, std::greater());
  const bool has_slow_probes =
      latencies.size() >= kMinReporterCount &&
      (2 * latencies.size() > machine.probes.size() ||
       is_slower(latencies[kMinReporterCount - 1], reference.probe_seconds, kSevereProbeExcessSeconds));
  if (!has_slow_probes) {
    const bool is_busy = kSlowFactor * machine.peak_bytes_per_second >= reference.busy_bytes_per_second;
    const bool is_rate_known = runtime_.now() - machine.report_gap_time > kLateReportLifetime;
    if (!is_awaited(machine.late_reports) || is_busy || !is_rate_known) return "";
    return fmt::format("repair waits for it, and it moves {:.1f} MB/s where others move {:.1f}: check its network link",
                       machine.peak_bytes_per_second / 1e6, reference.busy_bytes_per_second / 1e6);
  }
  machine.has_failed_probes = unreachable_count + lost_payload_count >= kMinReporterCount;
  if (machine.has_failed_probes) {
    return lost_payload_count > 0
               ? "it answers small requests but not large ones: check the MTU and the speed of its network link"
               : fmt::format("{} of {} probing machines cannot reach it: check its network", unreachable_count,
                             machine.probes.size());
  }
  const double seconds = latencies[latencies.size() / 2];
  // A probe waits for the processor at each of several handoffs between threads.
  const bool is_starved = machine.scheduling_delay_seconds > std::max(kMinProbeExcessSeconds, seconds / 16);
  return fmt::format("a probe takes {:.0f} ms instead of {:.1f}: check its {}", seconds * 1e3,
                     reference.probe_seconds * 1e3,
                     is_starved ? "processor load" : "network link for its speed and for packet loss");
}

// Keeps probes below a few percent of a slow or busy link.
void SlownessDetector::adjust_probe_size(double probe_seconds) {
  if (runtime_.now() < probe_resize_time_ + kProbeLifetime) return;
  probe_resize_time_ = runtime_.now();
  if (probe_seconds > kMinProbeExcessSeconds) probe_bytes_ = std::max(probe_bytes_ / 2, kMinProbeBytes);
  if (probe_seconds < kMinProbeExcessSeconds / 2) probe_bytes_ = std::min(probe_bytes_ * 2, kMaxProbeBytes);
}

void SlownessDetector::update_device_references() {
  for (auto& [samples, upper_quartile, update_time] : device_references_) {
    const bool has_expired = runtime_.now() > update_time + kDeviceReferenceLifetime;
    if (!has_expired && samples.size() < std::max(kMinReferenceCount, members_.size())) continue;
    const auto compute_quartile = [&](auto member) { return compute_quantile(samples, member, 0.75); };
    upper_quartile.reset();
    if (samples.size() >= kMinReferenceCount) {
      upper_quartile = {compute_quartile(&DeviceSpeed::per_operation), compute_quartile(&DeviceSpeed::per_byte),
                        compute_quartile(&DeviceSpeed::latency)};
    }
    update_time = runtime_.now();
    samples.clear();
  }
}

void SlownessDetector::publish_disks() {
  for (const auto& [id, disk] : registry_.get_disks()) {
    DiskState& state = disks_[id];
    state.period.end_if_due(runtime_.now(), state.fast_count >= kConsecutiveTimingCount);
    const bool is_slow =
        !disk.is_failed() && (state.period.is_active() || machines_[disk.get_machine()].period.is_active());
    if (is_slow == disk.is_slow) continue;
    runtime_.count_event(is_slow ? "controller.disk_avoided" : "controller.disk_no_longer_avoided");
    runtime_.get_logger().info("disk_speed_changed disk={} is_slow={} cause={:?}", id, is_slow,
                               state.period.get_cause());
    registry_.set_slow(id, is_slow);
  }
}

std::string SlownessDetector::get_cause(MachineId id) const {
  return machines_.contains(id) ? machines_.at(id).period.get_cause() : "";
}

bool SlownessDetector::has_failing_link(MachineId id) const {
  return !get_cause(id).empty() && machines_.at(id).has_failed_probes;
}

std::string SlownessDetector::get_cause(DiskId id) const {
  const bool has_own_cause = disks_.contains(id) && get_cause(registry_.get_disks().at(id).get_machine()).empty();
  return has_own_cause ? disks_.at(id).period.get_cause() : "";
}

}  // namespace strew
