#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "protocol/node_methods.h"
#include "rpc/client.h"
#include "rpc/handshake.h"
#include "rpc/server.h"
#include "runtime/simulator/simulator.h"

namespace strew {
namespace {

using ::testing::HasSubstr;
using Text = Message<wire::ProbeNodeRequest>;

constexpr Method<wire::ProbeNodeRequest, wire::ProbeNodeRequest> kEcho{1};
constexpr Method<wire::ProbeNodeRequest, wire::ProbeNodeRequest> kBlock{2};
constexpr Method<wire::ProbeNodeRequest, wire::ProbeNodeRequest> kFail{3};
// Occupies disk `disk` for `fragment_index` ms, and returns 1 MiB.
constexpr Method<wire::ReadFragmentRequest, wire::Empty> kUseDisk{4};
constexpr ClusterKey kKey{{1, 2, 3}};
constexpr auto kAddress = "server:1";

Buffer make_random_bytes(size_t size) {
  std::mt19937 generator(size);
  Buffer buffer = Buffer::allocate(size);
  std::ranges::generate(buffer, generator);
  return buffer;
}

Buffer make_header(const FrameHeader& header) {
  Buffer buffer = Buffer::allocate(kFrameHeaderBytes);
  encode_frame_header(header, buffer.span());
  return buffer;
}

// With the checksum frame that precedes it on a connection without TLS.
Buffer make_frame(const FrameHeader& header, const Buffer& body = {}) {
  const Buffer encoded = make_header(header);
  const Buffer checksums = Buffer::allocate(kChecksumFrameBytes);
  encode_checksum_frame(encoded.span(), body.span(), {}, checksums.span());
  return flatten({checksums, encoded, body});
}

class RpcTest : public ::testing::Test {
 protected:
  void start_server(const RpcSettings& settings = {}) {
    server_process.spawn([this, settings]() -> Task<> {
      RpcServer server(server_process, kKey, settings);
      server.add_handler(kEcho, [](Text request) -> Task<Result<Text>> { co_return request; });
      server.add_handler(kBlock, [this](Text request) -> Task<Result<Text>> {
        co_await unblocked.wait();
        ++finished_handler_count;
        co_return request;
      });
      server.add_handler(kFail, [](Text) -> Task<Result<Text>> { co_return make_error(ErrorCode::kNoSpace, "full"); });
      server.add_handler(
          kUseDisk,
          [this](Message<wire::ReadFragmentRequest> request) -> Task<Result<Message<wire::Empty>>> {
            ++started_handler_count;
            const Semaphore::Permit permit =
                co_await disk_locks.try_emplace(request.body.disk(), 1).first->second.acquire();
            co_await sleep_for(std::chrono::milliseconds(request.body.fragment_index()));
            co_return Message<wire::Empty>{.payload = {Buffer::allocate_zeroed(kMiB)}};
          },
          [](const auto& request) { return RequestDemand{.resource = request.disk(), .response_bytes = kMiB}; });
      EXPECT_TRUE(server.listen(kAddress));
      co_await sleep_until(kNoDeadline);
    });
  }

  Result<Text> call(decltype(kEcho) method, CallOptions options = {}) {
    return client_process.run(rpc_client.call(method, server_address, text_request, std::move(options)));
  }

  Task<Result<>> use_disk(RpcClient& client, uint32_t disk, Duration duration, Duration timeout = 3s) {
    wire::ReadFragmentRequest request;
    request.set_disk(disk);
    request.set_fragment_index(duration / 1ms);
    const CallOptions options{
        .timeout = timeout, .channel = Channel::kBulk, .payload = {Buffer::allocate_zeroed(64 * kKiB)}};
    CO_RETURN_IF_ERROR(co_await client.call(kUseDisk, server_address, request, options));
    ++successful_call_count;
    co_return {};
  }

  // Returns true if the server closes a connection that sends these bytes.
  bool is_disconnected_after(BufferChain bytes, bool authenticates = true) {
    return client_process.run([&]() -> Task<bool> {
      std::unique_ptr<Socket> socket = (co_await client_process.connect(kAddress)).value();
      if (authenticates) EXPECT_TRUE(co_await authenticate_as_client(client_process, socket, kKey));
      if (!bytes.empty()) (void)co_await socket->send(bytes);
      const TimePoint deadline = client_process.now() + 5s;
      while (true) {
        const auto received = co_await await_with_deadline(socket->receive(Buffer::allocate(kKiB)), deadline);
        if (!received) co_return received.error().code != ErrorCode::kTimeout;
      }
    });
  }

