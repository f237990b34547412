// Clients that have closed, lost or been deprived of their connections, against the clients that follow them.
#include "protocol/api_methods.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

using Role = ClusterMember::Role;

constexpr char kVolumePath[] = "/v1/volumes/volume0";
constexpr char kFencePath[] = "/v1/volumes/volume0/fence";
constexpr char kRollbackPath[] = "/v1/snapshots/volume0/old/rollback";

struct Connection {
  Result<> write_block(char value) const {
    return gateway->run(session->write(0, Buffer::copy_from(to_bytes(std::string(kBlockBytes, value)))));
  }
  char read_block() const {
    return static_cast<char>(flatten(gateway->run(session->read(0, kBlockBytes)).value()).data()[0]);
  }

  SimulatedProcess* gateway = nullptr;
  std::unique_ptr<Socket> client_socket;
  std::unique_ptr<Socket> server_socket;
  std::unique_ptr<Session> session;
};

// The gateway's end of a unix socket, which identifies the client's process.
class ProcessSocket final : public Socket {
 public:
  ProcessSocket(std::unique_ptr<Socket> socket, int process_id) : socket_(std::move(socket)), process_id_(process_id) {}

  Task<Result<size_t>> receive(Buffer destination) override { return socket_->receive(std::move(destination)); }
  Task<Result<>> send(BufferChain data) override { return socket_->send(std::move(data)); }
  PeerState get_peer_state() const override { return socket_->get_peer_state(); }
  std::string get_peer_identity() const override { return fmt::format("process {}", process_id_); }

 private:
  std::unique_ptr<Socket> socket_;
  int process_id_;
};

class ClientTest : public SessionFixture {
 protected:
  ClientTest() : SessionFixture({.machine_count = 12, .volume_count = 1}) {}

  // By default the client runs on the operator's host, and uses the current export name.
  Result<Connection> connect(size_t gateway_index, std::string name = "", SimulatedProcess* host = nullptr) {
    SimulatedProcess& gateway = get_gateway(gateway_index);
    if (host == nullptr) host = &cluster.get_admin();
    if (name.empty()) name = locate_volume(0).export_name();
    const std::string address = gateway.name + ":10809";
    Connection connection{&gateway};
    ASSIGN_OR_RETURN(const auto listener, gateway.listen(address));
    ASSIGN_OR_RETURN(connection.client_socket, host->run(host->connect(address)));
    ASSIGN_OR_RETURN(connection.server_socket, gateway.run(listener->accept()));
    if (process_id) {
      connection.server_socket = std::make_unique<ProcessSocket>(std::move(connection.server_socket), *process_id);
    }
    ASSIGN_OR_RETURN(connection.session, gateway.run(providers.at(gateway.name)->open_session(name)));
    RETURN_IF_ERROR(gateway.run(connection.session->attach_client(*connection.server_socket)));
    return connection;
  }

  // Repeats the request as the HTTP server does.
  Result<> call_api(const std::string& method, const std::string& path, const std::string& json = "") {
    wire::ApiRequest request;
    request.set_method(method);
    request.set_path(path);
    request.set_json(json);
    request.set_request_id(cluster.get_admin().generate_random());
    const Duration deadline = simulator.get_time() + 24s;
    while (true) {
      const auto reply = cluster.get_admin().run(cluster.get_admin_controller().call(kApi, request, 3s));
      if (reply) return {};
      const bool is_retryable = has_error(reply, ErrorCode::kBusy) || has_error(reply, ErrorCode::kUnavailable);
      if (!is_retryable || simulator.get_time() > deadline) return std::unexpected(reply.error());
      simulator.run_for(100ms);
    }
  }

  // With 12 machines, the gateway can then read but not write.
  void partition_from_three_nodes(const SimulatedProcess& gateway) {
    for (size_t index = 0; index < 3; ++index)
      simulator.get_network().partition(gateway, cluster.get_node(index).process);
  }

  void restart_members(Role role) {
    for (ClusterMember& member : cluster.list_members(role)) {
      cluster.crash(member);
      cluster.start(member);
    }
    simulator.run_for(10s);
  }

  std::optional<int> process_id;  // Of the clients that connect. Without it they use TCP.
};

using AbandonedWriteTest = ClientTest;

// The parameters are the gateways of the old and the new connection, and whether the new one opens before the close.
// Gateway 0 owns the volume.
class QueuedWriteTest : public ClientTest, public testing::WithParamInterface<std::tuple<int, int, bool>> {};

