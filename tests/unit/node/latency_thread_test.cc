// A simulated node whose connections are on several latency threads.
#include <deque>

#include "tests/unit/node/node_fixture.h"

namespace strew {
namespace {

constexpr uint32_t kLatencyThreadCount = 3;

// Has one connection on each latency thread.
class ThreadedNodeHarness : public NodeHarness {
 public:
  explicit ThreadedNodeHarness(uint64_t seed = 1) : NodeHarness(seed) {
    settings.latency_thread_count = kLatencyThreadCount;
    restart_node();
    while (clients.size() < kLatencyThreadCount) {
      RpcClient& rpc = clients.emplace_back(client_process, settings.cluster_key);
      STREW_CHECK(client_process.run(send_renewal(rpc)).has_value());
    }
  }

  Task<Result<>> send_renewal(RpcClient& rpc, uint32_t incarnation = 0) {
    const auto request = make_lane_request<wire::RenewLeaseRequest>(1, incarnation);
    CO_RETURN_IF_ERROR(co_await rpc.call(kRenewLease, settings.listen_address, request));
    co_return {};
  }

  Task<Result<>> send_slice(RpcClient& rpc, uint64_t sequence, size_t size_bytes = 600) {
    auto request = make_lane_request<wire::AppendSliceRequest>(1);
    request.set_sequence(sequence);
    CO_RETURN_IF_ERROR(co_await rpc.call(kAppendSlice, settings.listen_address, request,
                                         {.payload = {make_slice(1, sequence, size_bytes)}}));
    co_return {};
  }

  // Starts one append on each connection, and returns their results.
  std::vector<Result<>> append_concurrently(uint64_t first_sequence) {
    std::vector<Task<Result<>>> appends;
    appends.reserve(clients.size());
    for (RpcClient& rpc : clients) appends.push_back(send_slice(rpc, first_sequence++));
    return client_process.run(await_all(std::move(appends)));
  }

  std::deque<RpcClient> clients;
};

TEST(LatencyThreadTest, HandlersRunOnTheThreadsOfTheirAffinity) {
  using enum RpcServer::Affinity;
  constexpr size_t kFirst = kFirstLatencyThreadIndex;
  // The threads for two foreground connections and a bulk connection.
  const std::map<RpcServer::Affinity, std::vector<size_t>> expected_indexes = {
      {kMainThread, {0, 0, 0}},
      {kLatencyThread, {kFirst, kFirst + 1, 0}},
      {kConnectionThread, {kFirst, kFirst + 1, 1}}};
  for (const auto& [affinity, expected] : expected_indexes) {
    Simulator simulator(1);
    SimulatedProcess& process = simulator.add_process("server");
    SimulatedProcess& client_process = simulator.add_process("client");
    std::vector<size_t> indexes;
    RpcServer server(process, {});
    const WorkerThreads threads(process, 1, 2);
    const auto record_index = [&](Message<wire::Empty> request) -> Task<Result<Message<wire::Empty>>> {
      indexes.push_back(Executor::get_current_thread_index());
      co_return request;
    };
    server.add_handler(kEcho, record_index, nullptr, affinity);
    ASSERT_TRUE(server.listen("server:1"));
    const std::string address = "server:1";
    for (const Channel channel : {Channel::kForeground, Channel::kForeground, Channel::kBulk}) {
      RpcClient client(client_process, {});
      ASSERT_TRUE(client_process.run(client.call(kEcho, address, wire::Empty(), {.channel = channel})));
    }
    EXPECT_EQ(indexes, expected);
  }
}

TEST(LatencyThreadTest, FenceThatRacesWithAppendsOnAllThreadsLosesNoneAndRefusesLaterRequests) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    ThreadedNodeHarness node(seed);
    uint64_t next_sequence = 0;
    std::vector<uint64_t> acknowledged_sequences;
    TaskScope writers(node.client_process);
    for (size_t index = 0; index < 2 * kLatencyThreadCount; ++index) {
      writers.spawn([&, index]() -> Task<> {
        while (true) {
          const uint64_t sequence = next_sequence++;
          const Result<> appended = co_await node.send_slice(node.clients[index / 2], sequence, 1 + 3000 * index);
          if (!appended) {
            EXPECT_EQ(appended.error().code, ErrorCode::kFenced);
            co_return;
          }
          acknowledged_sequences.push_back(sequence);
        }
      });
    }
    while (acknowledged_sequences.size() < 3 * seed) node.simulator.run_for(50us);
    const NodeHarness::RecoveredLane recovered = node.recover_lane(1).value();
    for (RpcClient& rpc : node.clients) {
      EXPECT_EQ(get_error_code(node.client_process.run(node.send_renewal(rpc))), ErrorCode::kFenced);
    }
    node.client_process.run(writers.join());
    for (const uint64_t sequence : acknowledged_sequences) EXPECT_TRUE(recovered.slices.contains(sequence)) << sequence;
  }
}

TEST(LatencyThreadTest, WriteErrorEndsTheAppendsThatWaitOnOtherThreads) {
  ThreadedNodeHarness node;
  for (const Result<>& result : node.append_concurrently(0)) ASSERT_TRUE(result);
  node.disk.set_faults({.write_error_probability = 1, .extra_latency = 20ms});
  for (const Result<>& result : node.append_concurrently(10)) EXPECT_EQ(get_error_code(result), ErrorCode::kIo);
  for (RpcClient& rpc : node.clients) {
    EXPECT_EQ(get_error_code(node.client_process.run(node.send_renewal(rpc))), ErrorCode::kIo);
  }
}

TEST(LatencyThreadTest, ThreadThatKnowsTheDiskStillChecksTheIncarnation) {
  ThreadedNodeHarness node;
  for (RpcClient& rpc : node.clients) {
    EXPECT_EQ(get_error_code(node.client_process.run(node.send_renewal(rpc, 1))), ErrorCode::kConflict);
  }
}

TEST(LatencyThreadTest, DefaultThreadCountsFollowTheCores) {
  const auto choose_counts = [](NodeSettings settings, uint32_t core_count, uint32_t node_count) {
    choose_thread_counts(settings, core_count, node_count);
    return std::pair(settings.bulk_thread_count, settings.latency_thread_count);
  };
  EXPECT_THAT(choose_counts({}, 1, 1), testing::Pair(1, 1));
  EXPECT_THAT(choose_counts({}, 3, 1), testing::Pair(2, 1));
  EXPECT_THAT(choose_counts({}, 4, 1), testing::Pair(3, 2));
  EXPECT_THAT(choose_counts({}, 8, 1), testing::Pair(7, 6));
  EXPECT_THAT(choose_counts({}, 64, 1), testing::Pair(8, 8));
  EXPECT_THAT(choose_counts({}, 32, 12), testing::Pair(2, 1));
  EXPECT_THAT(choose_counts({.bulk_thread_count = 3}, 64, 1), testing::Pair(3, 2));
  EXPECT_THAT(choose_counts({.latency_thread_count = 1}, 64, 1), testing::Pair(8, 1));
}

}  // namespace
}  // namespace strew
