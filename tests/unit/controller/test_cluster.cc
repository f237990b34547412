#include "tests/unit/controller/test_cluster.h"

#include "base/scope_exit.h"
#include "chunk/map_relay.h"
#include "protocol/api_methods.h"
#include "protocol/control_log_methods.h"
#include "protocol/conversions.h"
#include "protocol/gateway_methods.h"
#include "protocol/journal_methods.h"
#include "protocol/membership_methods.h"
#include "protocol/node_methods.h"
#include "protocol/view_methods.h"
#include "protocol/volume_methods.h"

namespace strew {
namespace {

template <typename Response>
Task<Result<Message<Response>>> respond(Response response) {
  co_return Message<Response>{std::move(response)};
}

Task<Result<Message<wire::ProbeNodeResponse>>> answer_probe(ScriptedNode& node, RpcClient& rpc, std::string address) {
  if (!address.empty()) co_return co_await rpc.call(kProbeNode, address, {}, {.timeout = 500ms});
  wire::ProbeNodeResponse response;
  response.set_start_id(node.heartbeat.start_id());
  for (const auto& disk : node.heartbeat.disks()) {
    if (!disk.failure().empty() || (disk.is_slow() && node.are_slow_disks_hung)) continue;
    response.add_healthy_disks(disk.id());
    response.add_healthy_disk_uuids(disk.uuid());
  }
  co_return Message<wire::ProbeNodeResponse>{response};
}

void add_holder_handlers(RpcServer& server, ScriptedNode& node) {
  server.add_handler(kOpenControlLog, [&node](auto request) {
    const bool has_disk =
        std::ranges::count(node.heartbeat.disks(), request.body.disk(), &wire::NodeHeartbeatRequest::Disk::uuid) != 0;
    wire::ControlLogStatus status = has_disk ? node.control_logs[request.body.disk()] : wire::ControlLogStatus();
    status.set_session(1);
    return respond(status);
  });
  server.add_handler(kAppendControlLog, [&node](auto request) {
    const wire::ControlRecord& record = request.body.record();
    if (record.has_position()) *node.control_logs[request.body.disk()].mutable_position() = record.position();
    return respond(wire::AppendControlLogResponse());
  });
}

void apply_reply(wire::NodeHeartbeatRequest& heartbeat, const wire::NodeHeartbeatResponse& reply) {
  heartbeat.set_cluster_id(reply.cluster_id());
  heartbeat.set_control_version(std::max(heartbeat.control_version(), reply.control_version()));
  for (const auto& assignment : reply.disks()) {
    for (auto& disk : *heartbeat.mutable_disks()) {
      if (disk.uuid() != assignment.uuid() || disk.is_slow() || !disk.failure().empty()) continue;
      disk.set_id(assignment.id());
      disk.set_incarnation(assignment.incarnation());
      disk.set_generation(std::max(disk.generation(), assignment.min_generation()) + 1);
      disk.clear_start_generation();
    }
  }
}

}  // namespace

ControllerTest::~ControllerTest() {
  for (ScriptedGateway& gateway : gateways) gateway.process->crash();
  for (ScriptedNode& node : nodes) node.process->crash();
  for (ScriptedController& controller : controllers) controller.process->crash();
}

void ControllerTest::start_cluster(size_t machine_count, size_t disks_per_machine) {
  for (size_t index = controllers.size(); index < controller_settings.controller_addresses.size(); ++index) {
    start_controller(controllers.emplace_back(&simulator.add_process(fmt::format("c{}", index))));
  }
  for (size_t index = 0; index < machine_count; ++index) {
    ScriptedNode& node = nodes.emplace_back(&simulator.add_process(fmt::format("n{}", index)));
    node.heartbeat.set_machine_name(node.process->name);
    node.heartbeat.set_address(node.process->name + ":1");
    *node.heartbeat.mutable_cluster_versions() = to_wire(ClusterVersionInterval());
    for (size_t disk_index = 0; disk_index < disks_per_machine; ++disk_index) {
      wire::NodeHeartbeatRequest::Disk& disk = *node.heartbeat.add_disks();
      disk.set_uuid(fmt::format("uuid-{}-{}", index, disk_index));
      disk.set_path(fmt::format("/d{}", disk_index));
      disk.set_capacity_bytes(kGiB);
    }
    restart_node(node);
  }
  simulator.run_for(5s);
}

void ControllerTest::start_controller(ScriptedController& controller) {
  controller.process->spawn([this, &controller]() -> Task<> {
    ControllerSettings settings = controller_settings;
    settings.name = controller.process->name;
    settings.listen_address = settings.advertised_address = settings.name + ":1";
    Controller instance(*controller.process, metadata, settings);
    controller.controller = &instance;
    const ScopeExit clear_pointer([&] { controller.controller = nullptr; });
    controller.fatal_error = (co_await instance.run()).error();
  });
}

void ControllerTest::restart_node(ScriptedNode& node) {
  node.process->crash();
  node.heartbeat.set_start_id(simulator.get_random().generate());
  for (auto& disk : *node.heartbeat.mutable_disks()) {
    disk.set_start_generation(disk.generation());
    disk.clear_repair_read_bytes();
    disk.clear_repair_written_bytes();
  }
  node.process->spawn(run_node(node));
}

// The disks hold no chunks, so every repair request succeeds at once.
Task<> ControllerTest::run_node(ScriptedNode& node) {
  RpcClient rpc(*node.process, {});
  ControllerClient client(rpc, controller_settings.controller_addresses);
  MapRelay relay(*node.process, rpc, client);
  RpcServer server(*node.process, {});
  server.add_handler(kGetMapPage, std::bind_front(&MapRelay::get_page, &relay));
  server.add_handler(kProbeNode, [&](auto request) { return answer_probe(node, rpc, request.body.address()); });
  add_holder_handlers(server, node);
  server.add_handler(kMeasureRanges, [](auto) { return respond(wire::MeasureRangesResponse()); });
  server.add_handler(kDropFragments, [](auto) { return respond(wire::Empty()); });
  server.add_handler(kReconcile, [](auto) {
    wire::ReconcileResponse response;
    response.set_complete_mask(0xfff);
    return respond(response);
  });
  EXPECT_TRUE(server.listen(node.heartbeat.address()));
  for (;; co_await sleep_for(node.heartbeat_interval)) {
    node.reply = co_await client.call(kNodeHeartbeat, node.heartbeat);
    if (node.reply) apply_reply(node.heartbeat, *node.reply);
  }
}

ScriptedGateway& ControllerTest::start_gateway(const std::string& name) {
  wire::OpenJournalRequest request;
  *request.mutable_cluster_versions() = to_wire(ClusterVersionInterval());
  request.set_gateway_name(name);
  request.set_address(name + ":1");
  request.set_nbd_address(name + ":2");
  request.set_request_id(simulator.get_random().generate());
  ScriptedGateway& gateway = gateways.emplace_back(&simulator.add_process(name), call(kOpenJournal, request).value());
  gateway.heartbeat.set_journal(gateway.journal.id());
  gateway.heartbeat.set_is_writable(true);
  gateway.process->spawn(run_gateway(gateway));
  simulator.run_for(100ms);
  return gateway;
}

Task<> ControllerTest::run_gateway(ScriptedGateway& gateway) {
  RpcClient rpc(*gateway.process, {});
  ControllerClient client(rpc, controller_settings.controller_addresses);
  RpcServer server(*gateway.process, {});
  server.add_handler(kForward,
                     [](Message<wire::ForwardRequest> request) -> Task<Result<Message<wire::ForwardResponse>>> {
                       if (request.body.operation() == wire::ForwardRequest::READ_CLIENT_FLAG) co_return {};
                       co_return make_error(ErrorCode::kNotOwner, "a scripted gateway serves no volume");
                     });
  (void)server.listen(gateway.journal.address());  // An earlier start of the gateway may still listen.
  for (;; co_await sleep_for(250ms)) {
    gateway.reply = co_await client.call(kGatewayHeartbeat, gateway.heartbeat);
    if (!gateway.reply) continue;
    gateway.heartbeat.set_term(gateway.reply->term());
    gateway.heartbeat.set_catalog_cursor(gateway.reply->catalog_cursor());
    if (gateway.reply->has_catalog_changes()) ++gateway.catalog_change_count;
    std::ranges::copy(gateway.reply->volumes_to_attach(), std::back_inserter(gateway.offered_volumes));
  }
}

ScriptedController& ControllerTest::wait_for_leader() {
  const auto is_leader = [](const ScriptedController& candidate) {
    return candidate.controller != nullptr && candidate.controller->is_leader();
  };
  const bool has_leader = simulator.run_until([&] { return std::ranges::any_of(controllers, is_leader); }, 30s);
  STREW_CHECK(has_leader);
  return *std::ranges::find_if(controllers, is_leader);
}

void ControllerTest::restart_controllers() {
  for (ScriptedController& controller : controllers) controller.process->crash();
  for (ScriptedController& controller : controllers) start_controller(controller);
  wait_for_leader();
  simulator.run_for(100ms);
}

Result<nlohmann::json> ControllerTest::call_api(const std::string& method, const std::string& path,
                                                const nlohmann::json& body, uint64_t request_id) {
  wire::ApiRequest request;
  request.set_method(method);
  request.set_path(path);
  request.set_json(body.is_null() ? "" : body.dump());
  request.set_request_id(request_id);
  ASSIGN_OR_RETURN(const wire::ApiResponse reply, call(kApi, request));
  return nlohmann::json::parse(reply.json());
}

uint32_t ControllerTest::create_volume(const std::string& name) {
  return call_api("POST", "/v1/volumes", {{"name", name}, {"size_bytes", kGiB}}).value().at("id");
}

Result<wire::VolumeRecord> ControllerTest::move_volume(uint64_t caller, uint32_t volume, uint64_t from_journal,
                                                       uint32_t from_epoch, uint64_t to_journal,
                                                       const std::optional<std::string>& root) {
  wire::MoveVolumesRequest request;
  request.set_caller_journal(caller);
  wire::MoveVolumesRequest::Move& move = *request.add_moves();
  move.set_volume(volume);
  move.set_from_journal(from_journal);
  move.set_from_epoch(from_epoch);
  move.set_to_journal(to_journal);
  if (root) move.set_root(*root);
  ASSIGN_OR_RETURN(const wire::MoveVolumesResponse reply, call(kMoveVolumes, request));
  return reply.volumes(0);
}

}  // namespace strew
