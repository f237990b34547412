#include "controller/http/upgrade_api.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/version.h"
#include "protocol/conversions.h"
#include "protocol/view_methods.h"

namespace strew::api {
namespace {

constexpr Duration kVersionProbeTimeout = 2s;
constexpr size_t kMaxNamedBlockerCount = 10;

struct VersionedProcess {
  std::string role;
  std::string name;
  std::string version;  // Empty until it has reported in this term.
  ClusterVersionInterval cluster_versions;
};
using VersionedProcesses = std::vector<VersionedProcess>;

// Those that hold data or may write it, also if they are silent. Any other is checked when it registers.
VersionedProcesses list_nodes_and_gateways(const ControlState& state) {
  VersionedProcesses processes;
  const auto is_failed = [&](DiskId id) { return state.registry.get_disks().at(id).is_failed(); };
  for (const auto& [id, machine] : state.registry.get_machines()) {
    if (machine.record.is_silent() && std::ranges::all_of(machine.disks, is_failed)) continue;
    processes.push_back({"node", machine.record.name(), machine.version, from_wire(machine.record.cluster_versions())});
  }
  for (const auto& [id, journal] : state.journals.get_journals()) {
    if (!journal.is_open()) continue;
    const std::string& name = journal.record.gateway_name();
    processes.push_back({"gateway", name.substr(0, name.find('/')), journal.report ? journal.report->version() : "",
                         from_wire(journal.record.cluster_versions())});
  }
  return processes;
}

VersionedProcess describe_leader(const ControlState& state) {
  return {"controller", state.settings.name, get_version(), state.runtime.get_version_gate().get_supported_versions()};
}

// A controller that does not answer is left out. If it is too old, it stops when it reads the leader key.
Task<VersionedProcesses> probe_controllers(ControlState& state) {
  VersionedProcesses controllers = {describe_leader(state)};
  TaskScope probes(state.runtime);
  for (const std::string& address : state.settings.controller_addresses) {
    probes.spawn([&]() -> Task<> {
      const auto reply = co_await state.rpc.call(kProbeController, address, {}, {.timeout = kVersionProbeTimeout});
      if (!reply) co_return;
      controllers.push_back(
          {"controller", reply->body.name(), reply->body.version(), from_wire(reply->body.cluster_versions())});
    });
  }
  co_await probes.join();
  co_return controllers;
}

// It holds only until the next suspension, because a process may register then.
struct UpgradeAssessment {
  UpgradeAssessment(const ControlState& state, const VersionedProcesses& controllers)
      : processes(list_nodes_and_gateways(state)),
        active_version(state.registry.get_active_version()),
        target_version(active_version) {
    processes.insert(processes.end(), controllers.begin(), controllers.end());
    for (const VersionedProcess& process : processes)
      target_version = std::max(target_version, process.cluster_versions.max);
    for (const VersionedProcess& process : processes) {
      if (!process.cluster_versions.contains(target_version)) blockers.insert(process.role + " " + process.name);
    }
  }

  bool is_pending() const { return target_version > active_version; }
  std::string describe_blockers() const {
    const size_t omitted_count = blockers.size() - std::min(blockers.size(), kMaxNamedBlockerCount);
    return fmt::format("{}{}", fmt::join(blockers | std::views::take(kMaxNamedBlockerCount), ", "),
                       omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
  }

  VersionedProcesses processes;
  ClusterVersion active_version;
  ClusterVersion target_version;
  std::set<std::string> blockers;
};

Json describe_upgrade(const ControlState& state, const VersionedProcesses& controllers) {
  const UpgradeAssessment upgrade(state, controllers);
  std::map<std::tuple<std::string, ClusterVersion, ClusterVersion, std::string>, std::set<std::string>> names_by_group;
  for (const auto& [role, name, version, cluster_versions] : upgrade.processes) {
    names_by_group[{role, cluster_versions.max, cluster_versions.min, version}].insert(name);
  }
  Json groups = Json::array();
  for (const auto& [group, names] : names_by_group) {
    const auto& [role, max_version, min_version, version] = group;
    groups.push_back({{"role", role},
                      {"version", version},
                      {"min_cluster_version", min_version},
                      {"max_cluster_version", max_version},
                      {"count", names.size()},
                      {"names", names}});
  }
  return {{"active_version", upgrade.active_version},
          {"target_version", upgrade.target_version},
          {"can_finalize", upgrade.is_pending() && upgrade.blockers.empty()},
          {"blockers", upgrade.blockers},
          {"incompatible_processes", state.versions.list_incompatible_processes()},
          {"processes", groups}};
}

}  // namespace

Task<Result<Json>> handle_upgrade_query(ControlState& state) {
  const VersionedProcesses controllers = co_await probe_controllers(state);
  co_return describe_upgrade(state, controllers);
}

Task<Result<Json>> handle_upgrade_finalization(ControlState& state, Command& command) {
  const VersionedProcesses controllers = co_await probe_controllers(state);
  const auto finalize_upgrade = [&]() -> Result<> {
    const UpgradeAssessment upgrade(state, controllers);
    if (upgrade.is_pending() && !upgrade.blockers.empty()) {
      return make_error(ErrorCode::kConflict, "cluster version {} cannot be finalized: upgrade {}",
                        upgrade.target_version, upgrade.describe_blockers());
    }
    state.registry.raise_active_version(upgrade.target_version);
    return {};
  };
  CO_RETURN_IF_ERROR(command.apply(finalize_upgrade));
  co_return describe_upgrade(state, controllers);
}

std::vector<std::string> list_upgrade_notices(const ControlState& state) {
  std::vector<std::string> notices = state.versions.list_incompatible_processes();
  const UpgradeAssessment upgrade(state, {describe_leader(state)});
  const auto has_other_version = [](const VersionedProcess& process) {
    return !process.version.empty() && process.version != get_version();
  };
  if (upgrade.is_pending()) {
    notices.push_back(fmt::format("the upgrade to cluster version {} is not finalized: see `strew upgrade status`",
                                  upgrade.target_version));
  } else if (std::ranges::any_of(upgrade.processes, has_other_version)) {
    notices.emplace_back("the processes run different versions: see `strew upgrade status`");
  }
  return notices;
}

}  // namespace strew::api
