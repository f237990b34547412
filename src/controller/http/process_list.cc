#include "controller/http/process_list.h"

#include "base/version.h"
#include "protocol/conversions.h"
#include "protocol/key_methods.h"
#include "protocol/view_methods.h"

namespace strew::api {
namespace {

constexpr Duration kControllerProbeTimeout = 2s;

}  // namespace

ReportedProcesses list_nodes_and_gateways(const ControlState& state) {
  ReportedProcesses processes;
  const auto is_failed = [&](DiskId id) { return state.registry.get_disks().at(id).is_failed(); };
  for (const auto& [id, machine] : state.registry.get_machines()) {
    if (machine.record.is_silent() && std::ranges::all_of(machine.disks, is_failed)) continue;
    processes.push_back(
        {"node", machine.record.name(), machine.version, from_wire(machine.record.cluster_versions()), machine.keys});
  }
  for (const auto& [id, journal] : state.journals.get_journals()) {
    if (!journal.is_open()) continue;
    const std::string& name = journal.record.gateway_name();
    processes.push_back({"gateway", name.substr(0, name.find('/')), journal.report ? journal.report->version() : "",
                         from_wire(journal.record.cluster_versions()),
                         journal.report ? journal.report->keys() : wire::KeyReport()});
  }
  return processes;
}

ReportedProcess describe_leader(const ControlState& state) {
  return {"controller", state.settings.name, get_version(), state.runtime.get_version_gate().get_supported_versions(),
          make_key_report(state.settings.cluster_key)};
}

Task<ReportedProcesses> probe_controllers(ControlState& state, std::vector<std::string>* silent_addresses) {
  ReportedProcesses controllers = {describe_leader(state)};
  TaskScope probes(state.runtime);
  for (const std::string& address : state.settings.controller_addresses) {
    probes.spawn([&]() -> Task<> {
      const auto reply = co_await state.rpc.call(kProbeController, address, {}, {.timeout = kControllerProbeTimeout});
      if (!reply && silent_addresses != nullptr) silent_addresses->push_back(address);
      if (!reply) co_return;
      controllers.push_back({"controller", reply->body.name(), reply->body.version(),
                             from_wire(reply->body.cluster_versions()), reply->body.keys()});
    });
  }
  co_await probes.join();
  co_return controllers;
}

}  // namespace strew::api
