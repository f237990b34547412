#include "controller/http/stop_check.h"

#include "controller/http/client_reports.h"
#include "controller/http/health.h"
#include "controller/membership/rack_limit.h"
#include "controller/repair/repair_assessment.h"
#include "protocol/control_log.h"

namespace strew::api {
namespace {

constexpr Duration kNodeConfirmationTimeout = 1500ms;
constexpr Duration kConfirmationPollInterval = 50ms;

// Health shows a stop only after suspect_timeout, in which a script could stop several machines. So this waits for a
// fresh report of every up disk, and returns one that has none.
Task<std::optional<DiskId>> find_unconfirmed_disk(const ControlState& state) {
  const Duration start_time = state.detector.get_observed_time();
  const auto is_unconfirmed = [&](const auto& entry) {
    const DiskEntry& disk = entry.second;
    return is_reachable(disk) && !state.detector.is_disk_present_since(disk.id, start_time);
  };
  for (Duration waited{};; waited += kConfirmationPollInterval) {
    const auto disk = std::ranges::find_if(state.disks.get_disks(), is_unconfirmed);
    if (disk == state.disks.get_disks().end()) co_return std::nullopt;
    if (waited >= kNodeConfirmationTimeout) co_return disk->first;
    co_await sleep_for(kConfirmationPollInterval);
  }
}

// Health covers the ranges that exceed the rack limit while it is in force.
void add_placement_objections(const ControlState& state, const std::set<MachineId>& machines,
                              std::vector<std::string>& objections) {
  if (machines.size() <= kMaxFragmentsPerRack) return;
  if (!RackLimit(state.disks).is_in_force()) {
    objections.push_back(fmt::format(
        "a stripe may have more than {} fragments in this rack, because the cluster has too few racks: stop one "
        "machine at a time",
        kMaxFragmentsPerRack));
    return;
  }
  for (const auto& [id, journal] : state.journals.get_journals()) {
    const auto exceeds_limit = [&](const wire::Lane& lane) { return state.journals.exceeds_rack_limit(lane); };
    if (!state.journals.is_gateway_up(journal) || std::ranges::none_of(journal.record.lanes(), exceeds_limit)) continue;
    objections.push_back(fmt::format("gateway {} is replacing a lane with more than {} disks in one rack",
                                     journal.record.gateway_name(), kMaxFragmentsPerRack));
  }
  const auto& holders = state.store.get_holders().disks();
  const size_t stopped_count = std::ranges::count_if(state.registry.get_disks(), [&](const auto& entry) {
    return machines.contains(entry.second.get_machine()) && std::ranges::count(holders, entry.second.record.uuid()) > 0;
  });
  if (const size_t quorum = get_holder_write_quorum(holders.size());
      stopped_count + quorum > static_cast<size_t>(holders.size())) {
    objections.push_back(fmt::format("it has {} of the {} copies of the control state, and changes need {}",
                                     stopped_count, holders.size(), quorum));
  }
}

}  // namespace

bool is_machine_needed(const ControlState& state, const DiskRegistry::Machine& machine) {
  return std::ranges::any_of(machine.disks, [&](DiskId id) {
    const DiskEntry& disk = *state.disks.find_disk(id);
    return disk.state != wire::DISK_FAILED && (!disk.is_draining || state.is_disk_needed(id));
  });
}

// Machines are never erased from the registry.
Task<std::vector<std::string>> list_stop_objections(const ControlState& state, std::set<MachineId> machines) {
  std::erase_if(machines,
                [&](MachineId id) { return !is_machine_needed(state, state.registry.get_machines().at(id)); });
  if (machines.empty()) co_return {};
  const Duration start_time = state.detector.get_observed_time();
  const std::optional<DiskId> unconfirmed_disk = co_await find_unconfirmed_disk(state);
  const std::optional<std::string> unconfirmed_gateway = co_await find_unconfirmed_gateway(state, start_time);
  HealthReport report = assess_health(state, AbsentClients::kIgnored);
  report.problems.resize(report.fault_count);
  for (const auto& [id, other] : state.registry.get_machines()) {
    if (machines.contains(id) || !is_machine_needed(state, other)) continue;
    if (other.record.is_in_maintenance())
      report.problems.push_back(fmt::format("machine {} is in maintenance", other.record.name()));
    if (state.slowness.has_failing_link(id))
      report.problems.push_back(fmt::format("machine {}: {}", other.record.name(), state.slowness.get_cause(id)));
  }
  for (const auto& [id, journal] : state.journals.get_journals()) {
    if (!state.journals.is_gateway_up(journal) || !journal.report || journal.report->unusable_machine_count() == 0)
      continue;
    report.problems.push_back(fmt::format("gateway {} can write to only {} machines", journal.record.gateway_name(),
                                          kFragmentCount - journal.report->unusable_machine_count()));
  }
  if (unconfirmed_gateway)
    report.problems.push_back(fmt::format("gateway {} has stopped reporting", *unconfirmed_gateway));
  if (unconfirmed_disk) {
    const MachineEntry& disk_machine = state.disks.get_machine(state.disks.find_disk(*unconfirmed_disk)->machine);
    report.problems.push_back(
        fmt::format("machine {} has stopped reporting disk {}", disk_machine.name, *unconfirmed_disk));
  }
  add_placement_objections(state, machines, report.problems);
  co_return report.problems;
}

}  // namespace strew::api
