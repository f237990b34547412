#include "controller/http/upgrade_api.h"

#include <fmt/ranges.h>

#include <ranges>

#include "base/version.h"
#include "controller/http/process_list.h"

namespace strew::api {
namespace {

constexpr size_t kMaxNamedBlockerCount = 10;

// It holds only until the next suspension, because a process may register then.
struct UpgradeAssessment {
  UpgradeAssessment(const ControlState& state, const ReportedProcesses& controllers)
      : processes(list_nodes_and_gateways(state)),
        active_version(state.registry.get_active_version()),
        target_version(active_version) {
    processes.insert(processes.end(), controllers.begin(), controllers.end());
    for (const ReportedProcess& process : processes)
      target_version = std::max(target_version, process.cluster_versions.max);
    for (const ReportedProcess& process : processes) {
      if (!process.cluster_versions.contains(target_version)) blockers.insert(process.role + " " + process.name);
    }
  }

  bool is_pending() const { return target_version > active_version; }
  std::string describe_blockers() const {
    const size_t omitted_count = blockers.size() - std::min(blockers.size(), kMaxNamedBlockerCount);
    return fmt::format("{}{}", fmt::join(blockers | std::views::take(kMaxNamedBlockerCount), ", "),
                       omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
  }

  ReportedProcesses processes;
  ClusterVersion active_version;
  ClusterVersion target_version;
  std::set<std::string> blockers;
};

Json describe_upgrade(const ControlState& state, const ReportedProcesses& controllers) {
  const UpgradeAssessment upgrade(state, controllers);
  std::map<std::tuple<std::string, ClusterVersion, ClusterVersion, std::string>, std::set<std::string>> names_by_group;
  for (const auto& [role, name, version, cluster_versions, keys] : upgrade.processes) {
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
  const ReportedProcesses controllers = co_await probe_controllers(state);
  co_return describe_upgrade(state, controllers);
}

// A controller that does not answer is left out. If it is too old, it stops when it reads the leader key.
Task<Result<Json>> handle_upgrade_finalization(ControlState& state, Command& command) {
  const ReportedProcesses controllers = co_await probe_controllers(state);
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
  const auto has_other_version = [](const ReportedProcess& process) {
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
