#include "controller/membership/failure_detector.h"

#include <algorithm>

#include "protocol/node_methods.h"

namespace strew {
namespace {

// The time that nodes may need to find the leader again, during which their silence means nothing.
constexpr Duration kReconnectPeriod = 3s;
// A slow disk is silent when its generation, which advances every few seconds, has not advanced for this long.
constexpr Duration kStallTimeout = 10s;
// A shorter silence moves nothing, even in a range that is too degraded for the grace period.
constexpr Duration kBriefSilenceLimit = 5s;
// The first map waits this long for a device that is being opened or formatted.
constexpr Duration kOpenTimeout = 30s;
constexpr Duration kProbeTimeout = 700ms;
constexpr Duration kSilentProbeInterval = 2s;
// The budget for pauses in an overload grows by the time without overload, divided by this.
constexpr int kPauseBudgetDivisor = 10;
// If many machines are late at an overloaded leader, it is the likely cause. Each false suspicion adds to its load.
constexpr int kMassDelayTimeDivisor = 5;
constexpr size_t kMaxRefusalCount = 1000;
constexpr size_t kRandomRelayCount = 2;
constexpr size_t kMassSilenceMachineCount = 4;

// Disks of other clusters have the same IDs, so those count only while a node may still run a release without UUIDs.
std::vector<DiskId> list_healthy_disks(const DiskRegistry& registry, const wire::ProbeNodeResponse& reply) {
  std::vector<DiskId> ids;
  if (reply.healthy_disk_uuids().empty() && registry.get_active_version() < kSecondClusterVersion) {
    for (const uint32_t id : reply.healthy_disks()) ids.push_back(DiskId{id});
  }
  for (const std::string& uuid : reply.healthy_disk_uuids()) {
    const DiskRegistry::Disk* disk = registry.find_disk(uuid);
    if (disk != nullptr && std::ranges::count(reply.healthy_disks(), std::to_underlying(disk->get_id())) != 0) {
      ids.push_back(disk->get_id());
    }
  }
  return ids;
}

}  // namespace

FailureDetector::FailureDetector(Runtime& runtime, const ControllerSettings& settings, RpcClient& rpc,
                                 DiskRegistry& registry, DiskTable& table)
    : runtime_(runtime),
      settings_(settings),
      rpc_(rpc),
      registry_(registry),
      table_(table),
      ticked_at_(runtime.now()),
      probes_(runtime) {}

void FailureDetector::tick(bool can_observe, bool is_overloaded) {
  const Duration elapsed = runtime_.now() - ticked_at_;
  ticked_at_ += elapsed;
  if (!can_observe || elapsed > 4 * kTickInterval) {
    interrupted_at_ = observed_time_;
    table_.set_silence_trusted(false);
    return;
  }
  // Heartbeats have waited in their sockets for as long as this tick is late.
  update_overload_pause(elapsed, is_overloaded || elapsed > 2 * kTickInterval);
  if (overload_pause_ > Duration::zero()) return;
  observed_time_ += is_overloaded && is_mass_delay_ ? elapsed / kMassDelayTimeDivisor : elapsed;
  std::erase_if(refusals_, [&](const auto& entry) { return !is_recent(entry.second.refused_at); });
  start_probes();
  update_mass_silence();
  // When a partition heals, the first machines to return end the mass silence, and the others are about to follow.
  if (is_mass_silence_) silence_distrusted_until_ = observed_time_ + kBriefSilenceLimit;
  table_.set_silence_trusted(observed_time_ > std::max(silence_distrusted_until_, interrupted_at_ + kReconnectPeriod));
  for (const auto& [id, machine] : registry_.get_machines()) evaluate_machine(id);
  update_readiness();
}

void FailureDetector::update_overload_pause(Duration elapsed, bool is_overloaded) {
  if (is_overloaded && elapsed <= overload_pause_budget_) {
    runtime_.count_event("controller.detection_paused");
    overload_pause_budget_ -= elapsed;
    overload_pause_ += elapsed;
    return;
  }
  if (overload_pause_ > settings_.suspect_timeout) {
    runtime_.get_logger().warn("failure_detection_resumed paused_seconds={:.1f} is_overloaded={}",
                               to_seconds(overload_pause_), is_overloaded);
  }
  overload_pause_ = {};
  if (is_overloaded) return;
  overload_pause_budget_ = std::min(overload_pause_budget_ + elapsed / kPauseBudgetDivisor, kMaxOverloadPause);
}

void FailureDetector::record_heartbeat(const wire::NodeHeartbeatRequest& request, bool is_registration) {
  const MachineId id{registry_.find_machine(request.machine_name())->record.id()};
  record_answer(id);
  machines_[id].heartbeat_at = last_heartbeat_at_ = observed_time_;
  refusals_.erase(request.address());
  if (is_registration) machines_[id].registered_at = observed_time_;
  const bool is_opening_disks = std::ranges::any_of(request.disks(), DiskRegistry::is_opening) &&
                                observed_time_ - machines_[id].registered_at < kOpenTimeout;
  if (is_registration || is_opening_disks) last_registration_at_ = observed_time_;
  for (const DiskRegistry::DiskReport& report : request.disks()) {
    if (const DiskRegistry::Disk* loading = registry_.find_disk(report.loading_uuid());
        loading != nullptr && !report.is_slow()) {
      disks_[loading->get_id()].progressed_at = disks_[loading->get_id()].responsive_at = observed_time_;
    }
    const DiskRegistry::Disk* disk = registry_.find_disk(report.uuid());
    if (disk == nullptr || disk->get_machine() != id || !report.failure().empty()) continue;
    DiskEvidence& evidence = disks_[disk->get_id()];
    if (!report.is_slow() || report.generation() > evidence.generation) evidence.progressed_at = observed_time_;
    evidence.generation = std::max(evidence.generation, report.generation());
    evidence.present_at = observed_time_;
    evidence.is_slow = report.is_slow();
  }
  evaluate_machine(id);
}

Result<> FailureDetector::check_identity_is_unused(const wire::NodeHeartbeatRequest& request) const {
  const auto runs_elsewhere = [&](const DiskRegistry::Machine* machine) {
    return machine != nullptr && machine->record.address() != request.address() &&
           is_start_running(MachineId{machine->record.id()});
  };
  if (const DiskRegistry::Machine* machine = registry_.find_machine(request.machine_name()); runs_elsewhere(machine)) {
    return make_error(ErrorCode::kConflict, "machine name {} is in use by the node at {}", request.machine_name(),
                      machine->record.address());
  }
  if (const DiskRegistry::Machine* machine = registry_.find_machine(request); runs_elsewhere(machine)) {
    return make_error(ErrorCode::kConflict, "its disks are copies of those that are in use on machine {} at {}",
                      machine->record.name(), machine->record.address());
  }
  const auto is_pending = [](const auto& report) { return DiskRegistry::is_opening(report) || report.is_absent(); };
  if (registry_.find_machine(request) != nullptr || request.disks().empty() ||
      !std::ranges::all_of(request.disks(), is_pending)) {
    return {};
  }
  for (const auto& [id, machine] : registry_.get_machines()) {
    if (machine.record.address() != request.address() || machine.disks.empty()) continue;
    return make_error(ErrorCode::kConflict, "it has the address of machine {}, and none of its disks is open yet",
                      machine.record.name());
  }
  return {};
}

void FailureDetector::record_refusal(const std::string& address, const std::string& cause) {
  if (refusals_.size() < kMaxRefusalCount) refusals_[address] = {cause, observed_time_};
}

// The time for which the whole machine was silent does not count against its disks' shorter grace period.
void FailureDetector::record_answer(MachineId id) {
  const Duration gap = observed_time_ - machines_[id].answered_at.value_or(Duration::zero());
  machines_[id].answered_at = observed_time_;
  machines_[id].verified_until = runtime_.now() + settings_.suspect_timeout;
  if (gap < settings_.suspect_timeout) return;
  for (const DiskId disk : registry_.get_machines().at(id).disks) {
    disks_[disk].progressed_at = std::min(disks_[disk].progressed_at + gap, observed_time_);
  }
}

bool FailureDetector::has_reported(MachineId id) const {
  return machines_.contains(id) && machines_.at(id).heartbeat_at.has_value();
}

bool FailureDetector::is_heartbeat_recent(MachineId id) const {
  return machines_.contains(id) && is_recent(machines_.at(id).heartbeat_at);
}

bool FailureDetector::is_start_running(MachineId id) const {
  return is_heartbeat_recent(id) || (machines_.contains(id) && is_recent(machines_.at(id).start_probed_at));
}

// A mass silence does not prolong this, so that a cluster can be restored on other machines.
bool FailureDetector::may_return(MachineId id) const {
  const stored::Machine& machine = registry_.get_machines().at(id).record;
  const Duration answered_at = machines_.contains(id) ? machines_.at(id).answered_at.value_or(0s) : 0s;
  return !machine.address().empty() &&
         (machine.is_in_maintenance() || observed_time_ - answered_at < settings_.machine_grace_period);
}

size_t FailureDetector::count_unverified_machines() const {
  return std::ranges::count_if(registry_.get_machines(), [&](const auto& entry) {
    const auto evidence = machines_.find(entry.first);
    return !entry.second.record.is_silent() &&
           (evidence == machines_.end() || runtime_.now() >= evidence->second.verified_until);
  });
}

bool FailureDetector::is_disk_present(DiskId id) const {
  return disks_.contains(id) && is_recent(disks_.at(id).present_at);
}

Duration FailureDetector::get_remaining_grace(MachineId id) const {
  const auto machine = machines_.find(id);
  if (machine == machines_.end()) return settings_.machine_grace_period;
  const Duration silent_since = std::max(
      {machine->second.answered_at.value_or(Duration::zero()), mass_silence_at_, machine->second.in_maintenance_at});
  return std::max(Duration::zero(), silent_since + settings_.machine_grace_period - observed_time_);
}

Duration FailureDetector::get_remaining_grace(DiskId id) const {
  const Duration progressed_at = disks_.contains(id) ? disks_.at(id).progressed_at : observed_time_;
  return std::max(Duration::zero(), progressed_at + get_grace_period(registry_.get_disk(id)) - observed_time_);
}

// After a boot, a device may appear long after its node has started.
Duration FailureDetector::get_grace_period(const DiskRegistry::Disk& disk) const {
  const bool is_open = disk.record.start_id() == registry_.get_machines().at(disk.get_machine()).record.start_id();
  return (is_open ? 1 : 2) * settings_.disk_grace_period;
}

bool FailureDetector::is_recent(std::optional<Duration> time) const {
  return time && observed_time_ - *time < settings_.suspect_timeout;
}

bool FailureDetector::is_machine_silent(MachineId id) {
  if (is_recent(machines_[id].answered_at)) return false;
  return observed_time_ - interrupted_at_ > kReconnectPeriod || registry_.get_machines().at(id).record.is_silent();
}

// Machines whose disks have all failed are no longer part of the cluster for this rule.
void FailureDetector::update_mass_silence() {
  size_t machine_count = 0;
  size_t silent_count = 0;
  size_t unplanned_count = 0;  // The silent machines that are not in maintenance.
  size_t late_count = 0;       // The machines behind one partition do not become silent in the same tick.
  for (const auto& [id, machine] : registry_.get_machines()) {
    const auto is_failed = [&](DiskId disk) { return registry_.get_disk(disk).is_failed(); };
    if (std::ranges::all_of(machine.disks, is_failed)) continue;
    ++machine_count;
    if (is_machine_silent(id)) {
      ++silent_count;
      if (!machine.record.is_in_maintenance()) ++unplanned_count;
    } else if (observed_time_ - machines_[id].answered_at.value_or(observed_time_) >= settings_.suspect_timeout / 2) {
      ++late_count;
    }
  }
  if (silent_count > 0 && silent_count + late_count >= std::max<size_t>(kDataFragmentCount, machine_count / 2 + 1)) {
    majority_silence_at_ = observed_time_;
  }
  const auto is_mass = [&](size_t count) { return count > kMassSilenceMachineCount && count * 10 > machine_count; };
  is_mass_delay_ = is_mass(unplanned_count + late_count);
  const bool is_mass_silence = is_mass(unplanned_count);
  if (is_mass_silence && !is_mass_silence_) {
    runtime_.count_event("controller.mass_silence");
    runtime_.get_logger().warn("mass_silence silent_count={} machine_count={}", silent_count, machine_count);
  }
  is_mass_silence_ = is_mass_silence;
  if (is_mass_silence) mass_silence_at_ = observed_time_;
}

bool FailureDetector::may_be_cut_off() const {
  return majority_silence_at_ && observed_time_ - *majority_silence_at_ <= kReconnectPeriod;
}

void FailureDetector::update_readiness() {
  const auto has_up_disk = [&](const auto& entry) {
    return std::ranges::any_of(entry.second.disks,
                               [&](DiskId id) { return table_.find_disk(id)->state == wire::DISK_UP; });
  };
  table_.set_ready_for_initial_map(observed_time_ - last_registration_at_ >= settings_.registration_quiet_period &&
                                   std::ranges::count_if(registry_.get_machines(), has_up_disk) >=
                                       settings_.initial_machine_count);
}

void FailureDetector::evaluate_machine(MachineId id) {
  const bool is_silent = is_machine_silent(id);
  registry_.set_machine_silent(id, is_silent);
  for (const DiskId disk : registry_.get_machines().at(id).disks) {
    evaluate_disk(registry_.get_disk(disk), is_silent);
  }
}

void FailureDetector::evaluate_disk(const DiskRegistry::Disk& disk, bool is_machine_silent) {
  DiskEvidence& evidence = disks_[disk.get_id()];
  const std::optional<Duration> answered_at = machines_[disk.get_machine()].answered_at;
  // A disk's own silence is the time for which its machine went on answering without progress of the disk.
  const Duration stall_duration = answered_at.value_or(Duration::zero()) - evidence.progressed_at;
  const bool is_absent = is_recent(answered_at) && !is_recent(evidence.present_at);

  Suspicion suspicion = evidence.is_slow ? Suspicion::kSlow : Suspicion::kNone;
  if (is_machine_silent || is_absent || stall_duration > kStallTimeout) suspicion = Suspicion::kSilent;
  if (suspicion != disk.suspicion) registry_.set_suspicion(disk.get_id(), suspicion);
  if (suspicion != Suspicion::kSilent) evidence.responsive_at = observed_time_;
  const bool is_silence_long = observed_time_ - evidence.responsive_at > kBriefSilenceLimit;
  if (is_silence_long != disk.is_silence_long) registry_.set_silence_long(disk.get_id(), is_silence_long);
  if (const stored::Machine& machine = registry_.get_machines().at(disk.get_machine()).record;
      machine.is_in_maintenance()) {
    if (disk.record.start_id() != machine.start_id())
      evidence.progressed_at = observed_time_;  // It has not appeared yet.
    machines_[disk.get_machine()].in_maintenance_at = observed_time_;
  }
  if (disk.is_failed() || !table_.is_silence_trusted()) return;

  if (is_machine_silent && get_remaining_grace(disk.get_machine()) == Duration::zero()) {
    registry_.fail_disk(disk.get_id(),
                        fmt::format("its machine was silent for {:.0f} s", to_seconds(settings_.machine_grace_period)));
  } else if (suspicion != Suspicion::kNone && stall_duration > get_grace_period(disk)) {
    registry_.fail_disk(disk.get_id(), fmt::format("it was silent for {:.0f} s", to_seconds(get_grace_period(disk))));
  }
}

void FailureDetector::start_probes() {
  std::vector<MachineId> candidates;
  std::vector<MachineId> targets;
  for (const auto& [id, machine] : registry_.get_machines()) {
    const MachineEvidence& evidence = machines_[id];
    if (observed_time_ - evidence.heartbeat_at.value_or(Duration::zero()) < settings_.suspect_timeout / 2) {
      if (evidence.heartbeat_at) candidates.push_back(id);
    } else if (!evidence.is_probing && observed_time_ >= evidence.next_probe_at) {
      targets.push_back(id);
    }
  }
  for (const MachineId id : targets) {
    std::vector<MachineId> relays = {MachineId{}};  // No relay: the direct probe.
    if (machines_[id].last_relay != MachineId{}) relays.push_back(machines_[id].last_relay);
    for (size_t index = 0; index < kRandomRelayCount && !candidates.empty(); ++index) {
      relays.push_back(candidates[runtime_.generate_random() % candidates.size()]);
    }
    probes_.spawn(probe_machine(id, std::move(relays)));
  }
}

Task<> FailureDetector::probe_machine(MachineId id, std::vector<MachineId> relays) {
  machines_[id].is_probing = true;
  Event answered;
  TaskScope scope(runtime_);
  for (const MachineId relay : relays) {
    scope.spawn([&, relay]() -> Task<> {
      if (co_await send_probe(id, relay)) answered.set();
    });
  }
  co_await answered.wait(runtime_.now() + kProbeTimeout);
  machines_[id].is_probing = false;
  machines_[id].next_probe_at = observed_time_ + (is_machine_silent(id) ? kSilentProbeInterval : Duration::zero());
}

Task<bool> FailureDetector::send_probe(MachineId id, MachineId relay) {
  wire::ProbeNodeRequest request;
  if (relay != MachineId{}) request.set_address(table_.get_machine(id).address);
  const std::string address = table_.get_machine(relay != MachineId{} ? relay : id).address;
  const auto reply = co_await rpc_.call(kProbeNode, address, request, {.timeout = kProbeTimeout});
  if (!reply) co_return false;
  // The address may now belong to another node, so only the machine's own disks identify it.
  bool is_answered = reply->body.start_id() == registry_.get_machines().at(id).record.start_id();
  if (is_answered) machines_[id].start_probed_at = observed_time_;
  const auto has_sent_reply = [&](const auto& entry) {
    return entry.second.record.start_id() == reply->body.start_id();
  };
  if (!is_answered && std::ranges::any_of(registry_.get_machines(), has_sent_reply)) co_return false;
  for (const DiskId disk : list_healthy_disks(registry_, reply->body)) {
    if (!registry_.get_machines().at(id).disks.contains(disk)) continue;
    DiskEvidence& evidence = disks_[disk];
    evidence.present_at = evidence.progressed_at = observed_time_;
    // A reply also lists slow disks, unless they are hung. So it does not override a recent heartbeat.
    evidence.is_slow &= is_heartbeat_recent(id);
    is_answered = true;
  }
  if (!is_answered) co_return false;
  runtime_.count_event(relay == MachineId{} ? "controller.direct_probe_answered" : "controller.relayed_probe_answered");
  record_answer(id);
  machines_[id].last_relay = relay;
  co_return true;
}

}  // namespace strew
