#include "controller/http/key_api.h"

#include "controller/http/gateway_calls.h"
#include "controller/http/process_list.h"
#include "protocol/nvme_methods.h"
#include "protocol/volume_credential.h"

namespace strew::api {
namespace {

std::string format_key_id(uint32_t id) { return fmt::format("{:08x}", id); }

// A gateway key is shown as the cluster key that it derives from, if the leader has that.
std::string describe_key(const KeySet& leader_keys, const wire::KeyReport& report, int index) {
  if (index >= report.key_ids_size()) return index == 0 ? "unknown" : "";
  for (const Secret& key : leader_keys.list_keys()) {
    const Secret derived_key = derive_gateway_key(key, GatewayKeyId{report.gateway_key_id()});
    if (compute_key_id(derived_key) == report.key_ids(index)) return format_key_id(compute_key_id(key));
  }
  return report.gateway_key_id() == 0 ? format_key_id(report.key_ids(index)) : "unknown";
}

// Returns the volumes with credentials that end with the previous key.
Json list_outdated_credentials(const ControlState& state, const KeySet& keys) {
  Json names = Json::array();
  if (!keys.other || keys.is_other_next) return names;
  const uint32_t active_id = compute_key_id(keys.active);
  const auto is_outdated = [&](uint64_t id) { return VolumeCredential::get_key_id(id) != active_id; };
  const auto has_outdated_secrets = [&](const wire::HostAttachment& attachment) {
    return attachment.unauthenticated_address().empty() && attachment.secret_key_id() != active_id;
  };
  for (const auto& [name, id] : state.catalog.get_ids_by_name()) {
    const wire::VolumeRecord& record = state.catalog.find_volume(id)->get_record();
    if (std::ranges::any_of(record.credential_ids(), is_outdated) ||
        std::ranges::any_of(record.host_attachments(), has_outdated_secrets)) {
      names.push_back(name);
    }
  }
  return names;
}

struct OutdatedHosts {
  std::set<std::string> host_nqns;
  std::set<std::string> silent_gateway_names;
};

// Linux reconnects with the secret that its controller has, whatever secret an attach has returned since.
Task<OutdatedHosts> fetch_outdated_hosts(ControlState& state, KeySet keys) {
  OutdatedHosts hosts;
  if (!keys.other || keys.is_other_next || state.registry.get_active_version() < kSecondClusterVersion) co_return hosts;
  wire::ListOutdatedHostsRequest request;
  request.set_active_key_id(compute_key_id(keys.active));
  const auto query_thread = [&](std::string gateway_name, std::string address) -> Task<> {
    const auto reply = co_await state.rpc.call(kListOutdatedHosts, address, request, {.timeout = kOwnerCallTimeout});
    if (reply) {
      hosts.host_nqns.insert(reply->body.host_nqns().begin(), reply->body.host_nqns().end());
    } else {
      hosts.silent_gateway_names.insert(gateway_name);
    }
  };
  TaskScope calls(state.runtime);
  for (const auto& [id, journal] : state.journals.get_journals()) {
    const std::string name = journal.record.gateway_name().substr(0, journal.record.gateway_name().find('/'));
    const auto gateway = state.journals.get_gateways().find(name);
    if (journal.is_open() && gateway != state.journals.get_gateways().end() && !gateway->second.nvme_address().empty())
      calls.spawn(query_thread(name, journal.record.address()));
  }
  co_await calls.join();
  co_return hosts;
}

// The disks that may still hold a wrapping of the data key by a retired cluster key.
Json list_unerased_disks(const ControlState& state) {
  const uint64_t retirement_id = state.data_keys.get_retirement_id();
  Json ids = Json::array();
  for (const auto& [id, disk] : state.registry.get_disks()) {
    if (retirement_id != 0 && disk.key_retirement_id != retirement_id && !disk.record.is_removed())
      ids.push_back(disk.record.id());
  }
  return ids;
}

Json describe_gateway_key(const stored::GatewayKey& key) {
  return {{"name", key.name()},
          {"id", format_key_id(key.id())},
          {"is_revoked", key.is_revoked()},
          {"created_unix_seconds", key.created_unix_seconds()}};
}

}  // namespace

Task<Result<Json>> handle_key_query(ControlState& state) {
  std::vector<std::string> silent_addresses;
  ReportedProcesses processes = co_await probe_controllers(state, &silent_addresses);
  for (const std::string& address : silent_addresses) processes.push_back({"controller", address});
  std::ranges::move(list_nodes_and_gateways(state), std::back_inserter(processes));
  const KeySet keys = state.settings.cluster_key.get_keys();
  const OutdatedHosts hosts = co_await fetch_outdated_hosts(state, keys);
  std::map<std::array<std::string, 3>, std::set<std::string>> names_by_group;
  for (const ReportedProcess& process : processes) {
    names_by_group[{process.role, describe_key(keys, process.keys, 0), describe_key(keys, process.keys, 1)}].insert(
        process.name);
  }
  Json groups = Json::array();
  for (const auto& [group, names] : names_by_group) {
    const auto& [role, active_key, other_key] = group;
    groups.push_back({{"role", role},
                      {"active_key", active_key},
                      {"other_key", other_key},
                      {"count", names.size()},
                      {"names", names}});
  }
  Json gateway_keys = Json::array();
  for (const auto& [id, key] : state.gateway_keys.get_keys()) gateway_keys.push_back(describe_gateway_key(key));
  co_return Json{{"active_key", format_key_id(compute_key_id(keys.active))},
                 {"processes", groups},
                 {"volumes_with_previous_credentials", list_outdated_credentials(state, keys)},
                 {"nvme_hosts_with_previous_secrets", hosts.host_nqns},
                 {"silent_nvme_gateways", hosts.silent_gateway_names},
                 {"disks_with_retired_key", list_unerased_disks(state)},
                 {"gateway_keys", gateway_keys}};
}

Task<Result<Json>> handle_gateway_key_issue(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const std::string name, get_name_field(command.get_body()));
  CO_RETURN_IF_ERROR(
      command.apply([&] { return state.gateway_keys.issue_key(name, command.get_request().unix_seconds()); }));
  CO_ASSIGN_OR_RETURN(const stored::GatewayKey key, state.gateway_keys.get_key(name));
  co_return describe_gateway_key(key);
}

Task<Result<Json>> handle_gateway_key_revocation(ControlState& state, Command& command) {
  co_return command.apply_deletion([&]() -> Result<Json> {
    ASSIGN_OR_RETURN(const stored::GatewayKey key, state.gateway_keys.revoke_key(command.get_parameters().name));
    return describe_gateway_key(key);
  });
}

}  // namespace strew::api
