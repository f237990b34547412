// A second cluster has the same key, the same numbers for its disks and volumes, and one address of the first.
#include "protocol/api_methods.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

nlohmann::json find_first_disk(const nlohmann::json& disks) {
  return *std::ranges::find_if(disks, [](const nlohmann::json& disk) { return disk.at("id") == 1; });
}

class ForeignClusterTest : public SessionFixture {
 protected:
  ForeignClusterTest() : SessionFixture({.machine_count = kFragmentCount, .volume_count = 1}) {}
  ~ForeignClusterTest() override {
    for (SimulatedProcess* process : foreign_processes) process->crash();
  }

  template <typename Settings>
  Settings complete_foreign_settings(Settings settings, const std::string& name, const std::string& address) const {
    settings.name = name;
    settings.listen_address = settings.advertised_address = address;
    settings.cluster_key = kSimulatedClusterKey;
    settings.controller_addresses = {foreign_controller_address};
    return settings;
  }

  SimulatedProcess& add_foreign_process(const std::string& name) {
    return *foreign_processes.emplace_back(&simulator.add_process(name));
  }

  void start_foreign_node(SimulatedProcess& process, const std::string& address) {
    NodeSettings settings = complete_foreign_settings(make_small_node_settings(), process.name, address);
    settings.disk_paths = {"/disk"};
    process.spawn([&process, settings]() -> Task<> { EXPECT_TRUE(co_await Node(process, settings).run()); });
  }

  Result<nlohmann::json> call_foreign_api(std::string method, std::string path, const nlohmann::json& body = {}) {
    wire::ApiRequest request;
    request.set_method(std::move(method));
    request.set_path(std::move(path));
    request.set_request_id(cluster.get_admin().generate_random());
    if (!body.is_null()) request.set_json(body.dump());
    ASSIGN_OR_RETURN(const auto reply,
                     cluster.get_admin().run(foreign_admin_rpc.call(kApi, foreign_controller_address, request)));
    return nlohmann::json::parse(reply.body.json());
  }

  // Its volume "scratch" has the ID of the first cluster's volume.
  void start_foreign_cluster(const std::string& controller_address) {
    foreign_controller_address = controller_address;
    SimulatedProcess& controller = add_foreign_process("foreign_controller");
    controller.spawn([this, &controller]() -> Task<> {
      const auto settings =
          complete_foreign_settings(make_small_controller_settings(), controller.name, foreign_controller_address);
      EXPECT_TRUE(co_await Controller(controller, foreign_metadata, settings).run());
    });
    for (size_t index = 0; index < kFragmentCount; ++index) {
      SimulatedProcess& node = add_foreign_process(fmt::format("foreign_node{}", index));
      node.add_disk("/disk", 32 * kMiB);
      start_foreign_node(node, node.name + ":1");
    }
    SimulatedProcess& gateway = add_foreign_process("foreign_gateway");
    gateway.spawn([this, &gateway]() -> Task<> {
      const auto settings = complete_foreign_settings(make_small_gateway_settings(), gateway.name, gateway.name + ":1");
      EXPECT_TRUE(co_await Gateway(gateway, settings).run());
    });
    simulator.run_for(10s);
    const auto volume = call_foreign_api("POST", "/v1/volumes", {{"name", "scratch"}, {"size_bytes", 4 * kMiB}});
    ASSERT_TRUE(volume) << volume.error().message;
    ASSERT_EQ(volume->at("id"), std::to_underlying(cluster.get_volumes()[0].id));
  }

  // The callers of a failed leader try that address next.
  std::string stop_controller_after_leader() {
    const size_t index = (cluster.find_leader().process.index - cluster.get_members().front().process.index + 1) % 3;
    cluster.crash(cluster.get_member(ClusterMember::Role::kController, index));
    return list_controller_addresses(cluster.get_settings())[index];
  }