TEST_P(QueuedWriteTest, DoesNotReplaceAWriteSentAfterTheClose) {
  const auto [old_index, new_index, is_opened_first] = GetParam();
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  std::optional<Connection> new_connection;
  if (is_opened_first) new_connection = connect(new_index).value();
  Connection old_connection = connect(old_index).value();
  ASSERT_TRUE(old_connection.write_block('a'));
  old_connection.client_socket.reset();
  simulator.run_for(10ms);
  if (!new_connection) new_connection = connect(new_index).value();
  ASSERT_TRUE(new_connection->write_block('c'));
  EXPECT_TRUE(has_error(old_connection.write_block('b'), ErrorCode::kSessionEnded));
  EXPECT_EQ(new_connection->read_block(), 'c');
}

INSTANTIATE_TEST_SUITE_P(Routes, QueuedWriteTest,
                         testing::Combine(testing::Values(0, 1), testing::Values(0, 1), testing::Bool()));

TEST_F(AbandonedWriteTest, IsDroppedAfterTheVolumeHasMovedToItsGateway) {
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  Connection old_connection = connect(1).value();
  old_connection.client_socket.reset();
  ASSERT_TRUE(write_blocks(0, 0, 'c'));
  simulator.run_for(2s);
  EXPECT_EQ(read_block(1, 0), 'c');
  ASSERT_TRUE(wait_for_event("volume.released"));
  EXPECT_TRUE(has_error(old_connection.write_block('b'), ErrorCode::kSessionEnded));
  EXPECT_EQ(read_block(1, 0), 'c');
}

TEST_F(AbandonedWriteTest, SlowOneInProgressAtTheOwnerPrecedesANewerWrite) {
  Connection old_connection = connect(0).value();
  const Connection new_connection = connect(0).value();
  ASSERT_TRUE(old_connection.write_block('a'));
  old_connection.client_socket.reset();
  simulator.run_for(10ms);
  TaskScope tasks(get_gateway(0));
  tasks.spawn(old_connection.session->write(0, make_block('b', 128)));
  ASSERT_TRUE(new_connection.write_block('c'));
  simulator.run_for(2s);
  EXPECT_EQ(new_connection.read_block(), 'c');
}

// A client may half-close its socket after NBD_CMD_DISC, and still await its replies.
TEST_F(AbandonedWriteTest, CompletesIfNoOtherSessionHasWritten) {
  for (const size_t gateway_index : {0, 1}) {
    ASSERT_TRUE(write_blocks(0, 0, 'a'));
    Connection connection = connect(gateway_index).value();
    connection.client_socket.reset();
    simulator.run_for(10ms);
    EXPECT_TRUE(is_success(connection.write_block('b')));
  }
}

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

TEST_F(ReconnectingClientTest, OfAGatewayWithoutControllersIsRecordedThroughTheNodes) {
  ASSERT_TRUE(open_session(get_gateway(1), 0));
  partition_from_controllers(get_gateway(1));
  ASSERT_TRUE(connect(1));
  crash_gateway(1);
  simulator.run_for(5s);
  EXPECT_TRUE(has_error(call_api("POST", kRollbackPath), ErrorCode::kConflict));
}

TEST_F(ReconnectingClientTest, ThatNoControllerKnewCannotReconnectAfterARollback) {
  ASSERT_TRUE(open_session(get_gateway(1), 0));
  partition_from_controllers(get_gateway(1));
  for (ClusterMember& controller : cluster.list_members(ClusterMember::Role::kController)) cluster.crash(controller);
  {
    const Connection connection = connect(1, cluster.get_volumes()[0].export_name).value();
    ASSERT_TRUE(write_blocks(0, 0, 'b'));  // Defers the handoff.
    EXPECT_EQ(connection.read_block(), 'b');
  }
  // The nodes lose their copies of the client's record.
  for (ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) cluster.crash(node);
  cluster.start_all();
  simulator.run_for(5s);
  ASSERT_TRUE(is_success(call_api("POST", kRollbackPath)));
  simulator.get_network().heal();
  simulator.run_for(5s);
  EXPECT_TRUE(has_error(connect(1), ErrorCode::kConflict));
}

enum class Fault : uint8_t { kNone, kPause, kIsolation, kPartitionFromControllers, kPartitionFromThreeNodes };

// The parameters are the fault, and the gateway of the old client. Gateway 0 owns the volume.
class FenceTest : public ClientTest, public testing::WithParamInterface<std::tuple<Fault, int>> {};

