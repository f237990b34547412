// Counts the appends and renewals per request of the cloud load, at the rate of a gateway on a hypervisor.
#include "load/workload.h"
#include "protocol/node_methods.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

ClusterSettings make_request_cost_settings() {
  ClusterSettings settings{.machine_count = 16,
                           .disk_bytes = 2 * kGiB,
                           .gateway_count = 1,
                           .controller_count = 1,
                           .volume_count = 1,
                           .volume_bytes = 20 * kMiB,
                           .gateway = {}};
  settings.simulator.disk_latency = {20us, 200us};
  return settings;
}

class RequestCostTest : public SessionFixture {
 protected:
  RequestCostTest() : SessionFixture(make_request_cost_settings()) {}

  static Duration draw_arrival_gap(std::mt19937& random, double requests_per_second) {
    const std::chrono::duration<double> gap(std::exponential_distribution(requests_per_second)(random));
    return std::chrono::ceil<Duration>(gap);
  }

  static Task<> run_request(Session& session, load::Request request) {
    const uint64_t offset = request.first_block * kBlockBytes;
    if (request.is_write) {
      EXPECT_TRUE(co_await session.write(offset, make_block('a', request.block_count)));
    } else {
      EXPECT_TRUE(co_await session.read(offset, request.block_count * kBlockBytes));
    }
  }
};

TEST_F(RequestCostTest, CloudRequestTakesFewSmallRpcs) {
  constexpr int kRequestCount = 4000;
  constexpr double kRequestsPerSecond = 190;
  SimulatedProcess& gateway = get_gateway(0);
  const std::unique_ptr<Session> session = open_session(gateway, 0).value();
  DurabilityMonitor& monitor = cluster.get_durability_monitor();
  const uint64_t initial_append_count = monitor.get_request_count(kAppendSlice.number);
  const uint64_t initial_renewal_count = monitor.get_request_count(kRenewLease.number);
  gateway.run([&]() -> Task<> {
    load::RequestGenerator generator(load::make_cloud_workload(), 1);
    std::mt19937 random(1);
    TaskScope requests(gateway);
    for (int count = 0; count < kRequestCount; ++count) {
      co_await sleep_for(draw_arrival_gap(random, kRequestsPerSecond));
      requests.spawn(
          run_request(*session, generator.generate_request(cluster.get_settings().volume_bytes / kBlockBytes, 0)));
    }
    co_await requests.join();
  });
  const auto divide_by_requests = [](uint64_t count) { return static_cast<double>(count) / kRequestCount; };
  const double appends = divide_by_requests(monitor.get_request_count(kAppendSlice.number) - initial_append_count);
  const double renewals = divide_by_requests(monitor.get_request_count(kRenewLease.number) - initial_renewal_count);
  fmt::print("appends_per_request={:.2f} renewals_per_request={:.2f}\n", appends, renewals);
  EXPECT_LT(appends + renewals, 11);
}

// The busiest volume of bench.cloud_load bursts at this rate. With free processors, only windows and timers can delay
// it.
TEST_F(RequestCostTest, BurstsOfTheCloudLoadKeepTheP99Under10Milliseconds) {
  constexpr double kRequestsPerSecond = 20'000;
  constexpr uint64_t kLinkBytesPerSecond = 1'250'000'000;
  SimulatedProcess& gateway = get_gateway(0);
  const std::unique_ptr<Session> session = open_session(gateway, 0).value();
  const uint64_t block_count = cluster.get_settings().volume_bytes / kBlockBytes;
  ASSERT_TRUE(gateway.run(session->write(0, make_block('a', block_count))));
  simulator.get_network().set_link_conditions(gateway, {.bytes_per_second = kLinkBytesPerSecond});
  for (ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
    simulator.get_network().set_link_conditions(node.process, {.bytes_per_second = kLinkBytesPerSecond});
    SimulatedCluster::get_disk(node, 0).set_faults({.bytes_per_second = 250'000'000});
  }
  std::vector<Duration> latencies;
  gateway.run([&]() -> Task<> {
    load::RequestGenerator generator(load::make_cloud_workload(), 1);
    std::mt19937 random(1);
    TaskScope requests(gateway);
    for (int burst = 0; burst < 10; ++burst) {
      co_await sleep_for(1s);
      for (const TimePoint end_time = gateway.now() + 20ms; gateway.now() < end_time;) {
        requests.spawn([&, start_time = gateway.now()]() -> Task<> {
          co_await run_request(*session, generator.generate_request(block_count, 0));
          latencies.push_back(gateway.now() - start_time);
        });
        co_await sleep_for(draw_arrival_gap(random, kRequestsPerSecond));
      }
    }
    co_await requests.join();
  });
  ASSERT_GT(latencies.size(), 3000);
  std::ranges::sort(latencies);
  const Duration p99 = latencies[latencies.size() * 99 / 100];
  fmt::print("p99_ms={:.2f}\n", 1000 * to_seconds(p99));
  EXPECT_LT(p99, 10ms);
}

