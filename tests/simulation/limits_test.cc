// A volume's I/O limits, measured in simulated time against clients that never pause.
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

constexpr size_t kLimitedQueueDepth = 64;
constexpr Duration kMeasuredPeriod = 10s;
// The clocks' rates differ by up to 1%, and a burst adds 1% of kMeasuredPeriod.
constexpr double kTolerance = 0.03;

class LimitsTest : public SessionFixture {
 protected:
  struct Client {
    std::unique_ptr<Session> session;
    uint64_t request_count = 0;
    uint64_t error_count = 0;
    std::unique_ptr<TaskScope> tasks;
  };

  void set_limits(const nlohmann::json& limits) {
    const Result<nlohmann::json> reply =
        cluster.call_api("PATCH", "/v1/volumes/" + cluster.get_volumes()[0].name, limits);
    ASSERT_TRUE(reply) << reply.error().message;
  }

  // Half of its requests are writes.
  Client& start_client(size_t gateway_index, size_t block_count = 1, size_t volume_index = 0) {
    SimulatedProcess& gateway = get_gateway(gateway_index);
    Client& client = clients.emplace_back(open_session(gateway, volume_index).value());
    client.tasks = std::make_unique<TaskScope>(gateway);
    for (size_t index = 0; index < kLimitedQueueDepth; ++index)
      client.tasks->spawn(send_requests(client, block_count, index));
    return client;
  }

  static Task<> send_requests(Client& client, size_t block_count, size_t index) {
    while (client.error_count == 0) {
      const bool is_successful = index % 2 == 0
                                     ? (co_await client.session->write(0, make_block('a', block_count))).has_value()
                                     : (co_await client.session->read(0, block_count * kBlockBytes)).has_value();
      ++(is_successful ? client.request_count : client.error_count);
      co_await sleep_for(20ms);
    }
  }

  // Returns the requests per second of all clients together.
  double measure_rate(Duration period = kMeasuredPeriod) {
    for (Client& client : clients) client.request_count = 0;
    simulator.run_for(period);
    uint64_t request_count = 0;
    for (const Client& client : clients) {
      EXPECT_EQ(client.error_count, 0);
      request_count += client.request_count;
    }
    return static_cast<double>(request_count) / to_seconds(period);
  }

  void expect_rate(double expected_rate) {
    simulator.run_for(3s);
    EXPECT_NEAR(measure_rate(), expected_rate, expected_rate * kTolerance);
  }

  std::deque<Client> clients;
};

TEST_F(LimitsTest, LocalAndForwardedConnectionsShareOneLimit) {
  set_limits({{"iops_limit", 300}});
  for (const size_t gateway_index : {0, 0, 1}) start_client(gateway_index);
  expect_rate(300);
  EXPECT_GT(simulator.get_event_count("limits.reservation_forwarded"), 0);
  for (const Client& client : clients) EXPECT_GT(client.request_count, 300 * to_seconds(kMeasuredPeriod) / 5);
}

TEST_F(LimitsTest, LimitsChangeWhileRequestsWait) {
  start_client(0, 16);
  start_client(1, 16);
  set_limits({{"iops_limit", 100}});
  expect_rate(100);
  set_limits({{"bandwidth_limit_bytes", 4 * kMiB}});
  expect_rate(64);
  set_limits({{"iops_limit", 40}});
  expect_rate(40);
  set_limits({{"iops_limit", 0}, {"bandwidth_limit_bytes", nullptr}});
  simulator.run_for(2s);
  const uint64_t delayed_count = simulator.get_event_count("limits.request_delayed");
  EXPECT_GT(measure_rate(500ms), 300);
  EXPECT_EQ(simulator.get_event_count("limits.request_delayed"), delayed_count);
}

TEST_F(LimitsTest, LimitHoldsThroughAHandoff) {
  set_limits({{"iops_limit", 200}});
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  start_client(1);
  ASSERT_EQ(simulator.get_event_count("volume.released"), 0);
  const double rate = measure_rate();
  EXPECT_EQ(simulator.get_event_count("volume.released"), 1);
  EXPECT_LT(rate, 200 * (1 + kTolerance));
  expect_rate(200);
}

TEST_F(LimitsTest, LimitHoldsForSingleLargeRequestsThroughTwoGateways) {
  set_limits({{"bandwidth_limit_bytes", kMiB}});
  for (const size_t gateway_index : {0, 1}) {
    Client& client = clients.emplace_back(open_session(get_gateway(gateway_index), 0).value());
    client.tasks = std::make_unique<TaskScope>(get_gateway(gateway_index));
    client.tasks->spawn(send_requests(client, 4 * kMiB / kBlockBytes, 1));
  }
  simulator.run_for(10s);
  EXPECT_NEAR(measure_rate(400s), 0.25, 0.25 * kTolerance);
}

TEST_F(LimitsTest, LimitSurvivesATakeover) {
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  set_limits({{"iops_limit", 200}});
  crash_gateway(0);
  start_client(1);
  ASSERT_TRUE(wait_for_event("volume.adopted"));
  expect_rate(200);
}

TEST_F(LimitsTest, WaitBeyondTheRequestTimeoutIsNoError) {
  set_limits({{"bandwidth_limit_bytes", kMiB}});
  start_client(0, 128);
  start_client(1, 128);  // The queues of both take 64 s to pass.
  EXPECT_NEAR(measure_rate(100s), 2, 2 * kTolerance);
}

TEST_F(LimitsTest, IdleVolumeAccumulatesOnlyAShortBurst) {
  set_limits({{"iops_limit", 200}});
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  simulator.run_for(60s);
  const Client& client = start_client(0);
  simulator.run_for(1s);
  EXPECT_NEAR(static_cast<double>(client.request_count), 220, 4);
}

TEST_F(LimitsTest, OtherVolumesAreNotDelayed) {
  set_limits({{"iops_limit", 10}});
  start_client(0);
  const Client& neighbor = start_client(0, 1, 1);
  measure_rate(1s);
  EXPECT_GT(neighbor.request_count, 1000);
}

TEST_F(LimitsTest, InvalidLimitChangesNothing) {
  using Json = nlohmann::json;
  set_limits({{"iops_limit", 100}});
  const std::string path = "/v1/volumes/" + cluster.get_volumes()[0].name;
  const Json expected = cluster.call_api("GET", path).value();
  for (const char* field : {"iops_limit", "bandwidth_limit_bytes"}) {
    for (const Json& value : std::vector<Json>{9, -1, 1.5e6, "1M", true, UINT64_MAX}) {
      EXPECT_TRUE(has_error(cluster.call_api("PATCH", path, {{field, value}, {"size_bytes", kGiB}}),
                            ErrorCode::kInvalidArgument))
          << field << value;
    }
  }
  EXPECT_FALSE(cluster.call_api("PATCH", path, {{"iops_limit", 200}, {"size_bytes", 512}}));
  EXPECT_EQ(cluster.call_api("GET", path).value(), expected);
}

}  // namespace
}  // namespace strew
