// Bursts of TLS handshakes, backlogs and congested links make calls slow, and do not fail them.
#include <gtest/gtest.h>

#include <deque>

#include "protocol/node_methods.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "runtime/simulator/simulator.h"

namespace strew {
namespace {

// Answers after `fragment_index` ms.
constexpr Method<wire::ReadFragmentRequest, wire::Empty> kSleep{1};
constexpr ClusterKey kTlsKey{.fixed_key = {1, 2, 3}, .encryption = Encryption::kAlways};

class RpcOverloadTest : public ::testing::Test {
 protected:
  void start_servers(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      servers.push_back(&simulator.add_process(fmt::format("server{}", index)));
      servers.back()->spawn(serve_requests(*servers.back()));
    }
    simulator.run_for(1ms);
  }

  static Task<> serve_requests(SimulatedProcess& process) {
    RpcServer server(process, kTlsKey);
    server.add_handler(kSleep, [](Message<wire::ReadFragmentRequest> request) -> Task<Result<Message<wire::Empty>>> {
      co_await sleep_for(std::chrono::milliseconds(request.body.fragment_index()));
      co_return Message<wire::Empty>{};
    });
    EXPECT_TRUE(server.listen(process.name + ":1"));
    co_await sleep_until(kNoDeadline);
  }

  Task<Result<>> call_server(RpcClient& caller, size_t index, CallOptions options, Duration delay = {}) {
    wire::ReadFragmentRequest request;
    request.set_fragment_index(delay / 1ms);
    CO_RETURN_IF_ERROR(co_await caller.call(kSleep, servers[index]->name + ":1", request, std::move(options)));
    ++success_count;
    co_return {};
  }

  // Calls all servers, of which the first resumed_count are cut off for 2.2 s and the others for 6 s.
  void call_through_stalls(size_t resumed_count) {
    for (size_t index = 0; index < servers.size(); ++index) ASSERT_TRUE(process.run(call_server(client, index, {})));
    simulator.run_for(1s);
    success_count = 0;
    for (size_t index = 0; index < servers.size(); ++index) {
      simulator.get_network().block_link(*servers[index], process);
      calls.spawn(call_server(client, index, {.timeout = 3s, .restarts_timeout_on_progress = true}));
    }
    simulator.run_for(2200ms);
    for (size_t index = 0; index < resumed_count; ++index)
      simulator.get_network().unblock_link(*servers[index], process);
    simulator.run_for(3800ms);
    simulator.get_network().heal();
    process.run(calls.join());
  }

  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("client");
  std::vector<SimulatedProcess*> servers;
  RpcClient client{process, kTlsKey};
  std::deque<RpcClient> other_clients;
  size_t success_count = 0;
  TaskScope calls{process};
};

TEST_F(RpcOverloadTest, ServerFinishesTenSecondsOfHandshakesWithoutRepeatingOne) {
  constexpr size_t kClientCount = 100;
  start_servers(1);
  servers[0]->set_event_cost("rpc.tls_started", 100ms);
  for (size_t count = 0; count < kClientCount; ++count) {
    calls.spawn(
        call_server(other_clients.emplace_back(process, kTlsKey), 0, {.timeout = 30s, .channel = Channel::kBulk}));
  }
  simulator.run_for(1s);
  EXPECT_TRUE(process.run(call_server(client, 0, {.timeout = 3s})));
  process.run(calls.join());
  EXPECT_EQ(success_count, kClientCount + 1);
  EXPECT_EQ(servers[0]->get_event_count("rpc.tls_started"), kClientCount + 1);
}

TEST_F(RpcOverloadTest, WaitBehindHandshakesThatSucceedDoesNotCountAgainstTheTimeout) {
  start_servers(40);
  for (size_t index = 0; index < servers.size(); ++index) {
    simulator.get_network().set_link_delay(*servers[index], process, 250ms);
    calls.spawn(call_server(client, index, {.timeout = 2s, .channel = Channel::kBulk}));
  }
  simulator.run_for(500ms);
  EXPECT_TRUE(process.run(call_server(client, 0, {.timeout = 2s})));
  process.run(calls.join());
  EXPECT_EQ(success_count, servers.size() + 1);
  EXPECT_GT(simulator.get_time(), 5s);
}

TEST_F(RpcOverloadTest, AnswersToEarlierCallsRestartTheTimeout) {
  start_servers(1);
  for (Duration delay = 500ms; delay <= 5s; delay += 500ms) {
    calls.spawn(call_server(client, 0, {.timeout = 1s, .restarts_timeout_on_progress = true}, delay));
  }
  process.run(calls.join());
  EXPECT_EQ(success_count, 10);
}

TEST_F(RpcOverloadTest, AnswersToLaterCallsDoNotRestartTheTimeout) {
  start_servers(1);
  for (Duration delay = 5s; delay > 0s; delay -= 400ms) {
    calls.spawn(call_server(client, 0, {.timeout = 900ms, .restarts_timeout_on_progress = true}, delay));
  }
  process.run(calls.join());
  EXPECT_EQ(success_count, 2);
  EXPECT_LT(simulator.get_time(), 1s);
}

TEST_F(RpcOverloadTest, SilentConnectionStaysOpenWhileSeveralOthersResumeLate) {
  start_servers(4);
  call_through_stalls(/*resumed_count=*/3);
  EXPECT_EQ(success_count, 4);
  EXPECT_EQ(simulator.get_event_count("rpc.unresponsive_connection_closed"), 0);
}

TEST_F(RpcOverloadTest, OneLateServerDoesNotExtendTheTimeoutsOfAnother) {
  start_servers(2);
  call_through_stalls(/*resumed_count=*/1);
  EXPECT_EQ(success_count, 1);
  EXPECT_EQ(simulator.get_event_count("rpc.unresponsive_connection_closed"), 1);
}

}  // namespace
}  // namespace strew