TEST_F(RequestCostTest, DeepQueueOfLargeWritesFillsItsChunks) {
  constexpr uint64_t kDepth = 8;
  constexpr uint64_t kWritesPerTask = 25;
  SimulatedProcess& gateway = get_gateway(0);
  const std::unique_ptr<Session> session = open_session(gateway, 0).value();
  DurabilityMonitor& monitor = cluster.get_durability_monitor();
  const uint64_t initial_count = monitor.get_request_count(kWriteFragment.number);
  gateway.run([&]() -> Task<> {
    Semaphore socket(1);
    TaskScope writers(gateway);
    for (uint64_t index = 0; index < kDepth; ++index) {
      writers.spawn([&, index]() -> Task<> {
        for (uint64_t count = 0; count < kWritesPerTask; ++count) {
          {
            const Semaphore::Permit transfer = co_await socket.acquire();
            co_await sleep_for(300us);
          }
          EXPECT_TRUE(co_await session->write(index * kMiB, make_block('a', kMiB / kBlockBytes)));
        }
      });
    }
    co_await writers.join();
  });
  const double fragments_per_mib =
      static_cast<double>(monitor.get_request_count(kWriteFragment.number) - initial_count) / (kDepth * kWritesPerTask);
  fmt::print("fragments_per_mib={:.2f}\n", fragments_per_mib);
  EXPECT_LT(fragments_per_mib, 3.3);
}

// Each burst leaves a partial group, which must not wait for writes that come only after it.
TEST_F(RequestCostTest, BurstsOfLargeWritesRarelyWaitInVain) {
  SimulatedProcess& gateway = get_gateway(0);
  const std::unique_ptr<Session> session = open_session(gateway, 0).value();
  const TimePoint start_time = gateway.now();
  gateway.run([&]() -> Task<> {
    for (int burst = 0; burst < 20; ++burst) {
      std::vector<Task<Result<>>> writes;
      writes.reserve(10);
      for (uint64_t index = 0; index < 10; ++index)
        writes.push_back(session->write(index * kMiB, make_block('a', kMiB / kBlockBytes)));
      for (const Result<>& result : co_await await_all(std::move(writes))) EXPECT_TRUE(result);
    }
  });
  const uint64_t wait_count = cluster.get_simulator().get_event_count("volume.group_left_partial");
  EXPECT_GE(wait_count, 1);
  EXPECT_LE(wait_count, 2 + (gateway.now() - start_time) / 1s);
  EXPECT_LT(wait_count, 10);
}

TEST_F(RequestCostTest, ReadOfThousandsOfExtentsReturnsThemInOrder) {
  constexpr uint64_t kBlockCount = 3000;
  SimulatedProcess& gateway = get_gateway(0);
  const std::unique_ptr<Session> session = open_session(gateway, 0).value();
  const Buffer expected = Buffer::allocate(kBlockCount * kBlockBytes);
  std::ranges::generate(expected, std::mt19937(1));
  ASSERT_TRUE(gateway.run(session->write(0, make_block('a', kBlockCount))));
  for (uint64_t offset = 0; offset < expected.size(); offset += 2 * kBlockBytes) {
    ASSERT_TRUE(gateway.run(session->write(offset, Buffer::copy_from(expected.span().subspan(offset, kBlockBytes)))));
    std::ranges::copy(make_block('a', 1), expected.data() + offset + kBlockBytes);
  }
  EXPECT_TRUE(std::ranges::equal(flatten(gateway.run(session->read(0, expected.size())).value()), expected));
}

TEST_F(RequestCostTest, LargeReadsShareRenewals) {
  constexpr uint64_t kDepth = 16;
  constexpr uint64_t kReadsPerTask = 25;
  SimulatedProcess& gateway = get_gateway(0);
  const std::unique_ptr<Session> session = open_session(gateway, 0).value();
  for (uint64_t index = 0; index < kDepth; ++index) {
    ASSERT_TRUE(gateway.run(session->write(index * kMiB, make_block('a', kMiB / kBlockBytes))));
  }
  DurabilityMonitor& monitor = cluster.get_durability_monitor();
  const uint64_t initial_count = monitor.get_request_count(kRenewLease.number);
  gateway.run([&]() -> Task<> {
    TaskScope readers(gateway);
    for (uint64_t index = 0; index < kDepth; ++index) {
      readers.spawn([&, index]() -> Task<> {
        for (uint64_t count = 0; count < kReadsPerTask; ++count)
          EXPECT_TRUE(co_await session->read(index * kMiB, kMiB));
      });
    }
    co_await readers.join();
  });
  const uint64_t renewal_count = monitor.get_request_count(kRenewLease.number) - initial_count;
  fmt::print("renewals_per_read={:.2f}\n", static_cast<double>(renewal_count) / (kDepth * kReadsPerTask));
  EXPECT_LT(renewal_count, 2 * kDepth * kReadsPerTask);
}

}  // namespace
}  // namespace strew