  std::map<uint32_t, Semaphore> disk_locks;
  Simulator simulator;
  SimulatedProcess& server_process = simulator.add_process("server");
  SimulatedProcess& client_process = simulator.add_process("client");
  RpcClient rpc_client{client_process, kKey};
  std::string server_address = kAddress;
  wire::ProbeNodeRequest text_request;
  Event unblocked;
  int started_handler_count = 0;
  int finished_handler_count = 0;
  int successful_call_count = 0;
};

TEST_F(RpcTest, TlsHandshakeWaitsForASlotBeyondTheHandshakeTimeout) {
  start_server();
  ClusterKey key = kKey;
  key.encryption = Encryption::kAlways;
  const Duration timeout = RpcSettings().handshake_timeout;
  const auto slots = std::make_shared<Semaphore>(1);
  client_process.spawn([&]() -> Task<> {
    const Semaphore::Permit permit = co_await slots->acquire();
    co_await sleep_for(3 * timeout);
    EXPECT_EQ(client_process.get_event_count("rpc.tls_started"), 0);
  });
  EXPECT_TRUE(client_process.run([&]() -> Task<Result<>> {
    std::unique_ptr<Socket> socket = (co_await client_process.connect(kAddress)).value();
    const HandshakeLimits limits{client_process.now() + timeout, timeout, slots};
    CO_RETURN_IF_ERROR(co_await authenticate_as_client(client_process, socket, key, Channel::kForeground, limits));
    co_return {};
  }));
  EXPECT_GT(simulator.get_time(), 2 * timeout);
}

TEST_F(RpcTest, PayloadsOfEverySizeAndPriorityArriveUnchanged) {
  start_server();
  text_request.set_address("body");
  for (const auto& [priority, channel] :
       {std::pair(Priority::kClient, Channel::kForeground), std::pair(Priority::kClient, Channel::kBulk),
        std::pair(Priority::kGc, Channel::kForeground)}) {
    for (const size_t size : {0UL, 1UL, 32 * kKiB, 32 * kKiB + 1, 64 * kKiB, 524800UL, 5 * kMiB}) {
      const Buffer data = make_random_bytes(size);
      const Result<Text> reply =
          call(kEcho, {.channel = channel,
                       .payload = {data.slice(0, size / 3), data.slice(size / 3, size - size / 3)},
                       .priority = priority});
      ASSERT_TRUE(reply) << reply.error().message;
      EXPECT_EQ(reply->body.address(), "body");
      EXPECT_EQ(reply->payload.size(), size == 0 ? 0 : 1);
      EXPECT_TRUE(std::ranges::equal(flatten(reply->payload), data)) << size;
    }
  }
}

TEST_F(RpcTest, HandlerErrorAndUnknownMethodReachTheCaller) {
  start_server();
  const Result<Text> reply = call(kFail);
  ASSERT_TRUE(has_error(reply, ErrorCode::kNoSpace));
  EXPECT_EQ(reply.error().message, "full");
  EXPECT_TRUE(has_error(call({99}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(call(kEcho));
}

TEST_F(RpcTest, OversizedPayloadIsRefusedBeforeSending) {
  start_server();
  EXPECT_TRUE(
      has_error(call(kEcho, {.payload = {Buffer::allocate(kMaxFramePayloadBytes + 1)}}), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(call(kEcho));
}

TEST_F(RpcTest, WrongKeyIsRefusedWithItsCause) {
  start_server();
  RpcClient other_client(client_process, ClusterKey{{9}});
  const Result<Text> reply = client_process.run(other_client.call(kEcho, server_address, text_request));
  ASSERT_TRUE(has_error(reply, ErrorCode::kUnavailable));
  EXPECT_THAT(reply.error().message, HasSubstr("different cluster key"));
}

TEST_F(RpcTest, UnresponsiveOrForeignPeerIsDisconnectedBeforeAuthentication) {
  start_server();
  EXPECT_TRUE(is_disconnected_after({}, false));
  EXPECT_TRUE(is_disconnected_after({make_random_bytes(100)}, false));
  EXPECT_EQ(simulator.get_event_count("rpc.connection_rejected"), 2);
}

TEST_F(RpcTest, PeerOfAnotherVersionIsRefusedByBothEnds) {
  const std::unique_ptr<Listener> listener = server_process.listen("server:2").value();
  for (const uint32_t version : {kRpcVersion - 1, kRpcVersion + 1}) {
    const Buffer greeting = Buffer::allocate_zeroed(32);
    std::ranges::copy(to_bytes(fmt::format("STREWRPC{:c}", version)), greeting.data());
    std::unique_ptr<Socket> client_socket = client_process.run(client_process.connect("server:2")).value();
    std::unique_ptr<Socket> server_socket = server_process.run(listener->accept()).value();
    ASSERT_TRUE(server_process.run(server_socket->send({greeting})));
    ASSERT_TRUE(client_process.run(client_socket->send({greeting})));
    for (const Error& error :
         {client_process.run(authenticate_as_client(client_process, client_socket, kKey)).error(),
          server_process.run(authenticate_as_server(server_process, server_socket, kKey)).error()}) {
      EXPECT_EQ(error.code, ErrorCode::kInvalidArgument);
      EXPECT_THAT(error.message, HasSubstr(fmt::format("RPC version {}", version)));
    }
  }
}

TEST_F(RpcTest, PeersConnectOnlyWithACommonClusterVersion) {
  server_process.get_version_gate().reset({2, 3});
  start_server();
  const auto call_with_versions = [&](ClusterVersionInterval versions) {
    client_process.get_version_gate().reset(versions);
    RpcClient other_client(client_process, kKey);
    return client_process.run(other_client.call(kEcho, server_address, text_request));
  };
  EXPECT_TRUE(call_with_versions({1, 2}));
  EXPECT_TRUE(call_with_versions({3, 4}));
  for (const ClusterVersionInterval versions : {ClusterVersionInterval{1, 1}, {4, 5}}) {
    const Result<Text> reply = call_with_versions(versions);
    ASSERT_FALSE(reply);
    EXPECT_THAT(reply.error().message, HasSubstr("the peer supports cluster versions 2 to 3"));
  }
  simulator.run_for(1s);
  EXPECT_EQ(simulator.get_event_count("rpc.connection_rejected"), 2);
}

TEST_F(RpcTest, ProcessThatKnowsTheActiveVersionRefusesAPeerThatLacksIt) {
  start_server();
  for (const auto& [new_process, old_process] :
       {std::pair(&client_process, &server_process), {&server_process, &client_process}}) {
    new_process->get_version_gate().reset({1, 2});
    old_process->get_version_gate().reset({1, 1});
    for (const ClusterVersion active_version : {1, 2}) {
      new_process->get_version_gate().record_active_version(active_version);
      RpcClient other_client(client_process, kKey);
      EXPECT_EQ(client_process.run(other_client.call(kEcho, server_address, text_request)).has_value(),
                active_version == 1);
    }
  }
}

TEST_F(RpcTest, IdleHandshakesDoNotLockOutAClient) {
  start_server({.max_handshakes = 2});
  const auto first = client_process.run(client_process.connect(kAddress));
  const auto second = client_process.run(client_process.connect(kAddress));
  EXPECT_TRUE(call(kEcho, {.timeout = 100ms}));
  EXPECT_EQ(simulator.get_event_count("rpc.handshake_evicted"), 1);
}

TEST_F(RpcTest, ClientThatHasProvedItsKeyIsNotEvictedFromItsTlsHandshake) {
  start_server({.max_handshakes = 2});
  ClusterKey key = kKey;
  key.encryption = Encryption::kAlways;
  const auto slots = std::make_shared<Semaphore>(1);
  client_process.spawn([&]() -> Task<> {
    const Semaphore::Permit permit = co_await slots->acquire();
    co_await sleep_for(500ms);
    const auto first = co_await client_process.connect(kAddress);
    const auto second = co_await client_process.connect(kAddress);
    co_await sleep_for(500ms);
  });
  EXPECT_TRUE(client_process.run([&]() -> Task<Result<>> {
    std::unique_ptr<Socket> socket = (co_await client_process.connect(kAddress)).value();
    const HandshakeLimits limits{.tls_slots = slots};
    CO_RETURN_IF_ERROR(co_await authenticate_as_client(client_process, socket, key, Channel::kForeground, limits));
    co_return {};
  }));
  EXPECT_EQ(simulator.get_event_count("rpc.handshake_evicted"), 0);
}

TEST_F(RpcTest, ServerComputesNoKeysForAClientThatHasGivenUp) {
  ClusterKey key = kKey;
  key.encryption = Encryption::kAlways;
  const std::unique_ptr<Listener> listener = server_process.listen(kAddress).value();
  client_process.spawn([&]() -> Task<> {
    std::unique_ptr<Socket> socket = (co_await client_process.connect(kAddress)).value();
    const auto result =
        co_await authenticate_as_client(client_process, socket, key, Channel::kBulk, {.tls_timeout = 3s});
    EXPECT_TRUE(has_error(result, ErrorCode::kTimeout));
  });
  std::unique_ptr<Socket> socket = server_process.run(listener->accept()).value();
  const HandshakeLimits limits{.tls_slots = std::make_shared<Semaphore>(1)};
  server_process.spawn([slots = limits.tls_slots]() -> Task<> {
    const Semaphore::Permit permit = co_await slots->acquire();
    co_await sleep_for(4s);
  });
  EXPECT_TRUE(
      has_error(server_process.run(authenticate_as_server(server_process, socket, key, limits)), ErrorCode::kClosed));
  EXPECT_EQ(server_process.get_event_count("rpc.tls_started"), 0);
}

TEST_F(RpcTest, MalformedFrameCostsOnlyItsConnection) {
  start_server();
  ASSERT_TRUE(call(kEcho));
  const Buffer offer =
      make_frame({.type = FrameType::kRequest, .priority = Priority::kGc, .code = kEcho.number, .payload_bytes = kMiB});
  const std::vector<BufferChain> inputs = {
      {make_frame({.type = FrameType{}})},
      {Buffer::allocate_zeroed(kChecksumFrameBytes + kFrameHeaderBytes)},
      {make_frame({.type = FrameType::kChecksum, .body_bytes = 4}, Buffer::allocate_zeroed(4))},
      {make_frame({.type = FrameType::kClusterId, .body_bytes = kMaxClusterIdBytes + 1})},
      {make_frame({.type = FrameType::kRequest, .body_bytes = UINT32_MAX})},
      {make_frame({.type = FrameType::kResponse})},
      {make_frame({.type = FrameType::kRequest, .code = kEcho.number, .body_bytes = 1}, Buffer::allocate_zeroed(1))},
      {make_frame({.type = FrameType::kGrant, .payload_bytes = kBlockBytes})},
      {make_frame({.type = FrameType::kAcknowledgement})},
      {offer, offer},
      {offer, make_frame({.type = FrameType::kPiece, .payload_bytes = kMiB})},
  };
  for (const BufferChain& input : inputs) EXPECT_TRUE(is_disconnected_after(input));
  EXPECT_FALSE(is_disconnected_after({make_frame({.type = FrameType::kRequest, .code = kEcho.number})}));
  EXPECT_EQ(simulator.get_event_count("rpc.connection_rejected"), inputs.size());
  EXPECT_TRUE(call(kEcho));
}

TEST_F(RpcTest, DeadPeerFailsFastAndRestartedPeerIsReachedWithin100Milliseconds) {
  start_server();
  ASSERT_TRUE(call(kEcho));
  server_process.crash();
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_TRUE(has_error(call(kEcho, {.timeout = 10ms}), ErrorCode::kUnavailable));
  }
  start_server();
  simulator.run_for(90ms);
  EXPECT_TRUE(call(kEcho, {.timeout = 10ms}));
}

TEST_F(RpcTest, UnresponsiveConnectionIsReplacedEvenIfEveryCallTimedOut) {
  start_server();
  ASSERT_TRUE(call(kEcho));
  simulator.get_network().partition(client_process, server_process);
  EXPECT_TRUE(has_error(call(kEcho, {.timeout = 100ms}), ErrorCode::kTimeout));
  simulator.run_for(6s);
  EXPECT_EQ(simulator.get_event_count("rpc.unresponsive_connection_closed"), 1);
  simulator.get_network().heal();
  EXPECT_TRUE(call(kEcho));
}

TEST_F(RpcTest, BlockedHandlerNeitherBlocksNorClosesItsConnection) {
  start_server();
  EXPECT_TRUE(has_error(call(kBlock, {.timeout = 60s}), ErrorCode::kTimeout));
  EXPECT_TRUE(call(kEcho));
  EXPECT_EQ(simulator.get_event_count("rpc.unresponsive_connection_closed"), 0);
}

TEST_F(RpcTest, HandlerFinishesAfterItsCallerHasGone) {
  start_server();
  EXPECT_FALSE(call(kBlock, {.timeout = 10ms}));
  simulator.get_network().reset_connections(client_process);
  simulator.run_for(1s);
  unblocked.set();
  simulator.run_for(1s);
  EXPECT_EQ(finished_handler_count, 1);
}

TEST_F(RpcTest, RequestsWithoutCreditBeyondTheMemoryLimitGiveBusy) {
  start_server({.request_memory_bytes = 8 * kKiB});
  EXPECT_TRUE(has_error(call(kBlock, {.timeout = 10ms}), ErrorCode::kTimeout));
  EXPECT_TRUE(has_error(call(kEcho), ErrorCode::kBusy));
  unblocked.set();
  simulator.run_for(10ms);
  EXPECT_TRUE(call(kEcho));
}

TEST_F(RpcTest, PausedPeerBoundsTheUnsentBytes) {
  start_server();
  ASSERT_TRUE(call(kEcho));
  server_process.pause();
  const CallOptions options{.timeout = 1ms, .payload = {Buffer::allocate_zeroed(33 * kMiB)}};
  EXPECT_TRUE(has_error(call(kEcho, options), ErrorCode::kTimeout));
  EXPECT_TRUE(has_error(call(kEcho, options), ErrorCode::kTimeout));
  EXPECT_TRUE(has_error(call(kEcho, options), ErrorCode::kBusy));
}

TEST_F(RpcTest, CallThatEndsBeforeItsFirstGrantSendsNoPayload) {
  start_server();
  unblocked.set();
  ASSERT_TRUE(call(kEcho, {.channel = Channel::kBulk}));
  server_process.pause();
  const CallOptions options{.timeout = 1ms, .channel = Channel::kBulk, .payload = {Buffer::allocate_zeroed(33 * kMiB)}};
  for (int count = 0; count < 3; ++count) EXPECT_TRUE(has_error(call(kBlock, options), ErrorCode::kTimeout));
  server_process.resume();
  simulator.run_for(10s);
  EXPECT_EQ(finished_handler_count, 0);
  EXPECT_EQ(simulator.get_event_count("rpc.call_cancelled"), 3);
  EXPECT_EQ(simulator.get_event_count("rpc.unresponsive_connection_closed"), 0);
  EXPECT_EQ(simulator.get_event_count("rpc.connection_rejected"), 0);
}

TEST_F(RpcTest, CallsWaitForCreditFarBeyondTheirTimeoutWhileTheQueueAdvances) {
  start_server({.request_memory_bytes = 128 * kMiB});
  TaskScope calls(client_process);
  for (int count = 0; count < 60; ++count) calls.spawn(use_disk(rpc_client, 1, 1s));
  simulator.run_for(500ms);
  EXPECT_EQ(started_handler_count, 3);
  client_process.run(calls.join());
  EXPECT_EQ(successful_call_count, 60);
}

TEST_F(RpcTest, HungQueueTimesOutAndDelaysNoOtherQueue) {
  start_server({.request_memory_bytes = 16 * kMiB});
  TaskScope calls(client_process);
  for (int count = 0; count < 60; ++count) calls.spawn(use_disk(rpc_client, 1, 1h));
  for (int count = 0; count < 31; ++count) EXPECT_TRUE(client_process.run(use_disk(rpc_client, 2, 100ms, 150ms)));
  EXPECT_EQ(calls.get_task_count(), 0);
  EXPECT_EQ(started_handler_count, 32);
}

TEST_F(RpcTest, PausedClientLeavesCreditForOthersAndThenLosesItsOwn) {
  start_server({.request_memory_bytes = 128 * kMiB});
  SimulatedProcess& paused = simulator.add_process("paused");
  paused.spawn([&]() -> Task<> {
    RpcClient client(paused, kKey);
    TaskScope calls(paused);
    for (int count = 0; count < 200; ++count) calls.spawn(use_disk(client, 1, 10ms));
    co_await calls.join();
  });
  simulator.run_for(100ms);
  paused.pause();
  EXPECT_TRUE(client_process.run(use_disk(rpc_client, 1, 10ms, 500ms)));
  simulator.run_for(3s);
  EXPECT_TRUE(client_process.run(use_disk(rpc_client, 1, 10ms, 50ms)));
  simulator.run_for(7s);
  EXPECT_EQ(simulator.get_event_count("rpc.unresponsive_client_closed"), 1);
  paused.crash();
}

TEST_F(RpcTest, OnlyAnIdempotentCallIsResentAndOnlyOnce) {
  start_server();
  for (const auto& [is_idempotent, reset_count] : {std::pair(false, 1), std::pair(true, 1), std::pair(true, 2)}) {
    unblocked.reset();
    TaskScope faults(client_process);
    faults.spawn([&]() -> Task<> {
      for (int count = 0; count < reset_count; ++count) {
        co_await sleep_for(100ms);
        simulator.get_network().reset_connections(client_process);
      }
      unblocked.set();
    });
    EXPECT_EQ(call(kBlock, {.is_idempotent = is_idempotent}).has_value(), is_idempotent && reset_count == 1);
  }
}

TEST_F(RpcTest, PausedSenderDoesNotStallOtherPacedTransfers) {
  start_server();
  const CallOptions options{.timeout = 1s, .payload = {make_random_bytes(8 * kMiB)}, .priority = Priority::kFlush};
  SimulatedProcess& paused = simulator.add_process("paused");
  paused.spawn([&]() -> Task<> {
    RpcClient client(paused, kKey);
    (void)co_await client.call(kEcho, server_address, text_request, options);
  });
  simulator.run_for(2ms);
  paused.pause();
  EXPECT_TRUE(call(kEcho, options));
  paused.crash();
}

TEST_F(RpcTest, UnreadResponseBodiesCountTowardTheMemoryBound) {
  start_server({.request_memory_bytes = 8 * kMiB});
  text_request.set_address(std::string(64 * kKiB, 'a'));
  const Buffer body = Buffer::copy_from(to_bytes(text_request.SerializeAsString()));
  std::unique_ptr<Socket> socket = client_process.run(client_process.connect(kAddress)).value();
  ASSERT_TRUE(client_process.run(authenticate_as_client(client_process, socket, kKey)));
  for (uint32_t call_id = 0; call_id < 256; ++call_id) {
    const Buffer frame = make_frame({.type = FrameType::kRequest,
                                     .code = kEcho.number,
                                     .call_id = call_id,
                                     .body_bytes = static_cast<uint32_t>(body.size())},
                                    body);
    ASSERT_TRUE(client_process.run(socket->send({frame})));
  }
  EXPECT_GT(simulator.get_event_count("rpc.server_busy"), 192);
  simulator.run_for(1s);  // The unsent responses, which hold no credit, become inactive.
  EXPECT_TRUE(call(kEcho));
}

TEST_F(RpcTest, ConnectionThatIsIdleFor59MinutesNeedsNoHandshake) {
  start_server();
  ASSERT_TRUE(call(kEcho));
  const TimePoint idle_start_time = client_process.now();
  simulator.run_for(59min);
  ASSERT_TRUE(call(kEcho));
  const TimePoint handshake_end_time = rpc_client.get_handshake_end_time(server_address, Channel::kForeground);
  EXPECT_GT(handshake_end_time, TimePoint::min());
  EXPECT_LE(handshake_end_time, idle_start_time);
}

TEST_F(RpcTest, IdleConnectionIsClosedAndReopenedOnDemand) {
  start_server();
  ASSERT_TRUE(call(kEcho));
  simulator.run_for(RpcSettings().idle_timeout + 10s);
  server_process.cut_power();
  start_server();
  EXPECT_TRUE(call(kEcho));  // An open connection would have been reset.
}

// Records the size of the buffer that the last receive holds.
class RecordingSocket : public Socket {
 public:
  RecordingSocket(std::unique_ptr<Socket> inner, size_t& buffer_bytes)
      : inner_(std::move(inner)), buffer_bytes_(buffer_bytes) {}

  Task<Result<size_t>> receive(Buffer destination) override {
    buffer_bytes_ = destination.size();
    return inner_->receive(std::move(destination));
  }
  Task<Result<>> send(BufferChain data) override { return inner_->send(std::move(data)); }

 private:
  std::unique_ptr<Socket> inner_;
  size_t& buffer_bytes_;
};

// Records the receive buffer of its one connection, at either end.
class RecordingProcess : public SimulatedProcess {
 public:
  RecordingProcess(Simulator& simulator, std::string process_name, size_t process_index, size_t& buffer_bytes)
      : SimulatedProcess(simulator, std::move(process_name), process_index), buffer_bytes_(buffer_bytes) {}

  Task<Result<std::unique_ptr<Socket>>> connect(std::string address) override {
    co_return std::make_unique<RecordingSocket>((co_await SimulatedProcess::connect(address)).value(), buffer_bytes_);
  }
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    return std::make_unique<RecordingListener>(SimulatedProcess::listen(address).value(), buffer_bytes_);
  }

 private:
  struct RecordingListener : Listener {
    RecordingListener(std::unique_ptr<Listener> listener, size_t& size)
        : inner(std::move(listener)), buffer_bytes(size) {}

    Task<Result<std::unique_ptr<Socket>>> accept() override {
      co_return std::make_unique<RecordingSocket>((co_await inner->accept()).value(), buffer_bytes);
    }

    std::unique_ptr<Listener> inner;
    size_t& buffer_bytes;
  };

  size_t& buffer_bytes_;
};

TEST(RpcMemoryTest, BothEndsOfAnIdleConnectionReleaseTheReceiveBuffersOfItsLastBurst) {
  size_t server_buffer_bytes = 0;
  size_t client_buffer_bytes = 0;
  Simulator simulator;
  SimulatedProcess& server_process = simulator.add_process<RecordingProcess>("server", server_buffer_bytes);
  SimulatedProcess& client_process = simulator.add_process<RecordingProcess>("client", client_buffer_bytes);
  RpcServer server(server_process, kKey);
  server.add_handler(kEcho, [](Text request) -> Task<Result<Text>> { co_return request; });
  ASSERT_TRUE(server.listen(kAddress));
  RpcClient client(client_process, kKey);
  TaskScope calls(client_process);
  for (int count = 0; count < 100; ++count) {
    calls.spawn([&]() -> Task<> {
      const CallOptions options{.payload = {Buffer::allocate_zeroed(16 * kKiB)}};
      EXPECT_TRUE(co_await client.call(kEcho, kAddress, {}, options));
    });
  }
  client_process.run(calls.join());
  ASSERT_GE(std::min(server_buffer_bytes, client_buffer_bytes), 32 * kKiB);

  simulator.run_for(RpcSettings().buffer_timeout + 2s);
  EXPECT_LE(server_buffer_bytes, 8 * kKiB);
  EXPECT_LE(client_buffer_bytes, 8 * kKiB);
}

TEST(FrameTest, HeaderMatchesTheDocumentedFormat) {
  const Buffer header = make_header({.type = FrameType::kResponse,
                                     .priority = Priority::kGc,
                                     .code = 0x0304,
                                     .call_id = 0x05060708,
                                     .body_bytes = 0x090a,
                                     .payload_bytes = 0x0b0c0d});
  EXPECT_THAT(header.span(), testing::ElementsAre(2, 5, 4, 3, 8, 7, 6, 5, 10, 9, 0, 0, 13, 12, 11, 0));
}

TEST(FrameTest, AcceptedHeadersEncodeToTheSameBytes) {
  std::mt19937 generator(1);
  int accepted_count = 0;
  for (int iteration = 0; iteration < 100'000; ++iteration) {
    const Buffer input = Buffer::allocate(generator() % (kFrameHeaderBytes + 2));
    std::ranges::generate(input, [&] { return generator() % 2 == 0 ? 0 : generator() % 9; });
    const Result<FrameHeader> header = decode_frame_header(input.span());
    if (!header) continue;
    ++accepted_count;
    ASSERT_TRUE(std::ranges::equal(make_header(*header), input.span().first(kFrameHeaderBytes)));
  }
  EXPECT_GT(accepted_count, 100);
}

}  // namespace
}  // namespace strew