TEST_P(FenceTest, OldClientCanNeitherWriteNorReconnect) {
  const auto [fault, old_index] = GetParam();
  SimulatedProcess& old_gateway = get_gateway(old_index);
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  const Connection old_connection = connect(old_index).value();
  ASSERT_TRUE(old_connection.write_block('a'));
  if (fault == Fault::kPause) old_gateway.pause();
  if (fault == Fault::kPartitionFromControllers) partition_from_controllers(old_gateway);
  if (fault == Fault::kPartitionFromThreeNodes) partition_from_three_nodes(old_gateway);
  for (const ClusterMember& member : cluster.get_members()) {
    if (fault == Fault::kIsolation) simulator.get_network().partition(old_gateway, member.process);
  }
  TaskScope tasks(old_gateway);
  tasks.spawn([&]() -> Task<> {
    for (int index = 0; !old_connection.session->get_end_event().is_set(); ++index) {
      (void)co_await old_connection.session->write(0, make_block(static_cast<char>('A' + index % 26), 128));
      co_await sleep_for(fault == Fault::kNone ? 0ms : 500ms);
    }
  });

  ASSERT_TRUE(is_success(call_api("POST", kFencePath)));
  EXPECT_EQ(locate_volume(0).fence_count(), 1);
  const Connection new_connection = connect(1 - old_index).value();
  const char expected = new_connection.read_block();
  old_gateway.resume();
  EXPECT_FALSE(old_connection.write_block('x'));
  simulator.get_network().heal();
  simulator.run_for(10s);
  EXPECT_TRUE(has_error(old_connection.write_block('x'), ErrorCode::kSessionEnded));
  EXPECT_TRUE(has_error(connect(old_index, cluster.get_volumes()[0].export_name), ErrorCode::kNotFound));
  EXPECT_EQ(new_connection.read_block(), expected);
  EXPECT_TRUE(is_success(new_connection.write_block('c')));
}

INSTANTIATE_TEST_SUITE_P(Faults, FenceTest,
                         testing::Combine(testing::Values(Fault::kNone, Fault::kPause, Fault::kIsolation,
                                                          Fault::kPartitionFromControllers,
                                                          Fault::kPartitionFromThreeNodes),
                                          testing::Values(0, 1)));

using UnwritableOwnerTest = ClientTest;

TEST_F(UnwritableOwnerTest, LosesItsVolumeToTheGatewayOfItsClientAndDoesNotGetItBack) {
  ASSERT_TRUE(write_blocks(0, 0, 'a', 2));
  partition_from_three_nodes(get_gateway(0));
  EXPECT_FALSE(write_blocks(0, 0, 'b'));
  // A write that is in progress during the takeover ends its session, and the client reconnects.
  if (const Result<> written = write_blocks(1, 0, 'c'); !written) {
    ASSERT_EQ(written.error().code, ErrorCode::kSessionEnded) << written.error().message;
    ASSERT_TRUE(is_success(write_blocks(1, 0, 'c')));
  }
  EXPECT_EQ(read_block(1, 1), 'a');
  const uint64_t journal = locate_volume(0).journal();
  for (int count = 0; count < 20; ++count) {
    simulator.run_for(700ms);
    ASSERT_TRUE(is_success(write_blocks(0, 0, 'd')));
  }
  EXPECT_EQ(locate_volume(0).journal(), journal);
}

TEST_F(UnwritableOwnerTest, LosesItsVolumeIfItIsCutOffFromTheControllersToo) {
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  partition_from_three_nodes(get_gateway(0));
  partition_from_controllers(get_gateway(0));
  simulator.run_for(10s);
  const Connection connection = connect(1).value();
  ASSERT_TRUE(simulator.run_until([&] { return simulator.get_event_count("volume.adopted") > 0; }, 10s));
  EXPECT_TRUE(is_success(write_blocks(1, 0, 'b')));
}

TEST_F(UnwritableOwnerTest, KeepsItsVolumeWithoutControllersIfItReachesTenMachines) {
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  const Connection connection = connect(1).value();
  crash_nodes({0});
  simulator.get_network().partition(get_gateway(0), cluster.get_node(1).process);
  partition_from_controllers(get_gateway(0));
  simulator.run_for(20s);
  EXPECT_EQ(simulator.get_event_count("controller.takeover_started"), 0);
}

TEST_F(UnwritableOwnerTest, LosesItsVolumeIfDeadAndUnreachableNodesTogetherDenyItsLease) {
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  crash_nodes({3, 4});
  partition_from_three_nodes(get_gateway(0));
  simulator.run_for(10s);
  EXPECT_EQ(read_block(1, 0), 'a');
}

TEST_F(UnwritableOwnerTest, KeepsItsVolumeIfNoGatewayCanWrite) {
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  const Connection connection = connect(1).value();
  crash_nodes({0, 1, 2});
  simulator.run_for(15s);
  start_nodes({0, 1, 2});
  simulator.run_for(15s);
  EXPECT_EQ(simulator.get_event_count("controller.takeover_started"), 0);
}

TEST_F(ClientTest, FenceEndsIdleSessionsOnEveryGateway) {
  const std::array connections{connect(0).value(), connect(1).value()};
  simulator.run_for(1s);
  ASSERT_TRUE(is_success(call_api("POST", kFencePath)));
  for (const Connection& connection : connections) EXPECT_TRUE(connection.session->get_end_event().is_set());
}

}  // namespace
}  // namespace strew
