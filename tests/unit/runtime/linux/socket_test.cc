#include <climits>

#include "runtime/stream.h"
#include "tests/unit/runtime/linux/linux_fixture.h"

namespace strew {
namespace {

class SocketTest : public LinuxTest {
 protected:
  void connect_pair(const std::string& listen_address, const std::string& connect_address) {
    listener = get_value(runtime->listen(listen_address));
    client = get_value(run(runtime->connect(connect_address)));
    server = get_value(run(listener->accept()));
  }
  void connect_pair() { connect_pair(port.get_address(), port.get_address()); }

  void expect_transfer(const BufferChain& data) {
    TaskScope scope(*runtime);
    scope.spawn(client->send(data));
    StreamReader reader(*server);
    EXPECT_TRUE(std::ranges::equal(get_value(run(reader.read(get_total_size(data)))), flatten(data)));
  }

  Buffer create_random_buffer(size_t size) {
    Buffer buffer = Buffer::allocate(size);
    runtime->fill_secure_random(buffer.span());
    return buffer;
  }

  ReservedPort port;
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Socket> client;
  std::unique_ptr<Socket> server;
};

TEST_F(SocketTest, SendsMorePiecesThanIovMaxAndMoreBytesThanTheSocketBuffer) {
  connect_pair();
  BufferChain data;
  for (size_t index = 0; index < 3 * IOV_MAX; ++index) data.push_back(create_random_buffer(index * 7 % 9000));
  expect_transfer(data);
}

TEST_F(SocketTest, ConnectsByHostName) {
  connect_pair(port.get_address(), port.get_address("localhost"));
  expect_transfer({create_random_buffer(10)});
}

TEST_F(SocketTest, ReplacesAStaleUnixSocketButNotAnotherFile) {
  const std::string address = "unix:" + directory.get_path("socket");
  EXPECT_TRUE(runtime->listen(address));
  connect_pair(address, address);
  expect_transfer({create_random_buffer(10)});
  const std::string path = directory.create_file("file", 1);
  EXPECT_FALSE(runtime->listen("unix:" + path));
  EXPECT_TRUE(std::filesystem::is_regular_file(path));
}

TEST_F(SocketTest, RefusedConnectionIsUnavailable) {
  EXPECT_TRUE(has_error(run(runtime->connect(port.get_address())), ErrorCode::kUnavailable));
}

TEST_F(SocketTest, DestructionAfterACancelledReceiveClosesTheConnection) {
  connect_pair();
  EXPECT_TRUE(has_error(run(await_with_deadline(client->receive(Buffer::allocate(1)), runtime->now() + 1ms)),
                        ErrorCode::kTimeout));
  client.reset();
  EXPECT_TRUE(has_error(run(server->receive(Buffer::allocate(1))), ErrorCode::kClosed));
}

TEST_F(SocketTest, OffloadedOperationsContinueAfterAFullOrEmptySocket) {
  runtime->set_copy_thread_count(1);
  connect_pair();
  const BufferChain data{create_random_buffer(32 * kMiB)};
  TaskScope unread_send(*runtime);
  unread_send.spawn(server->send(data));
  for (int count = 0; count < 4; ++count) expect_transfer(data);
}

TEST_F(SocketTest, DestructionAfterCancelledOffloadedReceivesClosesTheConnections) {
  runtime->set_copy_thread_count(2);
  const Buffer destination = Buffer::allocate(kMiB);
  const auto cancel_receives = [&](int yield_count) -> Task<bool> {
    std::vector<std::unique_ptr<Socket>> peers;
    {
      std::vector<std::unique_ptr<Socket>> sockets;
      TaskScope receives(*runtime);
      for (int index = 0; index < 8; ++index) {
        std::array<int, 2> ends{};
        STREW_CHECK(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) == 0);
        peers.push_back(runtime->adopt_socket(FileDescriptor(ends[0])));
        sockets.push_back(runtime->adopt_socket(FileDescriptor(ends[1])));
        receives.spawn(sockets.back()->receive(destination));
      }
      for (int count = 0; count < yield_count; ++count) co_await yield_to_io();
    }
    for (const auto& peer : peers) {
      const auto result = co_await await_with_deadline(peer->receive(Buffer::allocate(1)), runtime->now() + 20s);
      if (!has_error(result, ErrorCode::kClosed)) co_return false;
    }
    co_return true;
  };
  for (int round = 0; round < 3000; ++round) ASSERT_TRUE(run(cancel_receives(1 + round % 16))) << "round " << round;
}

TEST_F(SocketTest, InterruptedReceiveLosesNoBytes) {
  connect_pair();
  TaskScope scope(*runtime);
  scope.spawn([&]() -> Task<> {
    co_await sleep_for(1ms);
    server->interrupt_receive();
  });
  EXPECT_TRUE(has_error(run(server->receive(Buffer::allocate(1))), ErrorCode::kTimeout));
  server->interrupt_receive();  // No receive is outstanding.
  expect_transfer({create_random_buffer(10)});
}

TEST_F(SocketTest, ExtraPollHandlesArrivedInputBeforeDeferredWork) {
  const std::string address = "unix:" + directory.get_path("socket");
  connect_pair(address, address);
  for (const size_t extra_poll_count : {1, 0}) {
    runtime->set_max_extra_poll_count(extra_poll_count);
    TaskScope receives(*runtime);
    receives.spawn(server->receive(Buffer::allocate(2)));
    const auto count_pending_receives = [&]() -> Task<size_t> {
      co_await yield_to_io();
      co_await yield_to_io();  // The first one may resume before the receive is submitted.
      EXPECT_EQ(::write(client->get_descriptor(), "a", 1), 1);
      co_await defer_until_idle();
      co_return receives.get_task_count();
    };
    EXPECT_EQ(run(count_pending_receives()), 1 - extra_poll_count);
  }
}

TEST_F(SocketTest, CancelledSendKeepsItsBufferUntilTheKernelIsDone) {
  connect_pair();
  TaskScope(*runtime).spawn(client->send({Buffer::allocate_zeroed(32 * kMiB)}));
  client.reset();
  const Buffer buffer = Buffer::allocate(kMiB);
  size_t received_bytes = 0;
  while (const Result<size_t> size = run(server->receive(buffer))) {
    EXPECT_EQ(std::ranges::count(buffer.slice(0, *size), 0), *size);
    received_bytes += *size;
  }
  EXPECT_GT(received_bytes, 0);
}

TEST_F(SocketTest, SendToAClosedPeerFailsWithoutASignal) {
  connect_pair();
  server.reset();
  EXPECT_FALSE(run(client->send({Buffer::allocate_zeroed(32 * kMiB)})));
}

TEST_F(SocketTest, AddressIsFreeAfterACancelledAccept) {
  connect_pair();
  EXPECT_FALSE(run(await_with_deadline(listener->accept(), runtime->now() + 1ms)));
  listener.reset();
  connect_pair();
  expect_transfer({create_random_buffer(10)});
}

TEST_F(SocketTest, QueuedConnectionsAreAcceptedInOneIterationOfTheLoop) {
  constexpr size_t kConnectionCount = 20;
  connect_pair();
  std::vector<std::unique_ptr<Socket>> sockets;
  while (sockets.size() < kConnectionCount) sockets.push_back(get_value(run(runtime->connect(port.get_address()))));
  size_t accepted_count = 0;
  TaskScope scope(*runtime);
  scope.spawn([&]() -> Task<> {
    while (co_await listener->accept()) ++accepted_count;
  });
  run([]() -> Task<> { co_await yield_to_io(); }());
  // The kernel may queue a connection only after its connect has returned.
  EXPECT_GE(accepted_count, kConnectionCount / 2);
}

TEST_F(SocketTest, CompletesMoreOperationsAtOnceThanTheRingHolds) {
  constexpr size_t kOperationCount = 3000;
  connect_pair();
  std::vector<Task<Result<>>> sends;
  sends.reserve(kOperationCount);
  for (size_t index = 0; index < kOperationCount; ++index) sends.push_back(client->send({Buffer::allocate_zeroed(1)}));
  for (const Result<>& result : run(await_all(std::move(sends)))) EXPECT_TRUE(result);
  StreamReader reader(*server);
  EXPECT_TRUE(run(reader.read(kOperationCount)));
}

TEST(AddressTest, RefusesMalformedAddresses) {
  for (const char* text : {"", "host", "host:", ":1", "host:0", "host:65536", "host:x", "::1:80", "a/b:1", "unix:"}) {
    EXPECT_TRUE(has_error(parse_address(text), ErrorCode::kInvalidArgument)) << text;
  }
  EXPECT_FALSE(parse_address("unix:" + std::string(108, 'x')));
  EXPECT_EQ(get_value(parse_address("[::1]:80")).host, "::1");
}

}  // namespace
}  // namespace strew
