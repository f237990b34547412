// A whole cluster of the real roles in one simulator, with sizes and periods small enough that every path runs.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <ranges>
#include <string>
#include <vector>

#include "controller/controller.h"
#include "gateway/gateway.h"
#include "node/node.h"
#include "protocol/controller_client.h"
#include "protocol/data_key_store.h"
#include "runtime/simulator/metadata_store.h"
#include "runtime/simulator/simulator.h"
#include "tests/simulation/harness/durability_monitor.h"

namespace strew {

inline constexpr ClusterKey kSimulatedClusterKey{{1, 2, 3}};

NodeSettings make_small_node_settings();
GatewaySettings make_small_gateway_settings();
ControllerSettings make_small_controller_settings();

struct ClusterSettings {
  size_t machine_count = 14;
  size_t disks_per_machine = 1;
  size_t rack_count = 0;  // 0 for no labels.
  uint64_t disk_bytes = 32 * kMiB;
  size_t gateway_count = 2;
  size_t controller_count = 3;
  size_t volume_count = 3;
  uint64_t volume_bytes = 4 * kMiB;
  bool has_tls_gateways = false;  // They only advertise TLS, so that revocations wait for them.
  bool has_nvme = false;          // The gateways serve NVMe/TCP at port 4420.
  bool has_mixed_builds = false;  // A controller that stops because of its cluster versions is then no violation.
  SimulatorSettings simulator{.max_clock_rate_error = 0.01};
  // The cluster sets the names, addresses and paths of these.
  NodeSettings node = make_small_node_settings();
  GatewaySettings gateway = make_small_gateway_settings();
  ControllerSettings controller = make_small_controller_settings();
};

std::vector<std::string> list_controller_addresses(const ClusterSettings& settings);

struct ClusterMember {
  enum class Role : uint8_t { kNode, kGateway, kController };

  Role role;
  SimulatedProcess& process;
  bool is_running = false;
  uint32_t rename_count = 0;                // A renamed node has the machine name "PROCESS_NAME.COUNT".
  const Node* node = nullptr;               // While a node runs.
  Gateway* gateway = nullptr;               // While a gateway runs.
  ClusterVersionInterval cluster_versions;  // Those of the build that its next start uses.
  std::optional<Error> exit_error;          // Of a controller that has stopped because of its cluster versions.
  std::shared_ptr<DataKeyStore> data_key_store = std::make_shared<DataKeyStore>();  // Outlives restarts, as its file.
};

// Tests that drive sessions themselves listen on the advertised port.
inline std::string get_nbd_listen_address(const ClusterMember& gateway) { return gateway.process.name + ":10810"; }

// Returns the process name of the node that has a disk of GET /v1/disks.
std::string get_process_name(const nlohmann::json& disk);

struct TestVolume {
  VolumeId id{};
  std::string name;
  std::string export_name;
};

class SimulatedCluster {
 public:
  // Runs in a gateway's process from each of its starts, as the NBD server would.
  using GatewayClient = std::function<Task<>(SimulatedProcess& process, SessionProvider& sessions)>;

  SimulatedCluster(uint64_t seed, ClusterSettings settings);
  SimulatedCluster(const SimulatedCluster&) = delete;
  SimulatedCluster& operator=(const SimulatedCluster&) = delete;
  ~SimulatedCluster();

  // Adds a client to those of later starts of the gateways.
  void add_gateway_client(GatewayClient client) { clients_.push_back(std::move(client)); }
  // Starts all members and creates the volumes.
  Result<> bring_up(GatewayClient client);
  void start(ClusterMember& member);
  // Starts the members that are not running.
  void start_all();
  void crash(ClusterMember& member, bool is_power_loss = false);
  // Stops the node and gives it an empty disk at the index.
  void replace_disk(ClusterMember& node, size_t disk_index);
  // Gives the node an empty disk at an unused index. The node is not told of it.
  void insert_disk(ClusterMember& node, size_t disk_index);
  // Exchanges the first disks of two stopped nodes.
  void swap_disks(ClusterMember& first_node, ClusterMember& second_node);

  Task<Result<nlohmann::json>> send_api_request(std::string method, std::string path, nlohmann::json body = {});
  Result<nlohmann::json> call_api(std::string method, std::string path, const nlohmann::json& body = {});
  // Runs the simulation until the check succeeds. Returns its last error after the timeout, or the first violation.
  Result<> wait_until(const std::function<Result<>()>& check, Duration timeout, Duration interval = 1s);
  void report_violation(std::string message);
  Result<> check_no_violation() const { return violation_; }

  const ClusterSettings& get_settings() const { return settings_; }
  Simulator& get_simulator() { return simulator_; }
  SimulatedMetadataStore& get_metadata() { return metadata_; }
  DurabilityMonitor& get_durability_monitor() { return monitor_; }
  std::deque<ClusterMember>& get_members() { return members_; }
  auto list_members(ClusterMember::Role role) {
    return members_ | std::views::filter([role](const ClusterMember& member) { return member.role == role; });
  }
  ClusterMember& find_member(std::string_view name);
  ClusterMember& find_leader();
  ClusterMember& get_member(ClusterMember::Role role, size_t index);
  ClusterMember& get_node(size_t index) { return get_member(ClusterMember::Role::kNode, index); }
  static std::string get_disk_path(size_t disk_index) { return fmt::format("/disk{}", disk_index); }
  static SimulatedDisk& get_disk(const ClusterMember& node, size_t disk_index);
  const std::vector<TestVolume>& get_volumes() const { return volumes_; }

  // The operator's process, which no fault affects.
  SimulatedProcess& get_admin() { return admin_; }
  RpcClient& get_admin_rpc() { return admin_rpc_; }
  ControllerClient& get_admin_controller() { return admin_controller_; }

 private:
  void add_members(ClusterMember::Role role, std::string_view name_prefix, size_t count);
  void observe_disk(const ClusterMember& node, size_t disk_index);
  template <typename RoleSettings>
  RoleSettings complete_settings(RoleSettings settings, const ClusterMember& member) const;
  Task<> run_node(ClusterMember& member);
  Task<> run_gateway(ClusterMember& member);
  Task<> run_controller(ClusterMember& member);
  void handle_exit(ClusterMember& member, const Result<>& result);

  ClusterSettings settings_;
  Simulator simulator_;
  SimulatedMetadataStore metadata_{simulator_};
  DurabilityMonitor monitor_;
  std::deque<ClusterMember> members_;
  std::vector<TestVolume> volumes_;
  std::deque<GatewayClient> clients_;
  Result<> violation_;
  SimulatedProcess& admin_;
  RpcClient admin_rpc_;
  ControllerClient admin_controller_;
};

}  // namespace strew
