// Large requests on a network with 6 ms of jitter in each direction. Time is simulated.
#include <gtest/gtest.h>

#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

constexpr Duration kJitter = 6ms;
constexpr uint64_t kRequestBytes = 4 * kMiB;
constexpr size_t kQueueDepth = 8;

ClusterSettings make_jitter_settings() {
  return {.disk_bytes = kGiB,
          .controller_count = 1,
          .volume_count = 1,
          .volume_bytes = kQueueDepth * kRequestBytes,
          .node = {},
          .gateway = {}};
}

class JitterCluster : public SessionCluster {
 public:
  explicit JitterCluster(uint64_t seed) : SessionCluster(seed, make_jitter_settings()) {
    EXPECT_TRUE(is_success(bring_up()));
    session = open_session(get_gateway(0), 0).value();
  }
  JitterCluster(const JitterCluster&) = delete;
  JitterCluster& operator=(const JitterCluster&) = delete;
  ~JitterCluster() { EXPECT_TRUE(is_success(cluster.check_no_violation())); }

  void set_conditions(uint64_t gateway_bytes_per_second, Duration max_jitter) {
    for (const ClusterMember& member : cluster.get_members()) {
      const uint64_t rate = member.role == ClusterMember::Role::kGateway ? gateway_bytes_per_second : 0;
      simulator.get_network().set_link_conditions(member.process, {.bytes_per_second = rate, .max_jitter = max_jitter});
    }
  }

  // Writes or reads the whole volume pass_count times.
  double measure_bytes_per_second(bool is_write, size_t pass_count) {
    const Duration start_time = simulator.get_time();
    TaskScope clients(get_gateway(0));
    for (uint64_t offset = 0; offset < kQueueDepth * kRequestBytes; offset += kRequestBytes) {
      clients.spawn([&, offset]() -> Task<> {
        for (size_t count = 0; count < pass_count; ++count) {
          if (is_write) {
            EXPECT_TRUE(co_await session->write(offset, data));
          } else {
            EXPECT_TRUE(co_await session->read(offset, kRequestBytes));
          }
        }
      });
    }
    get_gateway(0).run(clients.join());
    const double rate =
        static_cast<double>(pass_count * kQueueDepth * kRequestBytes) / to_seconds(simulator.get_time() - start_time);
    fmt::print("is_write={} mb_per_second={:.0f}\n", is_write, rate / 1e6);
    return rate;
  }

  void check_throughput_despite_jitter(bool is_write, LimitChecker& limits) {
    constexpr uint64_t kLinkBytesPerSecond = 250'000'000;
    set_conditions(kLinkBytesPerSecond, 0s);
    measure_bytes_per_second(true, 1);
    const double rate_without_jitter = measure_bytes_per_second(is_write, 2);
    set_conditions(kLinkBytesPerSecond, kJitter);
    measure_bytes_per_second(is_write, 2);  // The window adapts.
    limits.check_value("throughput_ratio", measure_bytes_per_second(is_write, 6) / rate_without_jitter,
                       testing::Gt(0.8));
  }

  // The owner's client keeps overwriting one of the write's blocks, so the write's token is contended.
  void expect_contended_forwarded_write(Duration max_duration) {
    TaskScope client(get_gateway(0));
    client.spawn([&]() -> Task<> {
      while (true) EXPECT_TRUE(co_await session->write(0, make_block('a')));
    });
    const std::unique_ptr<Session> forwarder = open_session(get_gateway(1), 0).value();
    const Duration start_time = simulator.get_time();
    EXPECT_TRUE(is_success(get_gateway(1).run(forwarder->write(0, data))));
    EXPECT_LT(to_seconds(simulator.get_time() - start_time), to_seconds(max_duration));
    EXPECT_GT(simulator.get_event_count("forward.older_write_awaited"), 0);
  }

  const Buffer data = make_block(1, kRequestBytes / kBlockBytes);
  std::unique_ptr<Session> session;
};

void expect_throughput_despite_jitter(bool is_write) {
  expect_limits_met([&](uint64_t seed, LimitChecker& limits) {
    JitterCluster(seed).check_throughput_despite_jitter(is_write, limits);
  });
}

TEST(JitterTest, WritesKeepTheirThroughput) { expect_throughput_despite_jitter(true); }

TEST(JitterTest, ReadsKeepTheirThroughput) { expect_throughput_despite_jitter(false); }

TEST(JitterTest, ForwardedWriteIsSentOnce) {
  JitterCluster test(get_test_seed());
  test.set_conditions(0, kJitter);
  test.expect_contended_forwarded_write(1s);
  EXPECT_EQ(test.simulator.get_event_count("forward.stale_token_refused"), 0);
}

TEST(JitterTest, ForwardedWriteWhoseTransferOutlastsItsLeaseIsSentOnce) {
  JitterCluster test(get_test_seed());
  test.set_conditions(3'000'000, kJitter);
  const Duration start_time = test.simulator.get_time();
  test.expect_contended_forwarded_write(10s);
  EXPECT_GT(test.simulator.get_time() - start_time, 1s);  // Twice the lease.
  EXPECT_EQ(test.simulator.get_event_count("forward.stale_token_refused"), 0);
}

}  // namespace
}  // namespace strew
