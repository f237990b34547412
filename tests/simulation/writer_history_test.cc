// What a volume's next owner knows of its writers: closed clients across a reload, and exclusive sessions.
#include "tests/simulation/client_fixture.h"

namespace strew {
namespace {

class WriterHistoryTest : public ClientTest {
 protected:
  // A read is enough to move the volume.
  void move_volume(size_t gateway_index) {
    const uint64_t release_count = simulator.get_event_count("volume.released");
    simulator.run_for(2s);
    ASSERT_TRUE(read_block(gateway_index, 0));
    ASSERT_TRUE(simulator.run_until([&] { return simulator.get_event_count("volume.released") > release_count; }, 10s));
    ASSERT_TRUE(read_block(gateway_index, 0));
  }

  // Replaces the session as a reload does. Its client has closed meanwhile.
  void reopen_closed_connection(Connection& connection, const wire::KeptSession& saved) {
    connection.client_socket.reset();
    simulator.run_for(10ms);
    connection.session = open_session(*connection.gateway, 0).value();
    ASSERT_TRUE(connection.gateway->run(connection.session->attach_kept_client(*connection.server_socket, saved)));
  }

  Connection connect_exclusively(size_t gateway_index) {
    Connection connection = connect(gateway_index).value();
    EXPECT_TRUE(is_success(connection.gateway->run(connection.session->make_exclusive())));
    return connection;
  }
};

// The parameter is whether the client has written before.
class KeptSessionTest : public WriterHistoryTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(HasWritten, KeptSessionTest, testing::Bool());

TEST_P(KeptSessionTest, ClosedClientWritesIfNoOtherSessionHas) {
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  Connection connection = connect(0).value();
  if (GetParam()) ASSERT_TRUE(connection.write_block('b'));
  const wire::KeptSession saved = connection.session->save_session();
  move_volume(1);
  reopen_closed_connection(connection, saved);
  EXPECT_TRUE(is_success(connection.write_block('c')));
  EXPECT_EQ(read_block(1, 0), 'c');
}

TEST_P(KeptSessionTest, ClosedClientDoesNotReplaceAWriteAtAnOwnerInBetween) {
  Connection connection = connect(0).value();
  if (GetParam()) ASSERT_TRUE(connection.write_block('a'));
  const wire::KeptSession saved = connection.session->save_session();
  move_volume(1);
  ASSERT_TRUE(write_blocks(1, 0, 'c'));
  move_volume(0);
  reopen_closed_connection(connection, saved);
  EXPECT_TRUE(has_error(connection.write_block('b'), ErrorCode::kSessionEnded));
  EXPECT_EQ(read_block(0, 0), 'c');
}

// The root in the catalog still has the history from before that write.
TEST_P(KeptSessionTest, ClosedClientDoesNotReplaceAWriteAtAnOwnerThatHasCrashed) {
  Connection connection = connect(0).value();
  if (GetParam()) ASSERT_TRUE(connection.write_block('a'));
  const wire::KeptSession saved = connection.session->save_session();
  move_volume(1);
  ASSERT_TRUE(write_blocks(1, 0, 'c'));
  crash_gateway(1);
  reopen_closed_connection(connection, saved);
  EXPECT_TRUE(has_error(connection.write_block('b'), ErrorCode::kSessionEnded));
  EXPECT_EQ(read_block(0, 0), 'c');
}

// The parameters are the gateways of the older and the newer connection. Gateway 0 owns the volume at first.
class ExclusiveSessionTest : public WriterHistoryTest, public testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  void SetUp() override {
    WriterHistoryTest::SetUp();
    ASSERT_TRUE(write_blocks(0, 0, 'o'));
    older = connect_exclusively(std::get<0>(GetParam()));
    newer = connect_exclusively(std::get<1>(GetParam()));
  }

  Connection older;
  Connection newer;
};

INSTANTIATE_TEST_SUITE_P(Routes, ExclusiveSessionTest, testing::Combine(testing::Values(0, 1), testing::Values(0, 1)));

TEST_P(ExclusiveSessionTest, OpenConnectionDoesNotReplaceAWriteOfANewerOne) {
  ASSERT_TRUE(newer.write_block('c'));
  EXPECT_TRUE(has_error(older.write_block('b'), ErrorCode::kSessionEnded));
  EXPECT_EQ(newer.read_block(), 'c');
}

// The older write goes into a chunk, which takes longer than the newer write's batch.
TEST_P(ExclusiveSessionTest, RunningWriteDoesNotReplaceAWriteOfANewerConnection) {
  TaskScope tasks(*older.gateway);
  tasks.spawn(older.session->write(0, make_block('b', 128)));
  ASSERT_TRUE(wait_for_event("volume.blocks_written_directly"));
  ASSERT_TRUE(newer.write_block('c'));
  simulator.run_for(2s);
  EXPECT_EQ(newer.read_block(), 'c');
}

TEST_P(ExclusiveSessionTest, OrderOutlastsAHandoff) {
  ASSERT_TRUE(older.write_block('a'));
  ASSERT_TRUE(newer.write_block('c'));
  move_volume(1);
  EXPECT_TRUE(has_error(older.write_block('b'), ErrorCode::kSessionEnded));
  EXPECT_TRUE(is_success(newer.write_block('d')));
}

// As in a cancelled migration, and while the service that resumes guests checks the volume.
TEST_P(ExclusiveSessionTest, NewerConnectionThatOnlyReadsEndsNothing) {
  EXPECT_EQ(newer.read_block(), 'o');
  ASSERT_TRUE(newer.gateway->run(newer.session->write(0, {})));
  ASSERT_TRUE(write_blocks(1, 1, 'x'));
  move_volume(1);
  EXPECT_TRUE(is_success(older.write_block('a')));
}

TEST_F(WriterHistoryTest, OlderExclusiveConnectionDoesNotWriteAfterATakeover) {
  ASSERT_TRUE(write_blocks(0, 0, 'o'));
  const Connection older = connect_exclusively(1);
  ASSERT_TRUE(connect_exclusively(0).write_block('c'));
  crash_gateway(0);
  EXPECT_TRUE(has_error(older.write_block('b'), ErrorCode::kSessionEnded));
  const Connection reconnected = connect_exclusively(1);
  EXPECT_EQ(reconnected.read_block(), 'c');
  EXPECT_TRUE(is_success(reconnected.write_block('d')));
}

}  // namespace
}  // namespace strew
