// Clients that have closed, lost or been deprived of their connections, against the clients that follow them.
#include "tests/simulation/client_fixture.h"

namespace strew {
namespace {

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