  SimulatedMetadataStore foreign_metadata{simulator};
  RpcClient foreign_admin_rpc{cluster.get_admin(), kSimulatedClusterKey};
  std::string foreign_controller_address;
  std::vector<SimulatedProcess*> foreign_processes;
};

TEST_F(ForeignClusterTest, NodesDoNotApplyTheDeletionsOfAForeignLeader) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 512));
  ClusterMember& leader = cluster.find_leader();
  start_foreign_cluster(stop_controller_after_leader());
  ASSERT_TRUE(call_foreign_api("DELETE", "/v1/volumes/scratch", {{"permanent", true}}));
  cluster.crash(leader);
  simulator.run_for(40s);
  foreign_processes.front()->crash();  // The checks name no cluster.
  EXPECT_TRUE(is_success(verify_chunks(cluster)));
  EXPECT_EQ(read_block(1, 0), 'a');
  EXPECT_GT(simulator.get_event_count("rpc.foreign_server_refused"), 0);
}

TEST_F(ForeignClusterTest, ForwardedSessionStaysWithItsVolumeWhenTheLeaderFails) {
  const std::unique_ptr<Session> owner_session = open_session(get_gateway(0), 0).value();
  ASSERT_TRUE(get_gateway(0).run(owner_session->write(0, make_block('a'))));
  const std::unique_ptr<Session> session = open_session(get_gateway(1), 0).value();
  ASSERT_TRUE(get_gateway(1).run(session->read(0, kBlockBytes)));
  ClusterMember& leader = cluster.find_leader();
  start_foreign_cluster(stop_controller_after_leader());
  cluster.crash(leader);
  for (int round = 0; round < 10; ++round) {
    simulator.run_for(2s);
    EXPECT_EQ(flatten(get_gateway(1).run(session->read(0, kBlockBytes)).value()).data()[0], 'a');
  }
  ASSERT_TRUE(get_gateway(1).run(session->write(0, make_block('b'))));
  EXPECT_EQ(flatten(get_gateway(0).run(owner_session->read(0, kBlockBytes)).value()).data()[0], 'b');
  EXPECT_EQ(call_foreign_api("GET", "/v1/gateways").value().size(), 1);
}

TEST_F(ForeignClusterTest, RestartedNodesPassAForeignLeaderAtTheirFirstAddress) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 512));
  cluster.crash(cluster.get_member(ClusterMember::Role::kController, 0));
  simulator.run_for(5s);
  start_foreign_cluster(list_controller_addresses(cluster.get_settings()).front());
  for (ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
    cluster.crash(node, /*is_power_loss=*/true);
    cluster.start(node);
  }
  simulator.run_for(10s);
  EXPECT_TRUE(write_blocks(0, 512, 'b'));
  EXPECT_EQ(read_block(1, 0), 'a');
}

TEST_F(ForeignClusterTest, ForeignNodeWithTheAddressAndDiskIdOfADeadMachineDoesNotReplaceIt) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 512));
  start_foreign_cluster("foreign_controller:1");
  const nlohmann::json disk = find_first_disk(cluster.call_api("GET", "/v1/disks").value());
  const std::string foreign_name = find_first_disk(call_foreign_api("GET", "/v1/disks").value()).at("machine");
  ClusterMember& node = cluster.find_member(get_process_name(disk));
  cluster.crash(node);
  SimulatedProcess& foreign_node =
      **std::ranges::find_if(foreign_processes, [&](const auto* process) { return process->name == foreign_name; });
  foreign_node.crash();
  start_foreign_node(foreign_node, node.process.name + ":1");
  simulator.run_for(8s);
  EXPECT_EQ(cluster.call_api("GET", "/v1/status").value().at("tolerated_failure_count"), kParityFragmentCount - 1);
  EXPECT_EQ(read_block(0, 0), 'a');
  EXPECT_EQ(find_first_disk(call_foreign_api("GET", "/v1/disks").value()).at("state"), "up");
}

}  // namespace
}  // namespace strew
