// Throughput and latency when the clients ask for more than the disks or links can serve. Time is simulated, so the
// figures are exact.
#include <gtest/gtest.h>

#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

constexpr size_t kMachineCount = 13;
constexpr size_t kGatewayCount = 8;
constexpr size_t kVolumeCount = 16;
constexpr uint64_t kVolumeBytes = 4 * kMiB;
// Low, so that a backlog longer than every timeout takes little memory.
constexpr uint64_t kLowBytesPerSecond = kMiB;

ClusterSettings make_cluster_settings() {
  ClusterSettings settings{.machine_count = kMachineCount,
                           .disk_bytes = kGiB,
                           .gateway_count = kGatewayCount,
                           .volume_count = kVolumeCount,
                           .volume_bytes = kVolumeBytes};
  settings.node = {};
  settings.gateway = {};
  // Merging the short chunks of the fill would load the cluster while its idle latency is measured.
  settings.gateway.volume.merge_bytes_per_second = 0;
  return settings;
}

enum class Bottleneck : uint8_t { kDisks, kLinks };

struct Load {
  uint64_t size_bytes = kMiB;
  size_t depth = 1;
  uint32_t write_percent = 90;
};

struct VolumeStatistics {
  double get_percentile_seconds(size_t percent) {
    std::ranges::sort(latencies);
    return to_seconds(latencies.at(latencies.size() * percent / 100));
  }

  uint64_t completed_bytes = 0;
  std::vector<Duration> latencies;
};

class OverloadTest : public SessionFixture, public testing::WithParamInterface<Bottleneck> {
 protected:
  OverloadTest() : SessionFixture(make_cluster_settings()) {}

  void SetUp() override {
    SessionFixture::SetUp();
    for (size_t index = 0; index < kVolumeCount; ++index) {
      SimulatedProcess& gateway = get_gateway(index % kGatewayCount);
      sessions.push_back(open_session(gateway, index).value());
      clients.emplace_back(gateway);
    }
  }

  void TearDown() override {
    EXPECT_EQ(failure_count, 0) << last_failure;
    EXPECT_EQ(max_suspect_count, 0);
    SessionFixture::TearDown();
  }

  void limit_bandwidth_and_fill(uint64_t bytes_per_second) {
    for (const ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
      if (GetParam() == Bottleneck::kDisks) {
        SimulatedCluster::get_disk(node, 0).set_faults({.bytes_per_second = bytes_per_second});
      } else {
        simulator.get_network().set_link_conditions(node.process, {.bytes_per_second = bytes_per_second});
      }
    }
    for (size_t index = 0; index < kVolumeCount; ++index) {
      // With one chunk per volume, the fullest disk would set the throughput of reads.
      for (uint64_t offset = 0; offset < kVolumeBytes; offset += kMiB) {
        ASSERT_TRUE(get_gateway(index % kGatewayCount).run(sessions[index]->write(offset, data.slice(0, kMiB))));
      }
    }
  }

  Task<> send_requests(size_t volume_index, Load load) {
    Runtime& runtime = get_gateway(volume_index % kGatewayCount);
    Session& session = *sessions[volume_index];
    while (!is_stopping) {
      const uint64_t offset = runtime.generate_random() % (kVolumeBytes / load.size_bytes) * load.size_bytes;
      const TimePoint start_time = runtime.now();
      Result<> result;
      if (runtime.generate_random() % 100 < load.write_percent) {
        result = co_await session.write(offset, data.slice(0, load.size_bytes));
      } else if (const Result<BufferChain> read = co_await session.read(offset, load.size_bytes); !read) {
        result = std::unexpected(read.error());
      }
      statistics[volume_index].latencies.push_back(runtime.now() - start_time);
      if (result) {
        statistics[volume_index].completed_bytes += load.size_bytes;
      } else {
        ++failure_count;
        last_failure = result.error().message;
      }
    }
  }

  void start_load(size_t volume_index, const Load& load) {
    for (size_t count = 0; count < load.depth; ++count) clients[volume_index].spawn(send_requests(volume_index, load));
  }

  // Runs the started loads for the duration and until their last request has ended. Returns the MiB per second.
  double measure_throughput(Duration duration) {
    statistics = {};
    const TimePoint start_time = cluster.get_admin().now();
    const auto has_ended = [&] {
      is_stopping = cluster.get_admin().now() >= start_time + duration;
      return is_stopping && std::ranges::none_of(clients, &TaskScope::get_task_count);
    };
    while (!simulator.run_until(has_ended, 500ms)) {
      const nlohmann::json disks = cluster.call_api("GET", "/v1/disks").value();
      const size_t count = std::ranges::count_if(disks, [](const auto& disk) { return disk.at("state") == "suspect"; });
      max_suspect_count = std::max(max_suspect_count, count);
    }
    is_stopping = false;
    uint64_t total_bytes = 0;
    for (const VolumeStatistics& volume : statistics) total_bytes += volume.completed_bytes;
    return static_cast<double>(total_bytes) / kMiB / to_seconds(cluster.get_admin().now() - start_time);
  }

  // Spreads request_count requests over the volumes.
  void start_loads(size_t request_count, Load load) {
    for (size_t index = 0; index < request_count; ++index) start_load(index % kVolumeCount, load);
  }

