// Real controllers on the simulator, with scripted nodes and gateways.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "controller/controller.h"
#include "protocol/control_log.pb.h"
#include "protocol/controller_client.h"
#include "protocol/journal_service.pb.h"
#include "protocol/membership_service.pb.h"
#include "rpc/server.h"
#include "runtime/simulator/metadata_store.h"
#include "runtime/simulator/simulator.h"

namespace strew {

struct ScriptedNode {
  SimulatedProcess* process = nullptr;
  wire::NodeHeartbeatRequest heartbeat;  // Tests edit it. A disk's generation advances unless it is slow or failed.
  Result<wire::NodeHeartbeatResponse> reply;
  std::map<std::string, wire::ControlLogStatus> control_logs;  // By UUID. Only the positions are kept.
  Duration heartbeat_interval = 500ms;
  bool are_slow_disks_hung = true;  // A probe's reply omits only hung disks.

  wire::NodeHeartbeatRequest::Disk& get_disk(int index = 0) { return *heartbeat.mutable_disks(index); }
};

struct ScriptedController {
  SimulatedProcess* process = nullptr;
  Controller* controller = nullptr;  // Null while it is not running.
  std::optional<Error> fatal_error;
};

struct ScriptedGateway {
  SimulatedProcess* process = nullptr;
  wire::JournalRecord journal;
  wire::GatewayHeartbeatRequest heartbeat;
  Result<wire::GatewayHeartbeatResponse> reply;
  int catalog_change_count = 0;
  std::vector<uint32_t> offered_volumes;
};

class ControllerTest : public testing::Test {
 protected:
  ~ControllerTest() override;

  // Starts three controllers and the nodes, and runs until the first map exists.
  void start_cluster(size_t machine_count = 14, size_t disks_per_machine = 2);
  void start_controller(ScriptedController& controller);
  // Starts the node with a new start ID, as after a reboot.
  void restart_node(ScriptedNode& node);
  // Opens a journal and sends its heartbeats.
  ScriptedGateway& start_gateway(const std::string& name);
  ScriptedController& wait_for_leader();
  // Crashes and restarts all controllers, so that the next leader has only the metadata store.
  void restart_controllers();

  template <typename Request, typename Response>
  Result<Response> call(Method<Request, Response> method, const Request& request) {
    return client_process.run(leader_client.call(method, request));
  }
  Result<nlohmann::json> call_api(const std::string& method, const std::string& path, const nlohmann::json& body = {},
                                  uint64_t request_id = 0);
  nlohmann::json get_json(const std::string& path) { return call_api("GET", path).value(); }
  nlohmann::json get_disk(uint32_t id) { return get_json("/v1/disks").at(id - 1); }
  std::string get_disk_state(uint32_t id) { return get_disk(id).at("state"); }
  std::string get_health() { return get_json("/v1/status").at("health"); }
  std::string get_problems() { return get_json("/v1/status").at("problems").dump(); }
  uint32_t create_volume(const std::string& name);
  Result<wire::VolumeRecord> move_volume(uint64_t caller, uint32_t volume, uint64_t from_journal, uint32_t from_epoch,
                                         uint64_t to_journal, const std::optional<std::string>& root = std::nullopt);
  uint64_t count_events(const std::string& event) { return simulator.get_event_count("controller." + event); }

  Simulator simulator{1};
  SimulatedMetadataStore metadata{simulator};
  ControllerSettings controller_settings{.controller_addresses = {"c0:1", "c1:1", "c2:1"},
                                         .placement = {.ranges_per_disk = 24}};
  std::deque<ScriptedController> controllers;
  std::deque<ScriptedNode> nodes;
  std::deque<ScriptedGateway> gateways;
  SimulatedProcess& client_process = simulator.add_process("client");
  RpcClient client_rpc{client_process, {}};
  ControllerClient leader_client{client_rpc, controller_settings.controller_addresses};

 private:
  Task<> run_node(ScriptedNode& node);
  Task<> run_gateway(ScriptedGateway& gateway);
};

MATCHER_P(has_error_code, code, "") { return !arg.has_value() && arg.error().code == code; }

}  // namespace strew
