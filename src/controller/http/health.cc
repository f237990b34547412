#include "controller/http/health.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <ranges>

#include "controller/http/gateway_calls.h"
#include "controller/http/redundancy_bound.h"
#include "controller/http/report_coverage.h"
#include "controller/http/space_summary.h"
#include "controller/http/upgrade_api.h"
#include "controller/journals/recovery_remedy.h"
#include "controller/keys/plaintext_summary.h"
#include "controller/repair/repair_assessment.h"
#include "protocol/control_log.h"
#include "protocol/space_reserve.h"

namespace strew {
namespace {

constexpr size_t kMaxProblemsPerGroup = 50;
constexpr size_t kMaxListedDiskCount = 12;
constexpr size_t kParityCount = kFragmentCount - kDataFragmentCount;
constexpr Duration kMaxRequestWait = 3s;

std::string describe_names(std::string_view first_name, size_t count) {
  return count > 1 ? fmt::format("{} and {} more", first_name, count - 1) : std::string(first_name);
}

class HealthAssessment {
 public:
  HealthAssessment(const ControlState& state, AbsentClients absent_clients)
      : state_(state), absent_clients_(absent_clients) {}

  HealthReport assess() {
    if (const Result<> current = state_.store.check_current(); !current) {
      return {.health = Health::kUnavailable, .problems = {current.error().message}, .fault_count = 1};
    }
    for (const VolumeCatalog::Volume* volume : state_.losses.list_affected_volumes()) {
      add_problem(Health::kDegraded, "{}", describe_loss_problem(*volume));
    }
    for (const VolumeCatalog::Volume* volume : state_.losses.list_damaged_volumes()) {
      if (volume->get_record().loss().retained_serial() != 0) continue;
      add_problem(Health::kDegraded, "{}", describe_pending_rewrite(*volume));
    }
    if (const Result<> unwrapped = state_.data_keys.check_unwrapped(); !unwrapped) {
      add_problem(Health::kUnavailable, "{}", unwrapped.error().message);
    }
    check_machine_counts();
    check_tolerated_failures();
    check_unchecked_volumes();
    check_control_log();
    check_placement();
    for (const auto& [id, machine] : state_.registry.get_machines()) check_machine(id, machine);
    for (const auto& [id, journal] : state_.journals.get_journals()) check_journal(journal);
    check_gateways();
    check_down_gateways();
    check_control_plane();
    for (const std::string& conflict : state_.registry.list_rack_label_conflicts())
      add_problem(Health::kOk, "{}", conflict);
    for (const std::string& notice : list_rack_notices(state_)) add_problem(Health::kOk, "{}", notice);
    for (const std::string& notice : api::list_upgrade_notices(state_)) add_problem(Health::kOk, "{}", notice);
    if (const std::string notice = describe_plaintext(state_); !notice.empty()) add_problem(Health::kOk, "{}", notice);
    for (const auto& [address, refusal] : state_.detector.get_refusals()) {
      add_problem(Health::kOk, "the node at {} is refused: {}", address, refusal.cause);
    }

    mark_unconfirmed_outages();
    list_problems(std::move(causes_));
    list_problems(std::move(consequences_));
    report_.fault_count = report_.problems.size();
    list_problems(std::move(notices_));
    report_.is_writable &= report_.health < Health::kReadOnly;
    return report_;
  }

 private:
  struct Problem {
    Health health;
    std::string text;
  };

