#include "controller/http/control_plane_monitor.h"

#include "protocol/view_methods.h"

namespace strew {
namespace {

constexpr Duration kProbeInterval = 1s;

}  // namespace

void ControlPlaneMonitor::MemberGroup::record_probes(const std::vector<ProbeResult>& probes) {
  member_count = probes.size();
  for (const auto& [address, result] : probes) {
    if (result) {
      suspects.erase(address);
      errors.erase(address);
    } else if (!suspects.insert(address).second) {
      errors[address] = result.error();
    }
  }
}

ControlPlaneMonitor::ControlPlaneMonitor(Runtime& runtime, const ControllerSettings& settings, MetadataStore& metadata,
                                         RpcClient& rpc)
    : tasks_(runtime) {
  tasks_.spawn(probe_controllers(settings, rpc));
  tasks_.spawn(probe_store_members(metadata));
}

Task<> ControlPlaneMonitor::probe_controllers(const ControllerSettings& settings, RpcClient& rpc) {
  while (true) {
    co_await sleep_for(kProbeInterval);
    std::vector<ProbeResult> probes;
    for (const std::string& address : settings.controller_addresses) {
      const auto reply = co_await rpc.call(kProbeController, address, {}, {.timeout = kProbeInterval});
      probes.push_back({address, reply ? Result<>() : std::unexpected(reply.error())});
    }
    controllers_.record_probes(probes);
  }
}

Task<> ControlPlaneMonitor::probe_store_members(MetadataStore& metadata) {
  while (true) {
    co_await sleep_for(kProbeInterval);
    store_members_.record_probes(co_await metadata.probe_members());
  }
}

}  // namespace strew
