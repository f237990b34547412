#include "tests/simulation/harness/cluster.h"

#include "base/scope_exit.h"
#include "protocol/api_methods.h"
#include "protocol/volume_credential.h"

namespace strew {
namespace {

constexpr Duration kSimulatedWriteTimeout = 8s;

using Role = ClusterMember::Role;

}  // namespace

std::vector<std::string> list_controller_addresses(const ClusterSettings& settings) {
  std::vector<std::string> addresses(settings.controller_count);
  for (size_t index = 0; index < addresses.size(); ++index) addresses[index] = fmt::format("controller{}:1", index);
  return addresses;
}

std::string get_process_name(const nlohmann::json& disk) {
  const std::string machine_name = disk.at("machine");
  return machine_name.substr(0, machine_name.find('.'));
}

NodeSettings make_small_node_settings() {
  NodeSettings settings;
  settings.sweep_interval = 3s;
  settings.sweep_rotation_interval = 20s;
  settings.disk.discard_interval = 500ms;
  settings.disk.tombstone_lifetime = 10s;
  settings.disk.min_checkpoint_interval_bytes = 64 * kKiB;
  return settings;
}

GatewaySettings make_small_gateway_settings() {
  GatewaySettings settings;
  settings.write_timeout = kSimulatedWriteTimeout;
  settings.volume.journal.max_length_bytes = 2 * kMiB;
  // Most takeovers then read on demand.
  settings.volume.journal.recovery_cache_bytes = 128 * kKiB;
  settings.volume.journal.max_adopted_bytes = kMiB;
  settings.volume.journal.max_batch_bytes = 256 * kKiB;
  settings.volume.journal.max_inline_data_bytes = 0;  // Tests damage the coded batches of single blocks.
  settings.volume.journal.max_low_rate_data_bytes = 0;
  settings.volume.journal.incomplete_batch_timeout = 3s;
  settings.volume.chunk_blocks = 128;
  settings.volume.direct_write_bytes = 128 * kKiB;
  settings.volume.merge_threshold_bytes = 128 * kKiB;
  settings.volume.journal.min_pipelined_batch_bytes = 8 * kKiB;
  settings.volume.max_carried_bytes = 32 * kKiB;
  settings.volume.index_memory_bytes = 16 * kKiB;
  settings.volume.index_page_extents = 16;
  settings.volume.index_segment_extents = 32;
  settings.volume.min_merged_extents = 48;
  settings.volume.idle_timeout = 5s;
  settings.volume.merge_age = 3s;
  settings.volume.prompt_sweep_interval = 3s;
  settings.volume.sweep_interval = 20s;
  return settings;
}

ControllerSettings make_small_controller_settings() {
  ControllerSettings settings;
  settings.placement.ranges_per_disk = 24;
  settings.disk_grace_period = 6s;
  settings.machine_grace_period = 12s;
  settings.detached_volume_timeout = 3s;
  settings.write_timeout = kSimulatedWriteTimeout;
  settings.placement.rebalance_delay = 1s;
  settings.placement.ranges_per_page = 16;
  settings.placement.min_log_range_count = 16;
  return settings;
}

SimulatedCluster::SimulatedCluster(uint64_t seed, ClusterSettings settings)
    : settings_(std::move(settings)),
      simulator_(seed, settings_.simulator),
      monitor_(simulator_, [this](std::string message) { report_violation(std::move(message)); }),
      admin_(simulator_.add_process("admin")),
      admin_rpc_(admin_, kSimulatedClusterKey),
      admin_controller_(admin_rpc_, list_controller_addresses(settings_)) {
  add_members(Role::kController, "controller", settings_.controller_count);
  add_members(Role::kNode, "node", settings_.machine_count);
  add_members(Role::kGateway, "gateway", settings_.gateway_count);
  for (size_t index = 0; index < settings_.machine_count * settings_.disks_per_machine; ++index) {
    replace_disk(get_node(index / settings_.disks_per_machine), index % settings_.disks_per_machine);
  }
  simulator_.get_network().set_connection_observer([this](const SimulatedHost& client, const SimulatedHost& server) {
    const bool is_client_write_path = client.name.starts_with("gateway") && server.name.starts_with("node");
    return is_client_write_path ? monitor_.observe_connection(server.index) : nullptr;
  });
}

SimulatedCluster::~SimulatedCluster() {
  for (ClusterMember& member : members_) member.process.crash();
}

void SimulatedCluster::add_members(Role role, std::string_view name_prefix, size_t count) {
  for (size_t index = 0; index < count; ++index) {
    members_.push_back({role, simulator_.add_process(fmt::format("{}{}", name_prefix, index))});
  }
}

Result<> SimulatedCluster::bring_up(GatewayClient client) {
  add_gateway_client(std::move(client));
  start_all();
  RETURN_IF_ERROR(wait_until(
      [this]() -> Result<> {
        ASSIGN_OR_RETURN(const nlohmann::json status, call_api("GET", "/v1/status"));
        if (status.value("is_writable", false)) return {};
        return make_error(ErrorCode::kUnavailable, "the new cluster is not writable: {}", status.dump());
      },
      60s, 250ms));
  for (size_t index = 0; index < settings_.volume_count; ++index) {
    const std::string name = fmt::format("volume{}", index);
    ASSIGN_OR_RETURN(const nlohmann::json volume,
                     call_api("POST", "/v1/volumes", {{"name", name}, {"size_bytes", settings_.volume_bytes}}));
    volumes_.push_back({VolumeId{volume.at("id").get<uint32_t>()}, name, volume.at("export_name")});
  }
  return {};
}

void SimulatedCluster::start(ClusterMember& member) {
  if (std::exchange(member.is_running, true)) return;
  admin_.get_logger().info("process_start name={}", member.process.name);
  member.process.get_version_gate().reset(member.cluster_versions);
  member.exit_error.reset();
  switch (member.role) {
    case Role::kNode:
      return member.process.spawn(run_node(member));
    case Role::kGateway:
      return member.process.spawn(run_gateway(member));
    case Role::kController:
      return member.process.spawn(run_controller(member));
  }
}

void SimulatedCluster::start_all() {
  for (ClusterMember& member : members_) start(member);
}

void SimulatedCluster::crash(ClusterMember& member, bool is_power_loss) {
  admin_.get_logger().info("process_crash name={} is_power_loss={}", member.process.name, is_power_loss);
  member.is_running = false;
  if (is_power_loss) {
    member.process.cut_power();
  } else {
    member.process.crash();
  }
}

void SimulatedCluster::replace_disk(ClusterMember& node, size_t disk_index) {
  if (node.is_running) crash(node);
  insert_disk(node, disk_index);
}

void SimulatedCluster::insert_disk(ClusterMember& node, size_t disk_index) {
  node.process.add_disk(get_disk_path(disk_index), settings_.disk_bytes);
  observe_disk(node, disk_index);
}

void SimulatedCluster::swap_disks(ClusterMember& first_node, ClusterMember& second_node) {
  SimulatedDisk& first_disk = get_disk(first_node, 0);
  first_node.process.attach_disk(get_disk_path(0), get_disk(second_node, 0));
  second_node.process.attach_disk(get_disk_path(0), first_disk);
  observe_disk(first_node, 0);
  observe_disk(second_node, 0);
}

void SimulatedCluster::observe_disk(const ClusterMember& node, size_t disk_index) {
  SimulatedDisk& disk = get_disk(node, disk_index);
  monitor_.observe_disk_move(node.process.index, disk);
  disk.set_write_observer([this, &node, &disk](uint64_t /*offset*/, const Buffer& data) {
    monitor_.observe_device_write(node.process.index, disk, data.span());
  });
}

Result<nlohmann::json> SimulatedCluster::call_api(std::string method, std::string path, const nlohmann::json& body) {
  return admin_.run(send_api_request(std::move(method), std::move(path), body));
}

Task<Result<nlohmann::json>> SimulatedCluster::send_api_request(std::string method, std::string path,
                                                                nlohmann::json body) {
  wire::ApiRequest request;
  request.set_method(std::move(method));
  request.set_path(std::move(path));
  request.set_request_id(admin_.generate_random());
  if (!body.is_null()) request.set_json(body.dump());
  CO_ASSIGN_OR_RETURN(const wire::ApiResponse response, co_await admin_controller_.call(kApi, request));
  co_return nlohmann::json::parse(response.json());
}

Result<> SimulatedCluster::wait_until(const std::function<Result<>()>& check, Duration timeout, Duration interval) {
  const Duration deadline = simulator_.get_time() + timeout;
  while (true) {
    Result<> result = check();
    RETURN_IF_ERROR(check_no_violation());
    if (result || simulator_.get_time() >= deadline) return result;
    simulator_.run_for(interval);
  }
}

void SimulatedCluster::report_violation(std::string message) {
  admin_.get_logger().error("violation message={}", message);
  if (violation_)
    violation_ = make_error(ErrorCode::kDataLoss, "at {:.6f} s: {}", to_seconds(simulator_.get_time()), message);
}

ClusterMember& SimulatedCluster::find_member(std::string_view name) {
  const auto found = std::ranges::find_if(members_, [&](const auto& member) { return member.process.name == name; });
  STREW_CHECK(found != members_.end());
  return *found;
}

ClusterMember& SimulatedCluster::find_leader() {
  return find_member(call_api("GET", "/v1/status").value().at("leader").get<std::string>());
}

ClusterMember& SimulatedCluster::get_member(Role role, size_t index) {
  return *(std::ranges::find(members_, role, &ClusterMember::role) + static_cast<ptrdiff_t>(index));
}

SimulatedDisk& SimulatedCluster::get_disk(const ClusterMember& node, size_t disk_index) {
  return node.process.get_disk(get_disk_path(disk_index));
}

template <typename RoleSettings>
RoleSettings SimulatedCluster::complete_settings(RoleSettings settings, const ClusterMember& member) const {
  settings.name = member.process.name;
  settings.listen_address = settings.advertised_address = settings.name + ":1";
  settings.cluster_key = kSimulatedClusterKey;
  settings.data_key_store = member.data_key_store;
  settings.controller_addresses = list_controller_addresses(settings_);
  return settings;
}

Task<> SimulatedCluster::run_node(ClusterMember& member) {
  NodeSettings settings = complete_settings(settings_.node, member);
  for (size_t index = 0; index < settings_.disks_per_machine; ++index) {
    settings.disk_paths.push_back(get_disk_path(index));
  }
  if (settings_.rack_count != 0) settings.rack = fmt::format("rack{}", member.process.index % settings_.rack_count);
  if (member.rename_count != 0) settings.name += fmt::format(".{}", member.rename_count);
  settings.bulk_thread_count = 1 + member.process.index % 2;
  settings.latency_thread_count = 1 + member.process.index % 3;
  Node node(member.process, std::move(settings));
  member.node = &node;
  const ScopeExit clear_node([&] { member.node = nullptr; });
  handle_exit(member, co_await node.run());
}

Task<> SimulatedCluster::run_gateway(ClusterMember& member) {
  GatewaySettings settings = complete_settings(settings_.gateway, member);
  settings.nbd_listen_address = get_nbd_listen_address(member);
  settings.nbd_advertised_address =
      fmt::format("{}{}:10809", settings_.has_tls_gateways ? kTlsAddressPrefix : "", settings.name);
  if (settings_.has_nvme) settings.nvme.listen_address = settings.nvme.advertised_address = settings.name + ":4420";
  Gateway gateway(member.process, std::move(settings));
  member.gateway = &gateway;
  TaskScope clients(member.process);
  for (const GatewayClient& client : clients_) clients.spawn(client(member.process, gateway.get_session_provider()));
  handle_exit(member, co_await gateway.run());
}

Task<> SimulatedCluster::run_controller(ClusterMember& member) {
  ControllerSettings settings = complete_settings(settings_.controller, member);
  settings.initial_machine_count = settings_.machine_count;
  Controller controller(member.process, metadata_, std::move(settings));
  handle_exit(member, co_await controller.run());
}

void SimulatedCluster::handle_exit(ClusterMember& member, const Result<>& result) {
  member.is_running = false;
  if (!result && result.error().message.starts_with("this controller supports")) {
    member.exit_error = result.error();
    if (settings_.has_mixed_builds) return;
  }
  admin_.count_event("cluster.process_exit");
  report_violation(fmt::format("{} exited: {}", member.process.name, result ? "no error" : result.error().message));
}

}  // namespace strew
