// One gateway with 5,250 independent small requests per second, and with the journal's real settings.
#include <random>

#include "protocol/node_methods.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

ClusterSettings make_busy_gateway_settings() {
  ClusterSettings settings{.machine_count = 14,
                           .disks_per_machine = 3,
                           .disk_bytes = 2 * kGiB,
                           .gateway_count = 1,
                           .controller_count = 1,
                           .volume_count = 8,
                           .volume_bytes = 32 * kMiB,
                           .gateway = {}};
  settings.simulator.disk_latency = {20us, 50us};
  return settings;
}

class BusyGatewayTest : public SessionFixture {
 protected:
  struct Measurement {
    std::vector<Duration> read_latencies;
    std::vector<Duration> write_latencies;
    double renewals_per_read = 0;
  };

  BusyGatewayTest() : SessionFixture(make_busy_gateway_settings()) {}

  void SetUp() override {
    SessionFixture::SetUp();
    for (size_t index = 0; index < cluster.get_volumes().size(); ++index) {
      sessions.push_back(open_session(gateway, index).value());
    }
    tasks.spawn(send_requests());
  }

  Task<> send_requests() {
    while (true) {
      const std::chrono::duration<double> gap(std::exponential_distribution(5250.0)(random));
      co_await sleep_for(std::chrono::ceil<Duration>(gap));
      tasks.spawn(run_request());
    }
  }

  Task<> run_request() {
    Session& session = *sessions[random() % sessions.size()];
    const uint64_t block_count = 1 + random() % 4;
    const uint64_t offset = random() % (cluster.get_settings().volume_bytes / kBlockBytes - block_count) * kBlockBytes;
    const TimePoint start_time = gateway.now();
    if (random() % 4 == 0) {
      EXPECT_TRUE(co_await session.read(offset, block_count * kBlockBytes));
      measurement.read_latencies.push_back(gateway.now() - start_time);
    } else {
      EXPECT_TRUE(co_await session.write(offset, make_block('a', block_count)));
      measurement.write_latencies.push_back(gateway.now() - start_time);
    }
  }

  static double get_percentile_ms(std::vector<Duration> latencies, size_t percent) {
    std::ranges::sort(latencies);
    return 1000 * to_seconds(latencies.at(latencies.size() * percent / 100));
  }

  Measurement measure_for(Duration duration) {
    const auto get_renewal_count = [&] {
      return static_cast<double>(cluster.get_durability_monitor().get_request_count(kRenewLease.number));
    };
    measurement = {};
    const double initial_count = get_renewal_count();
    simulator.run_for(duration);
    const std::vector<Duration>& reads = measurement.read_latencies;
    const std::vector<Duration>& writes = measurement.write_latencies;
    measurement.renewals_per_read = (get_renewal_count() - initial_count) / static_cast<double>(reads.size());
    fmt::print("renewals_per_read={:.2f} read_ms={:.2f}/{:.2f} write_ms={:.2f}/{:.2f}\n", measurement.renewals_per_read,
               get_percentile_ms(reads, 50), get_percentile_ms(reads, 99), get_percentile_ms(writes, 50),
               get_percentile_ms(writes, 99));
    return measurement;
  }

  void limit_bandwidth(uint64_t disk_bytes_per_second, uint64_t link_bytes_per_second) {
    simulator.get_network().set_link_conditions(gateway, {.bytes_per_second = link_bytes_per_second});
    for (ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
      simulator.get_network().set_link_conditions(node.process, {.bytes_per_second = link_bytes_per_second});
      for (size_t index = 0; index < cluster.get_settings().disks_per_machine; ++index) {
        SimulatedCluster::get_disk(node, index).set_faults({.bytes_per_second = disk_bytes_per_second});
      }
    }
  }

  // Returns a disk of the first lane, which is the one that a healthy journal uses.
  SimulatedDisk& find_lane_disk() {
    const nlohmann::json disks = cluster.call_api("GET", "/v1/disks").value();
    const auto disk = std::ranges::find_if(
        disks, [](const nlohmann::json& entry) { return entry.at("lane_indexes") == nlohmann::json::array({0}); });
    STREW_CHECK(disk != disks.end());
    const ClusterMember& node = cluster.get_node(std::stoul(get_process_name(*disk).substr(4)));
    return SimulatedCluster::get_disk(node, disk->at("path").get<std::string>().back() - '0');
  }

  SimulatedProcess& gateway = get_gateway(0);
  std::vector<std::unique_ptr<Session>> sessions;
  std::mt19937 random{1};
  Measurement measurement;
  TaskScope tasks{gateway};
};

TEST_F(BusyGatewayTest, ReadsWaitForBatchesOnlyWhileNodesAreSlow) {
  simulator.run_for(1s);
  const Measurement fast = measure_for(500ms);
  EXPECT_LT(get_percentile_ms(fast.read_latencies, 50), 0.5);
  EXPECT_LT(get_percentile_ms(fast.read_latencies, 99), 1.5);

  for (const ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
    simulator.get_network().set_link_delay(gateway, node.process, 2ms);
  }
  simulator.run_for(200ms);
  const Measurement slow = measure_for(500ms);
  EXPECT_LT(slow.renewals_per_read, 1.5);
  EXPECT_LT(get_percentile_ms(slow.read_latencies, 99), get_percentile_ms(slow.write_latencies, 50));
}

TEST_F(BusyGatewayTest, EvacuationOfAFullJournalKeepsLatenciesUnder10Milliseconds) {
  limit_bandwidth(250'000'000, 1'250'000'000);
  SimulatedDisk& disk = find_lane_disk();
  // By then the journal has been flushing, and the last probe of the unused lanes is older than a lease.
  simulator.run_for(3500ms);
  const Measurement before = measure_for(500ms);
  ASSERT_GT(gateway.get_event_count("flush.blocks_written"), 0);
  const uint64_t initial_block_count = gateway.get_event_count("flush.blocks_written");
  disk.set_faults({.read_error_probability = 1, .write_error_probability = 1});
  const Measurement during = measure_for(1s);
  EXPECT_LT(get_percentile_ms(during.read_latencies, 99), 10);
  EXPECT_LT(get_percentile_ms(during.write_latencies, 99), 10);
  EXPECT_LT(during.renewals_per_read, 1.1 * before.renewals_per_read);
  EXPECT_GT(gateway.get_event_count("journal.lane_switched"), 0);
  EXPECT_GT(gateway.get_event_count("flush.blocks_written") - initial_block_count, 48 * kMiB / kBlockBytes);
}

}  // namespace
}  // namespace strew
