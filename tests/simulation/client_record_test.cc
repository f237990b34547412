// A rollback or deletion is refused while a client may reconnect, whether or not a controller has taken its record.
#include "protocol/gateway_methods.h"
#include "protocol/volume_fence.h"
#include "tests/simulation/client_fixture.h"

namespace strew {
namespace {

class ReconnectingClientTest : public ClientTest {
 protected:
  void SetUp() override {
    ClientTest::SetUp();
    ASSERT_TRUE(write_blocks(0, 0, 'a'));
    ASSERT_TRUE(call_api("POST", "/v1/snapshots/volume0", R"({"name": "old"})"));
  }

  // The session ends while the client's socket is open, as when a gateway stops.
  void write_and_lose_connection(const std::string& name = "") {
    ASSERT_TRUE(connect(0, name).value().write_block('b'));
  }
  void connect_and_close(size_t gateway_index, SimulatedProcess* host = nullptr) {
    Connection connection = connect(gateway_index, "", host).value();
    connection.client_socket.reset();
    simulator.run_for(10ms);
  }
  void reconnect_write_and_close() {
    Connection connection = connect(0).value();
    ASSERT_TRUE(connection.write_block('c'));
    connection.client_socket.reset();
    simulator.run_for(10ms);
  }
  // Like nbdinfo and strew-resume-guests on the client's host.
  void probe_and_close() {
    Connection connection = connect(0).value();
    EXPECT_EQ(connection.read_block(), 'b');
    EXPECT_TRUE(connection.gateway->run(connection.session->write(0, {})));
    connection.client_socket.reset();
    simulator.run_for(10ms);
  }
  void expect_refusals() {
    EXPECT_TRUE(has_error(call_api("POST", kRollbackPath), ErrorCode::kConflict));
    EXPECT_TRUE(has_error(call_api("DELETE", kVolumePath), ErrorCode::kConflict));
  }
};

TEST_F(ReconnectingClientTest, BlocksRollbackAndDeletionAcrossRestartsUntilItDisconnects) {
  process_id = 1;
  write_and_lose_connection();
  restart_members(Role::kGateway);
  restart_members(Role::kController);
  expect_refusals();
  reconnect_write_and_close();
  ASSERT_TRUE(is_success(call_api("POST", kRollbackPath)));
  EXPECT_EQ(read_block(0, 0), 'a');
}

TEST_F(ReconnectingClientTest, IsNotForgottenWhenOtherClientsDisconnect) {
  write_and_lose_connection();
  connect_and_close(1);
  connect_and_close(0, &cluster.get_node(0).process);
  expect_refusals();
}

// The parameters are whether the clients use a unix socket, and whether the gateway restarts.
class SharedHostTest : public ReconnectingClientTest, public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  void switch_to_process(int id) {
    if (std::get<0>(GetParam())) process_id = id;
    if (std::get<1>(GetParam())) restart_members(Role::kGateway);
  }
};

TEST_P(SharedHostTest, WaitingClientIsNotForgottenAfterAProbeOrAnotherWriter) {
  switch_to_process(1);
  write_and_lose_connection();
  for (int probe_count = 0; probe_count < 2; ++probe_count) {
    switch_to_process(2);
    probe_and_close();
    ASSERT_TRUE(has_error(call_api("POST", kRollbackPath), ErrorCode::kConflict));
  }
  switch_to_process(3);
  reconnect_write_and_close();
  ASSERT_TRUE(has_error(call_api("POST", kRollbackPath), ErrorCode::kConflict));
  expect_refusals();
  switch_to_process(1);
  reconnect_write_and_close();
  EXPECT_EQ(call_api("POST", kRollbackPath).has_value(), process_id.has_value());
}

INSTANTIATE_TEST_SUITE_P(Transports, SharedHostTest, testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(ReconnectingClientTest, TcpClientsThatCloseTheirOwnConnectionsBlockNothing) {
  Connection first = connect(0).value();
  reconnect_write_and_close();
  expect_refusals();
  first.session->record_disconnect_request();
  first.session.reset();
  EXPECT_TRUE(is_success(call_api("POST", kRollbackPath)));
}

TEST_F(ReconnectingClientTest, CannotReconnectAfterAForcedRollback) {
  write_and_lose_connection();
  ASSERT_TRUE(is_success(call_api("POST", kRollbackPath, R"({"force": true})")));
  EXPECT_EQ(locate_volume(0).fence_count(), 1);
  EXPECT_TRUE(has_error(connect(0, cluster.get_volumes()[0].export_name), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error(connect(0, "volume0"), ErrorCode::kNotFound));
  EXPECT_EQ(connect(0).value().read_block(), 'a');
}

TEST_F(ReconnectingClientTest, CannotOpenTheSuccessorOfADeletedVolumeByName) {
  write_and_lose_connection("volume0");
  ASSERT_TRUE(is_success(call_api("DELETE", kVolumePath, R"({"force": true})")));
  restart_members(Role::kController);
  ASSERT_TRUE(is_success(call_api("POST", "/v1/volumes", R"({"name": "volume0", "size_bytes": 4096})")));
  EXPECT_TRUE(has_error(connect(0, "volume0"), ErrorCode::kNotFound));
  EXPECT_EQ(connect(0).value().read_block(), 0);
}

// Gateway 0 owns the volume, and gateway 1 has a route to it.
class UnrecordedClientTest : public ReconnectingClientTest {
 protected:
  void SetUp() override {
    ReconnectingClientTest::SetUp();
    ASSERT_TRUE(open_session(get_gateway(1), 0));
    export_name = cluster.get_volumes()[0].export_name;
    simulator.run_for(1s);  // The gateways report that they have no connections.
  }

  void crash_members(Role role) {
    for (ClusterMember& member : cluster.list_members(role)) cluster.crash(member);
  }
  void start_members(Role role) {
    for (ClusterMember& member : cluster.list_members(role)) cluster.start(member);
    simulator.run_for(10s);
  }
  // The client's gateway then crashes, so no controller ever gets the record.
  void write_in_control_outage(size_t gateway_index, const std::string& name) {
    crash_members(Role::kController);
    ASSERT_TRUE(is_success(connect(gateway_index, name).value().write_block('b')));
    ASSERT_EQ(simulator.get_event_count("client_flag.committed"), 1);
    crash_gateway(gateway_index);
  }
  void expect_successor_needs_export_name() {
    ASSERT_TRUE(is_success(call_api("POST", "/v1/volumes", R"({"name": "volume0", "size_bytes": 4096})")));
    EXPECT_TRUE(has_error(check_export_name(locate_volume(0), "volume0"), ErrorCode::kNotFound));
  }

  void release_volume() {
    wire::ForwardRequest handoff;
    handoff.set_volume(1);
    handoff.set_operation(wire::ForwardRequest::HAND_OFF);
    ASSERT_TRUE(cluster.get_admin().run(cluster.get_admin_rpc().call(kForward, get_gateway(0).name + ":1", handoff)));
    ASSERT_TRUE(wait_for_event("volume.released"));
  }
  void expect_clone_has_no_flag() {
    ASSERT_TRUE(is_success(call_api("POST", "/v1/snapshots/volume0", R"({"name": "flagged"})")));
    ASSERT_TRUE(is_success(call_api("POST", "/v1/snapshots/volume0/flagged/clones", R"({"name": "clone"})")));
    connect(0, "clone").value().session->record_disconnect_request();
    EXPECT_TRUE(is_success(call_api("DELETE", "/v1/volumes/clone")));
  }

  std::string export_name;
};

// The parameters are the client's gateway, and whether all nodes and gateways lose power.
class ControlOutageClientTest : public UnrecordedClientTest,
                                public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(ControlOutageClientTest, BlocksRollbackAndDeletionUntilAFence) {
  const auto [gateway_index, has_power_loss] = GetParam();
  write_in_control_outage(gateway_index, export_name);
  for (ClusterMember& member : cluster.get_members()) {
    if (has_power_loss && member.is_running) cluster.crash(member, /*is_power_loss=*/true);
  }
  cluster.start_all();
  expect_refusals();
  EXPECT_EQ(read_block(0, 0), 'b');
  EXPECT_EQ(cluster.call_api("GET", kVolumePath).value().at("clients").size(), 1);
  restart_members(Role::kController);
  expect_refusals();
  ASSERT_TRUE(is_success(call_api("POST", kFencePath)));
  ASSERT_TRUE(is_success(call_api("POST", kRollbackPath)));
  EXPECT_TRUE(is_success(call_api("DELETE", kVolumePath)));
}

INSTANTIATE_TEST_SUITE_P(Faults, ControlOutageClientTest, testing::Combine(testing::Values(0, 1), testing::Bool()));

TEST_F(UnrecordedClientTest, DeletionAsksAnOwnerThatIsCutOffFromTheControllers) {
  partition_from_controllers(get_gateway(0));
  const Connection connection = connect(0).value();
  EXPECT_TRUE(has_error(call_api("DELETE", kVolumePath), ErrorCode::kConflict));
  EXPECT_TRUE(is_success(connection.write_block('b')));
  EXPECT_EQ(simulator.get_event_count("controller.takeover_started"), 0);
}

TEST_F(UnrecordedClientTest, UnusedVolumeOfACutOffOwnerIsDeletedAndKeepsItsName) {
  partition_from_controllers(get_gateway(0));
  ASSERT_TRUE(is_success(call_api("DELETE", kVolumePath)));
  ASSERT_TRUE(is_success(call_api("POST", "/v1/volumes", R"({"name": "volume0", "size_bytes": 4096})")));
  EXPECT_TRUE(connect(1, "volume0"));
}

// Without a write quorum the recoverer cannot adopt the volume, and its heartbeats do not cover it.
TEST_F(UnrecordedClientTest, DeletionAsksTheRecoverer) {
  write_in_control_outage(0, export_name);
  crash_nodes({0, 1, 2});
  start_members(Role::kController);
  EXPECT_TRUE(has_error(call_api("DELETE", kVolumePath), ErrorCode::kConflict));
  EXPECT_EQ(simulator.get_event_count("volume.adopted"), 0);
}

TEST_F(UnrecordedClientTest, DeletionWaitsForAGatewayThatHasTheVolume) {
  write_in_control_outage(0, export_name);
  crash_gateway(1);
  start_members(Role::kController);
  EXPECT_TRUE(has_error(call_api("DELETE", kVolumePath), ErrorCode::kBusy));
  EXPECT_TRUE(cluster.call_api("GET", kVolumePath));
}

TEST_F(UnrecordedClientTest, ReleaseCarriesTheFlag) {
  partition_from_controllers(get_gateway(1));
  ASSERT_TRUE(open_session(get_gateway(1), 0));
  simulator.run_for(10s);
  ASSERT_TRUE(connect(1));
  release_volume();
  EXPECT_EQ(simulator.get_event_count("client_flag.recorded"), 1);
  expect_refusals();
}

TEST_F(UnrecordedClientTest, FlagOutlivesCheckpointsAndTheTruncationOfItsBatch) {
  crash_members(Role::kController);
  const Connection connection = connect(0, export_name).value();
  const uint64_t checkpoint_count = simulator.get_event_count("checkpoint.run_written");
  for (uint64_t index = 0; simulator.get_event_count("checkpoint.run_written") < checkpoint_count + 3; ++index) {
    ASSERT_LT(index, 100000);
    ASSERT_TRUE(get_gateway(0).run(connection.session->write(index * 2 % 1000 * kBlockBytes, make_block('b'))));
  }
  partition_from_controllers(get_gateway(0));
  get_gateway(0).pause();
  start_members(Role::kController);
  ASSERT_TRUE(wait_for_event("volume.adopted"));
  expect_refusals();
}

TEST_F(UnrecordedClientTest, IsRefusedBetweenTheOwnersAnswerAndTheEndOfTheDeletion) {
  TaskScope tasks(cluster.get_admin());
  tasks.spawn(cluster.send_api_request("DELETE", kVolumePath));
  ASSERT_TRUE(wait_for_event("client_flag.read_for_deletion"));
  tasks.cancel_all();
  crash_members(Role::kController);
  for (const size_t gateway_index : {0, 1})
    EXPECT_TRUE(has_error(connect(gateway_index, export_name), ErrorCode::kUnavailable));
  EXPECT_GT(simulator.get_event_count("client_flag.blocked_by_deletion"), 0);

  // The next leader has no such deletion.
  start_members(Role::kController);
  ASSERT_TRUE(cluster.call_api("GET", kVolumePath));
  crash_members(Role::kController);
  EXPECT_TRUE(connect(0, export_name));
}

TEST_F(UnrecordedClientTest, IsRefusedWithNineMachinesAndLeavesNoFlag) {
  crash_members(Role::kController);
  crash_nodes({0, 1, 2});
  for (const size_t gateway_index : {0, 1})
    EXPECT_TRUE(has_error(connect(gateway_index, export_name), ErrorCode::kUnavailable));
  cluster.start_all();
  simulator.run_for(10s);
  EXPECT_TRUE(is_success(call_api("POST", kRollbackPath)));
}

TEST_F(UnrecordedClientTest, RecordedClientReconnectsWithNineMachines) {
  write_and_lose_connection();
  crash_members(Role::kController);
  crash_nodes({0, 1, 2});
  EXPECT_EQ(connect(0, export_name).value().read_block(), 'b');
}

TEST_F(UnrecordedClientTest, IsAdmittedWithNineMachinesIfTheVolumeHasTheFlag) {
  write_in_control_outage(1, export_name);
  crash_nodes({0, 1, 2});
  EXPECT_EQ(connect(0, export_name).value().read_block(), 'b');
}

TEST_F(UnrecordedClientTest, ChangeOfLeaderSetsNoFlag) {
  cluster.crash(cluster.find_leader());
  connect(0, export_name).value().session->record_disconnect_request();
  EXPECT_EQ(simulator.get_event_count("client_flag.committed"), 0);
  EXPECT_TRUE(is_success(call_api("POST", kRollbackPath)));
}

TEST_F(UnrecordedClientTest, OfALaterFenceCountRaisesTheFlag) {
  write_in_control_outage(1, export_name);
  cluster.start_all();
  ASSERT_TRUE(is_success(call_api("POST", kFencePath)));
  export_name = locate_volume(0).export_name();
  crash_members(Role::kController);
  ASSERT_TRUE(connect(0, export_name));
  crash_gateway(0);
  cluster.start_all();
  expect_refusals();
}

TEST_F(UnrecordedClientTest, CloneOfAnAttachedVolumeHasNoFlag) {
  write_in_control_outage(1, export_name);
  cluster.start_all();
  expect_clone_has_no_flag();
}

TEST_F(UnrecordedClientTest, CloneOfADetachedVolumeHasNoFlag) {
  write_in_control_outage(1, export_name);
  start_members(Role::kController);
  release_volume();
  expect_clone_has_no_flag();
  EXPECT_EQ(simulator.get_event_count("snapshot.taken_while_detached"), 1);
}

TEST_F(UnrecordedClientTest, ForcedDeletionRetiresTheNameThatItUsed) {
  partition_from_controllers(get_gateway(0));
  ASSERT_TRUE(connect(0, "volume0"));
  ASSERT_TRUE(is_success(call_api("DELETE", kVolumePath, R"({"force": true})")));
  EXPECT_EQ(simulator.get_event_count("client_flag.owner_not_reached"), 0);
  expect_successor_needs_export_name();
}

TEST_F(UnrecordedClientTest, ForcedDeletionRetiresTheNameIfNoOwnerAnswers) {
  write_in_control_outage(0, "volume0");
  crash_gateway(1);
  start_members(Role::kController);
  EXPECT_TRUE(has_error(cluster.call_api("DELETE", kVolumePath, {{"force", true}}), ErrorCode::kBusy));
  cluster.start_all();
  expect_successor_needs_export_name();
}

TEST_F(UnrecordedClientTest, FenceThatPrecedesTheFlagsArrivalRetiresTheName) {
  partition_from_controllers(get_gateway(0));
  ASSERT_TRUE(connect(0, "volume0"));
  crash_gateway(0);
  ASSERT_TRUE(is_success(call_api("POST", kFencePath)));
  ASSERT_TRUE(is_success(call_api("DELETE", kVolumePath)));
  EXPECT_EQ(simulator.get_event_count("client_flag.recorded"), 0);
  expect_successor_needs_export_name();
}

}  // namespace
}  // namespace strew