  void expect_stable_throughput(const Load& load, std::initializer_list<size_t> request_counts) {
    const auto measure_idle_median_seconds = [&] {
      start_loads(1, load);
      measure_throughput(3s);
      return statistics[0].get_percentile_seconds(50);
    };
    const double initial_median_seconds = record_value("initial_median_seconds", measure_idle_median_seconds());
    double peak = 0;
    for (const size_t count : request_counts) {
      start_loads(count, load);
      const double throughput = record_value(fmt::format("mib_per_second_{}", count), measure_throughput(10s));
      EXPECT_GT(throughput, 0.9 * peak) << "request_count=" << count;
      peak = std::max(peak, throughput);
    }
    simulator.run_for(5s);
    EXPECT_LT(record_value("final_median_seconds", measure_idle_median_seconds()), 1.5 * initial_median_seconds);
    EXPECT_EQ(simulator.get_event_count("chunk.write_attempt_failed"), 0);
    EXPECT_EQ(simulator.get_event_count("chunk.fragment_not_written"), 0);
  }

  static double record_value(const std::string& name, double value) {
    RecordProperty(name, fmt::format("{:.4g}", value));
    return value;
  }

  const Buffer data = make_block(1, kVolumeBytes / kBlockBytes);
  std::vector<std::unique_ptr<Session>> sessions;
  std::array<VolumeStatistics, kVolumeCount> statistics;
  bool is_stopping = false;
  size_t failure_count = 0;
  std::string last_failure;
  size_t max_suspect_count = 0;
  std::deque<TaskScope> clients;
};

TEST_P(OverloadTest, LargeWritesKeepTheirThroughput) {
  limit_bandwidth_and_fill(kLowBytesPerSecond);
  expect_stable_throughput({}, {8, 64, 400});
}

TEST_P(OverloadTest, LargeReadsKeepTheirThroughput) {
  limit_bandwidth_and_fill(kLowBytesPerSecond);
  expect_stable_throughput({.write_percent = 0}, {8, 64, 800});
}

// On links, small responses are not paced and shares are only approximate (journal/overload.md).
using OverloadedDiskTest = OverloadTest;
INSTANTIATE_TEST_SUITE_P(, OverloadedDiskTest, testing::Values(Bottleneck::kDisks));

TEST_P(OverloadedDiskTest, SmallReadsKeepTheirThroughput) {
  limit_bandwidth_and_fill(kLowBytesPerSecond);
  expect_stable_throughput({.size_bytes = 16 * kKiB, .write_percent = 0}, {16, 128, 1600});
}

TEST_P(OverloadTest, SmallWritesDoNotWaitBehindLargeRequests) {
  limit_bandwidth_and_fill(GetParam() == Bottleneck::kDisks ? 25 * kMiB : 125 * kMiB);
  for (const uint32_t write_percent : {100, 0}) {
    start_load(0, {.size_bytes = 2 * kMiB, .depth = 16, .write_percent = write_percent});
    start_load(kGatewayCount, {.size_bytes = 2300, .write_percent = 100});
    record_value(fmt::format("mib_per_second_{}", write_percent), measure_throughput(500ms));
    EXPECT_LT(record_value(fmt::format("p99_seconds_{}", write_percent),
                           statistics[kGatewayCount].get_percentile_seconds(99)),
              0.010);
  }
}

TEST_P(OverloadedDiskTest, DeepQueueGetsNoLargerShareThanOtherVolumes) {
  limit_bandwidth_and_fill(4 * kMiB);
  const std::array<size_t, 2> neighbors{1, kGatewayCount};  // On another gateway, and on the same one.
  start_load(0, {.size_bytes = 4 * kMiB, .depth = 16, .write_percent = 100});
  for (const size_t index : neighbors) start_load(index, {.size_bytes = 4 * kMiB, .depth = 2, .write_percent = 100});
  simulator.run_for(6s);
  for (const size_t index : neighbors) {
    const double ratio =
        static_cast<double>(statistics[index].completed_bytes) / static_cast<double>(statistics[0].completed_bytes);
    EXPECT_GT(record_value(fmt::format("share_ratio_{}", index), ratio), 0.75) << "index=" << index;
  }
}

TEST_P(OverloadTest, DiskIsRebuiltDuringTheOverload) {
  limit_bandwidth_and_fill(2 * kLowBytesPerSecond);
  for (size_t index = 0; index < kGatewayCount; ++index) start_load(index, {.depth = 25});
  simulator.run_for(5s);
  SimulatedCluster::get_disk(cluster.get_node(0), 0).set_faults({.is_missing = true});
  const TimePoint start_time = cluster.get_admin().now();
  const auto check_redundancy = [&]() -> Result<> {
    ASSIGN_OR_RETURN(const nlohmann::json status, cluster.call_api("GET", "/v1/status"));
    EXPECT_NE(status.at("health"), "data_lost");
    if (status.at("disk_counts").at("failed") == 1 && status.at("tolerated_failure_count") == 4) return {};
    return make_error(ErrorCode::kUnavailable, "{}", status.dump());
  };
  EXPECT_TRUE(is_success(cluster.wait_until(check_redundancy, 60s)));
  record_value("rebuild_seconds", to_seconds(cluster.get_admin().now() - start_time));
  measure_throughput(0s);
}

INSTANTIATE_TEST_SUITE_P(, OverloadTest, testing::Values(Bottleneck::kDisks, Bottleneck::kLinks),
                         [](const auto& entry) { return entry.param == Bottleneck::kDisks ? "Disks" : "Links"; });

}  // namespace
}  // namespace strew