  // Adds a fault of one component. With Health::kOk it is only a notice.
  template <typename... Arguments>
  void add_problem(Health health, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    (health == Health::kOk ? notices_ : causes_)
        .push_back({health, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  // Adds an effect of faults on the data or on clients.
  template <typename... Arguments>
  void add_consequence(Health health, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    consequences_.push_back({health, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }

  // Silence shows an outage only if the leader would have heard the processes that run.
  void mark_unconfirmed_outages() {
    if (!summary_.has_map || (!state_.detector.may_be_cut_off() && !is_awaiting_machines_)) return;
    for (Problem& problem : consequences_) {
      if (problem.health < Health::kReadOnly) continue;
      problem.text.insert(0, "in the worst case, ");
      report_.is_health_known = false;
    }
    if (report_.is_health_known) return;
    const std::string text = state_.detector.may_be_cut_off()
                                 ? "most machines are silent: either they are down, or the leader is cut off from them "
                                   "and clients are unaffected"
                                 : "the leader is new, and has not heard every machine yet";
    causes_.insert(causes_.begin(), {Health::kDegraded, "health is unknown, because " + text});
  }

  // Each group has its own limit, so that many causes do not hide their consequences.
  void list_problems(std::vector<Problem> group) {
    std::ranges::stable_sort(group, std::greater(), &Problem::health);
    for (Problem& problem : group | std::views::take(kMaxProblemsPerGroup)) {
      report_.health = std::max(report_.health, problem.health);
      report_.problems.push_back(std::move(problem.text));
    }
    if (group.size() <= kMaxProblemsPerGroup) return;
    report_.problems.push_back(fmt::format("{} more problems are not shown", group.size() - kMaxProblemsPerGroup));
  }

  std::string describe_disk(DiskId id) const {
    const DiskRegistry::Disk& disk = state_.registry.get_disks().at(id);
    return fmt::format("disk {} ({} on {})", id, disk.record.path(), state_.disks.get_machine(disk.get_machine()).name);
  }

  // No grace period runs during a mass silence.
  std::string describe_grace(fmt::format_string<double> format, auto id) const {
    if (state_.detector.is_mass_silence()) return "";
    return fmt::format(format, to_seconds(state_.detector.get_remaining_grace(id)));
  }

  // Only a waiting write purges the trash, so an idle cluster stays in this state although it accepts writes.
  void report_lack_of_space(std::string_view cause) {
    if (!std::exchange(report_.has_free_space, false)) return;
    report_.is_full = !can_trash_make_room(state_);
    if (report_.is_full) {
      add_problem(Health::kReadOnly, "the cluster is full: {}: {}", cause, describe_space_remedies(state_));
    } else {
      add_problem(Health::kOk,
                  "the trash holds all remaining space, so the next write waits for some seconds while entries are "
                  "purged: {}",
                  describe_space_remedies(state_));
    }
  }

  void check_machine_counts() {
    std::set<MachineId> reachable_machines;
    std::set<MachineId> machines_with_space;
    for (const auto& [id, disk] : state_.disks.get_disks()) {
      if (disk.state == wire::DISK_FAILED || disk.is_silent) continue;
      if (disk.is_draining && !state_.is_disk_needed(id)) continue;
      reachable_machines.insert(disk.machine);
      const uint64_t required_bytes =
          get_reserved_bytes(disk.capacity_bytes, wire::TRAFFIC_CLIENT) + kMaxFragmentBlocks * kBlockBytes;
      if (disk.used_bytes + required_bytes <= disk.capacity_bytes) machines_with_space.insert(disk.machine);
    }
    if (!summary_.has_map && reachable_machines.size() >= state_.settings.initial_machine_count) {
      add_problem(Health::kUnavailable, "the cluster is starting: the first placement map is not ready yet");
    } else if (!summary_.has_map) {
      add_problem(Health::kUnavailable, "the cluster starts once {} machines have an up disk; {} have: start the nodes",
                  state_.settings.initial_machine_count, reachable_machines.size());
    } else if (reachable_machines.size() < kDataFragmentCount) {
      add_consequence(Health::kUnavailable,
                      "only {} machines have a working disk, and reads need {}: restore the others",
                      reachable_machines.size(), kDataFragmentCount);
    } else if (reachable_machines.size() < kWriteQuorum) {
      add_consequence(Health::kReadOnly, "only {} machines have a working disk, and writes need {}: restore the others",
                      reachable_machines.size(), kWriteQuorum);
    } else if (machines_with_space.size() < kWriteQuorum) {
      report_lack_of_space(
          fmt::format("{} machines have free space, and writes need {}", machines_with_space.size(), kWriteQuorum));
    }
    if (const Duration pause = state_.detector.get_overload_pause(); pause > state_.settings.suspect_timeout) {
      add_problem(Health::kDegraded, "the leader is overloaded, and has not checked for silent machines for {:.0f} s",
                  to_seconds(pause));
    }
    if (state_.detector.is_mass_silence()) {
      add_problem(Health::kDegraded,
                  "so many machines are silent that silence starts no repair: check the network and the power, and run "
                  "`strew machine fail` for those that will not return");
    }
  }

  void check_control_log() {
    if (!summary_.has_map) return;
    for (const std::string& problem : state_.holders.list_problems()) add_problem(Health::kDegraded, "{}", problem);
    const size_t holder_count = std::max<size_t>(kHolderCount, state_.store.get_holders().disks_size());
    if (!state_.verifier.is_verified()) {
      add_consequence(Health::kDegraded, "{}", state_.verifier.describe_missing_proof());
    } else if (const size_t copy_count = state_.holders.count_copies(); copy_count < holder_count) {
      add_consequence(Health::kDegraded, "{} of {} machines have a copy of the control state, and changes need {}",
                      copy_count, holder_count, get_holder_write_quorum(holder_count));
    }
  }

  void check_placement() {
    if (!summary_.has_map) return;
    if (summary_.max_unavailable_count > kFragmentCount - kDataFragmentCount) {
      add_consequence(Health::kUnavailable,
                      "some data cannot be read, because {} of its 12 fragments are unavailable: restore the silent or "
                      "failed disks",
                      summary_.max_unavailable_count);
    }
    if (!summary_.has_writable_range) {
      add_consequence(Health::kReadOnly,
                      "no range has {} working disks for new writes: restore the silent or failed disks", kWriteQuorum);
    }
    if (summary_.degraded_range_count > 0) {
      add_consequence(Health::kDegraded, "{} ranges lack full redundancy: see `strew repair status`",
                      summary_.degraded_range_count);
    } else if (!summary_.is_fully_redundant) {
      add_consequence(Health::kDegraded, "full redundancy is not confirmed for all ranges: see `strew repair status`");
    }
    if (summary_.over_rack_limit_range_count > 0) {
      add_consequence(Health::kDegraded, "{} ranges have more than {} fragments in one rack until they are rebalanced",
                      summary_.over_rack_limit_range_count, kMaxFragmentsPerRack);
    }
    if (summary_.is_short_of_space) {
      add_consequence(Health::kDegraded, "repair is short of space: {}", describe_space_remedies(state_));
    }
    if (summary_.is_short_of_machines) {
      add_consequence(Health::kDegraded,
                      "repair needs up disks on {} machines: add a machine, or replace the failed disks",
                      kFragmentCount);
    }
  }

  void check_machine(MachineId id, const DiskRegistry::Machine& machine) {
    const std::string& name = machine.record.name();
    std::vector<DiskId> remaining_disks;
    for (const DiskId disk : machine.disks) {
      const stored::Disk& record = state_.registry.get_disks().at(disk).record;
      if (record.failure().empty()) {
        remaining_disks.push_back(disk);
        if (record.is_draining()) check_drain(disk);
      } else {
        add_problem(summary_.is_fully_redundant ? Health::kOk : get_health_without({disk}), "{} has failed: {}; {}",
                    describe_disk(disk), record.failure(),
                    state_.placement.holds_data(disk)
                        ? "its fragments are not all rebuilt yet"
                        : "it holds no data and can be replaced, and `strew disk remove` deregisters it");
      }
    }
    for (const std::string& device : machine.unusable_devices) {
      add_problem(Health::kOk, "machine {} cannot use {}", name, device);
    }
    const bool is_in_maintenance = machine.record.is_in_maintenance();
    if (is_in_maintenance) {
      add_problem(machine.record.is_silent() ? get_health_without(remaining_disks) : Health::kOk,
                  "machine {} is in maintenance and {}: end it with `strew machine resume`", name,
                  machine.record.is_silent() ? "silent" : "running");
    }
    if (remaining_disks.empty() || (is_in_maintenance && machine.record.is_silent())) return;

    if (machine.record.is_silent()) {
      const Health health = get_health_without(remaining_disks);
      remaining_disks.resize(std::min(remaining_disks.size(), kMaxListedDiskCount));
      add_problem(health, "machine {} (disks {}) is silent: restart its node{}", name, fmt::join(remaining_disks, ", "),
                  describe_grace(", or its disks fail in {:.0f} s", id));
      return;
    }
    if (!state_.detector.has_reported(id)) {
      add_problem(Health::kDegraded, "machine {} has not reported to the new leader yet", name);
    } else if (!state_.detector.is_heartbeat_recent(id)) {
      add_problem(Health::kDegraded,
                  "machine {} answers probes but sends no heartbeat: check its route to the controllers", name);
    }
    if (const std::string cause = state_.slowness.get_cause(id); !cause.empty()) {
      add_problem(Health::kOk, "machine {} is slow and is avoided: {}", name, cause);
    }
    for (const DiskId disk : remaining_disks) {
      const DiskEntry& entry = *state_.disks.find_disk(disk);
      const DiskRegistry::Disk& registered = state_.registry.get_disks().at(disk);
      if (registered.is_out_of_space) {
        add_problem(Health::kOk, "{} counts as full: free space on the file system under it", describe_disk(disk));
      }
      // The state of a draining disk does not show that it is slow.
      if (registered.suspicion == Suspicion::kNone) {
        const std::string cause = state_.slowness.get_cause(disk);
        if (!cause.empty()) add_problem(Health::kOk, "{} is slow and is avoided: {}", describe_disk(disk), cause);
        continue;
      }
      const char* silence = registered.record.start_id() == machine.record.start_id() ? "hung" : "not open yet";
      add_problem(get_health_without({disk}), "{} is {}: check the device{}", describe_disk(disk),
                  entry.is_silent ? silence : "slow", describe_grace("; it fails in {:.0f} s without progress", disk));
    }
  }

  void check_drain(DiskId disk) {
    add_problem(Health::kOk, "{} {}", describe_disk(disk),
                state_.is_disk_needed(disk) ? "is draining" : "is drained: run `strew disk remove`");
  }

  Health get_health_without(const std::vector<DiskId>& disks) const {
    const auto holds_data = [&](DiskId disk) { return state_.placement.holds_data(disk); };
    return std::ranges::any_of(disks, holds_data) ? Health::kDegraded : Health::kOk;
  }

  void check_journal(const JournalTable::Journal& journal) {
    const std::string& name = journal.record.gateway_name();
    if (!journal.is_open()) {
      const JournalTable::Journal* recoverer = state_.journals.find_serving_journal(journal.get_id());
      add_consequence(Health::kDegraded, "journal {} of gateway {} is being recovered by {}{}", journal.get_id(), name,
                      recoverer != nullptr ? "gateway " + recoverer->record.gateway_name() : "no gateway: start one",
                      describe_recovery_remedy(journal.record, state_.disks));
      return;
    }
    const bool has_volumes = state_.catalog.has_volumes(journal.get_id());
    if (!state_.journals.is_gateway_up(journal)) return;
    const auto exceeds_rack_limit = [&](const wire::Lane& lane) { return state_.journals.exceeds_rack_limit(lane); };
    if (has_volumes && std::ranges::any_of(journal.record.lanes(), exceeds_rack_limit)) {
      add_consequence(Health::kDegraded, "the journal of gateway {} has a lane with more than {} disks in one rack",
                      name, kMaxFragmentsPerRack);
    }
    if (!journal.report) {
      if (has_volumes) add_problem(Health::kDegraded, "gateway {} has not reported to the new leader yet", name);
      return;
    }
    if (const Duration age = state_.detector.get_observed_time() - journal.heartbeat_at;
        has_volumes && age >= get_max_report_age(state_)) {
      add_problem(Health::kDegraded, "gateway {} last reported {:.0f} s ago, so its recent writes may lack fragments",
                  name, to_seconds(age));
    }
    if (!journal.report->connection_refusal().empty()) {
      add_problem(Health::kDegraded, "gateway {} refuses new connections: {}", name,
                  journal.report->connection_refusal());
    }
    check_requests(journal, "reads", &wire::VolumeClients::reads);
    check_requests(journal, "writes", &wire::VolumeClients::writes);
    if (journal.report->is_degraded()) {
      add_consequence(Health::kDegraded, "gateway {} is completing recent writes that have fewer than 12 fragments",
                      name);
    }
    for (const uint32_t id : journal.report->journal_disks()) {
      const DiskEntry* disk = state_.disks.find_disk(DiskId{id});
      if (disk == nullptr || disk->state == wire::DISK_UP || disk->state == wire::DISK_DRAINING) continue;
      add_consequence(Health::kDegraded, "the journal of gateway {} still depends on {}", name,
                      describe_disk(disk->id));
    }
  }

  void check_requests(const JournalTable::Journal& journal, std::string_view operation,
                      const wire::IoRates& (wire::VolumeClients::*get_rates)() const) {
    std::map<std::string, std::vector<std::string_view>> names_by_symptom;
    for (const auto& [id, clients] : journal.clients.get_reports()) {
      const wire::IoRates& rates = (clients.*get_rates)();
      const bool has_failed = rates.recent_failure_count() > 0;
      if (!has_failed && rates.longest_wait_seconds() < to_seconds(kMaxRequestWait)) continue;
      if (const VolumeCatalog::Volume* volume = state_.catalog.find_volume(id)) {
        const std::string symptom =
            has_failed ? "are failing" : fmt::format("wait for over {} s", kMaxRequestWait / 1s);
        names_by_symptom[symptom].push_back(volume->get_record().name());
      }
    }
    for (const auto& [symptom, names] : names_by_symptom) {
      add_consequence(Health::kDegraded, "{} of volume {} on gateway {} {}", operation,
                      describe_names(names.front(), names.size()), journal.record.gateway_name(), symptom);
    }
  }

  // A gateway's journal is deleted after its takeover, so this goes by the gateways' own records.
  void check_down_gateways() {
    std::set<std::string_view> up_names;
    std::set<std::string_view> needed_names;
    for (const auto& [id, journal] : state_.journals.get_journals()) {
      if (state_.journals.is_gateway_up(journal)) up_names.insert(journal.record.gateway_name());
      if (state_.catalog.has_volumes(id)) needed_names.insert(journal.record.gateway_name());
    }
    std::optional<std::map<std::string, size_t>> volume_counts;
    bool is_any_expected = false;
    for (const auto& [name, gateway] : state_.journals.get_gateways()) {
      if (gateway.is_in_maintenance()) {
        add_problem(Health::kOk, "gateway {} is in maintenance and {}: end it with `strew gateway resume`", name,
                    up_names.contains(name) ? "running" : "silent");
      }
      // NAME/N is a further thread of NAME, which may have restarted with fewer.
      const bool has_volumes = needed_names.contains(name);
      if (up_names.contains(name) || (!has_volumes && (name.contains('/') || gateway.is_in_maintenance()))) continue;
      const bool is_expected = has_volumes || absent_clients_ == AbsentClients::kCounted;
      is_any_expected |= is_expected;
      if (!volume_counts) volume_counts = count_disconnected_volumes();
      const size_t volume_count = (*volume_counts)[name];
      const bool is_needed = is_expected && (volume_count > 0 || has_volumes || (up_names.empty() && has_any_volume()));
      add_problem(
          is_needed ? Health::kDegraded : Health::kOk,
          "gateway {} is silent{}: restart it, check its route to the controllers, or run `strew gateway maintain`, or "
          "`strew gateway remove` if it is retired",
          name,
          volume_count > 0 ? fmt::format(", and its clients of {} volumes have not reconnected", volume_count) : "");
    }
    if (up_names.empty() && has_any_volume() && is_any_expected) {
      // The nodes report the lease renewals of a gateway that is cut off only from the controllers.
      const auto is_serving = [&](const auto& entry) {
        return entry.second.is_open() && state_.journals.reaches_write_quorum(entry.second);
      };
      if (std::ranges::any_of(state_.journals.get_journals(), is_serving)) return;
      add_consequence(Health::kUnavailable, "no gateway is up: start one");
    }
  }

  // Counts, by gateway name, the volumes that have a recorded client there and no connection to any gateway that is up.
  std::map<std::string, size_t> count_disconnected_volumes() const {
    std::map<std::string, size_t> counts;
    for (const auto& [volume_name, id] : state_.catalog.get_ids_by_name()) {
      if (!api::list_client_gateways(state_, id).empty()) continue;
      std::set<std::string> names;
      for (const auto& client : state_.catalog.find_volume(id)->durable.clients()) names.insert(client.gateway_name());
      for (const std::string& name : names) ++counts[name];
    }
    return counts;
  }

  bool has_any_volume() const { return !state_.catalog.get_ids_by_name().empty(); }

  // Health is degraded if one more failure would stop the control plane.
  void check_control_plane() {
    const auto check_group = [&](std::string_view role, const ControlPlaneMonitor::MemberGroup& group, size_t quorum) {
      for (const auto& [address, error] : group.errors) {
        if (error.code == ErrorCode::kCorrupt) {
          add_problem(Health::kDegraded, "the {} at {} is unusable, because {}", role, address, error.message);
          continue;
        }
        add_problem(group.count_up_members() > quorum ? Health::kOk : Health::kDegraded,
                    "the {} at {} does not answer ({}): restart it; {} of {} are up, and repair and takeovers need {}",
                    role, address, error.message, group.count_up_members(), group.member_count, quorum);
      }
    };
    const ControlPlaneMonitor::MemberGroup& members = state_.control_plane.get_store_members();
    check_group("controller", state_.control_plane.get_controllers(), 1);
    check_group("etcd member", members, members.member_count / 2 + 1);
  }

  void check_unchecked_volumes() {
    if (const std::set<VolumeId>& ids = state_.catalog.get_unchecked_volumes(); !ids.empty()) {
      add_consequence(Health::kDegraded,
                      "the last writes of volume {} may lack fragments until a gateway has checked them",
                      describe_names(state_.catalog.find_volume(*ids.begin())->get_record().name(), ids.size()));
    }
    if (const auto volumes = state_.losses.list_suspected_volumes(); !volumes.empty()) {
      add_consequence(Health::kDegraded,
                      "chunks of volume {} may be undecodable, and a gateway is to check those that are in use",
                      describe_names(volumes.front()->get_record().name(), volumes.size()));
    }
  }

  void check_tolerated_failures() {
    if (!summary_.has_map) return;
    const LostFragmentCounts lost = count_lost_fragments(state_, summary_);
    const size_t count = report_.tolerated_failure_count = kParityCount - std::min(lost.max_count, kParityCount);
    const bool is_known = report_.is_tolerated_failure_count_known =
        lost.reported_count >= kParityCount - count && !is_awaiting_machines_ &&
        (count == kParityCount || !state_.detector.may_be_cut_off());
    if (lost.max_count == 0 || summary_.max_unavailable_count > kParityCount) return;
    const std::string_view advice = count < 2 ? ": stop no machine" : "";
    if (!is_known && count == 0) {
      add_consequence(Health::kDegraded,
                      "the failures that the worst stripe survives are unknown until reports and checks are complete{}",
                      advice);
      return;
    }
    add_consequence(Health::kDegraded, "the worst stripe survives {}{} more {}{}", is_known ? "" : "at least ", count,
                    count == 1 ? "failure" : "failures", advice);
  }

  void check_gateways() {
    std::vector<std::string> blocked_gateways;
    bool has_full_gateway = false;
    bool may_take_writes = false;
    for (const auto& [id, journal] : state_.journals.get_journals()) {
      if (!state_.journals.is_gateway_up(journal)) continue;
      // A gateway also reports that it cannot write while its lane is merely slow.
      may_take_writes |=
          !journal.report || (journal.writable_at && journal.heartbeat_at - *journal.writable_at < kMaxRequestWait);
      if (!journal.report) continue;
      has_full_gateway |= journal.report->is_full();
      report_.is_writable |= journal.report->is_writable();
      if (!journal.report->is_writable()) blocked_gateways.push_back(journal.record.gateway_name());
    }
    // A client write needs free space on every up disk of a range, so a few full disks can refuse all writes.
    if (has_full_gateway) report_lack_of_space("every range has a full disk");
    for (const std::string& name : blocked_gateways) {
      add_consequence(report_.is_writable || may_take_writes ? Health::kDegraded : Health::kReadOnly,
                      "gateway {} cannot write to {} machines: check the nodes, their free space and the network", name,
                      kWriteQuorum);
    }
    for (const auto& [id, loss] : state_.journals.get_possible_losses()) {
      add_problem(
          Health::kDegraded,
          "journal {} of gateway {} may have lost writes: {}; check its volumes, then DELETE /v1/possible-losses", id,
          loss.gateway_name(), loss.description());
    }
  }

  const ControlState& state_;
  AbsentClients absent_clients_;
  const PlacementSummary summary_ = state_.placement.get_summary();
  const bool is_awaiting_machines_ = is_awaiting_machines(state_);
  HealthReport report_;
  std::vector<Problem> causes_;
  std::vector<Problem> consequences_;
  std::vector<Problem> notices_;
};

}  // namespace

std::string_view format_as(Health health) {
  constexpr std::array<std::string_view, 4> kNames = {"ok", "degraded", "read_only", "unavailable"};
  return kNames.at(std::to_underlying(health));
}

HealthReport assess_health(const ControlState& state, AbsentClients absent_clients) {
  return HealthAssessment(state, absent_clients).assess();
}

}  // namespace strew
