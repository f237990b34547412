// Throughput and latency when the clients ask for more than the disks or links can serve. Time is simulated, so the
// figures are exact.
#include <gtest/gtest.h>

#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

constexpr size_t kOverloadMachineCount = 13;
constexpr size_t kGatewayCount = 8;
constexpr size_t kMinVolumeCount = 16;
constexpr uint64_t kOverloadVolumeBytes = 4 * kMiB;
// Low, so that a backlog longer than every timeout takes little memory.
constexpr uint64_t kLowBytesPerSecond = kMiB;

ClusterSettings make_cluster_settings(size_t gateway_count, bool has_merges) {
  ClusterSettings settings{.machine_count = kOverloadMachineCount,
                           .disk_bytes = 2 * kGiB,
                           .gateway_count = gateway_count,
                           .volume_count = std::max(gateway_count, kMinVolumeCount),
                           .volume_bytes = kOverloadVolumeBytes};
  settings.node = {};
  settings.gateway = {};
  // With more gateways, no journal grows long enough for a flush. This one must not start to flush between two phases.
  if (gateway_count == 1) settings.gateway.volume.journal.max_length_bytes = 32 * kMiB;
  if (!has_merges) settings.gateway.volume.merge_bytes_per_second = 0;
  return settings;
}

enum class Bottleneck : uint8_t { kDisks, kLinks };

struct Load {
  uint64_t size_bytes = kMiB;
  size_t depth = 1;
  uint32_t write_percent = 90;
  uint64_t rewritten_bytes = 0;  // The first requests write this prefix of the volume.
};

struct VolumeStatistics {
  double get_p99_seconds() {
    std::ranges::sort(latencies);
    return to_seconds(latencies.at(latencies.size() * 99 / 100));
  }

  uint64_t completed_bytes = 0;
  std::vector<Duration> latencies;
};

class OverloadTest : public SessionFixture, public testing::WithParamInterface<Bottleneck> {
 protected:
  explicit OverloadTest(size_t count = kGatewayCount, bool has_merges = true)
      : SessionFixture(make_cluster_settings(count, has_merges)) {}

  void SetUp() override {
    SessionFixture::SetUp();
    for (size_t index = 0; index < volume_count; ++index) {
      SimulatedProcess& gateway = get_gateway(index % gateway_count);
      sessions.push_back(open_session(gateway, index).value());
      clients.emplace_back(gateway);
    }
  }

  void TearDown() override {
    EXPECT_EQ(failure_count, 0) << last_failure;
    EXPECT_EQ(max_suspect_count, 0);
    EXPECT_EQ(simulator.get_event_count("controller.disk_avoided"), 0);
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
    for (size_t index = 0; index < volume_count; ++index) {
      // With one chunk per volume, the fullest disk would set the throughput of reads.
      for (uint64_t offset = 0; offset < kOverloadVolumeBytes; offset += kMiB) {
        ASSERT_TRUE(get_gateway(index % gateway_count).run(sessions[index]->write(offset, data.slice(0, kMiB))));
      }
    }
  }

  Task<> send_requests(size_t volume_index, Load load) {
    Runtime& runtime = get_gateway(volume_index % gateway_count);
    Session& session = *sessions[volume_index];
    for (uint64_t sent_bytes = 0; !is_stopping; sent_bytes += load.size_bytes) {
      const bool is_rewrite = sent_bytes < load.rewritten_bytes;
      const uint64_t offset =
          is_rewrite ? sent_bytes
                     : runtime.generate_random() % (kOverloadVolumeBytes / load.size_bytes) * load.size_bytes;
      const TimePoint start_time = runtime.now();
      Result<> result;
      if (is_rewrite || runtime.generate_random() % 100 < load.write_percent) {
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
    statistics.assign(volume_count, {});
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
    for (size_t index = 0; index < request_count; ++index) start_load(index % volume_count, load);
  }

  void expect_throughput_near_peak(const Load& load, std::initializer_list<size_t> request_counts,
                                   Duration phase_duration) {
    double peak = 0;
    for (const size_t count : request_counts) {
      start_loads(count, load);
      const double throughput =
          record_value(fmt::format("mib_per_second_{}", count), measure_throughput(phase_duration));
      EXPECT_GT(throughput, 0.9 * peak) << "request_count=" << count;
      peak = std::max(peak, throughput);
    }
  }

  void expect_stable_throughput(const Load& load, std::initializer_list<size_t> request_counts,
                                Duration phase_duration = 10s, Duration idle_duration = 3s) {
    // Queued large writes share a chunk, and a read of a larger chunk uses fewer disks. Both samples read equal chunks.
    Load idle_load = load;
    if (load.size_bytes == kMiB && load.write_percent > 0) {
      idle_load.rewritten_bytes = kOverloadVolumeBytes;
      idle_duration += 1100ms;  // The time of the rewrite.
    }
    const auto measure_idle_p99_seconds = [&] {
      start_loads(1, idle_load);
      measure_throughput(idle_duration);
      return statistics[0].get_p99_seconds();
    };
    const double initial_p99_seconds = record_value("initial_p99_seconds", measure_idle_p99_seconds());
    expect_throughput_near_peak(load, request_counts, phase_duration);
    simulator.run_for(5s);
    EXPECT_LT(record_value("final_p99_seconds", measure_idle_p99_seconds()), 1.5 * initial_p99_seconds);
    EXPECT_EQ(simulator.get_event_count("chunk.write_attempt_failed"), 0);
    EXPECT_EQ(simulator.get_event_count("chunk.fragment_not_written"), 0);
  }

  // The reads come first, because writes to the journal would let them hit the memtable.
  void expect_fast_small_writes(Load neighbor_load, Duration duration) {
    for (const uint32_t write_percent : {0, 100}) {
      neighbor_load.write_percent = write_percent;
      start_load(0, neighbor_load);
      start_load(kGatewayCount, {.size_bytes = 2300, .write_percent = 100});
      record_value(fmt::format("mib_per_second_{}", write_percent), measure_throughput(duration));
      EXPECT_LT(record_value(fmt::format("p99_seconds_{}", write_percent), statistics[kGatewayCount].get_p99_seconds()),
                0.010);
      const double max_seconds = to_seconds(std::ranges::max(statistics[kGatewayCount].latencies));
      EXPECT_LT(record_value(fmt::format("max_seconds_{}", write_percent), max_seconds), 0.020);
    }
  }

  static double record_value(const std::string& name, double value) {
    fmt::print("{}={:.4g}\n", name, value);
    return value;
  }

  const size_t gateway_count = cluster.get_settings().gateway_count;
  const size_t volume_count = cluster.get_settings().volume_count;
  const Buffer data = make_block(1, kOverloadVolumeBytes / kBlockBytes);
  std::vector<std::unique_ptr<Session>> sessions;
  std::vector<VolumeStatistics> statistics{volume_count};
  bool is_stopping = false;
  size_t failure_count = 0;
  std::string last_failure;
  size_t max_suspect_count = 0;
  std::deque<TaskScope> clients;
};

// Merges start a minute after the fill, and change the idle latency of large reads: those then use 2 disks instead
// of 8.
class OverloadWithoutMergesTest : public OverloadTest {
 protected:
  OverloadWithoutMergesTest() : OverloadTest(kGatewayCount, false) {}
};

TEST_P(OverloadTest, LargeReadsKeepTheirThroughputDuringMerges) {
  limit_bandwidth_and_fill(kLowBytesPerSecond);
  expect_throughput_near_peak({.write_percent = 0}, {64, 800}, 30s);
  EXPECT_GT(simulator.get_event_count("gc.blocks_merged"), 0);
}

TEST_P(OverloadWithoutMergesTest, LargeWritesKeepTheirThroughput) {
  limit_bandwidth_and_fill(kLowBytesPerSecond);
  expect_stable_throughput({}, {8, 64, 800});
}

TEST_P(OverloadWithoutMergesTest, LargeReadsKeepTheirThroughput) {
  limit_bandwidth_and_fill(kLowBytesPerSecond);
  expect_stable_throughput({.write_percent = 0}, {8, 64, 800});
}

TEST_P(OverloadTest, SmallReadsKeepTheirThroughput) {
  limit_bandwidth_and_fill(kLowBytesPerSecond);
  expect_stable_throughput({.size_bytes = 16 * kKiB, .write_percent = 0}, {16, 128, 1600});
}

TEST_P(OverloadTest, SmallWritesKeepTheirThroughput) {
  limit_bandwidth_and_fill(kLowBytesPerSecond);
  expect_stable_throughput({.size_bytes = 4 * kKiB}, {128, 1024, 12800});
}

TEST_P(OverloadTest, MediumWritesKeepTheirThroughput) {
  limit_bandwidth_and_fill(kLowBytesPerSecond);
  expect_stable_throughput({.size_bytes = 64 * kKiB}, {16, 128, 1600});
}

TEST_P(OverloadTest, SmallWritesDoNotWaitBehindLargeRequests) {
  limit_bandwidth_and_fill(GetParam() == Bottleneck::kDisks ? 25 * kMiB : 125 * kMiB);
  expect_fast_small_writes({.size_bytes = 2 * kMiB, .depth = 16}, 1500ms);
}

TEST_P(OverloadTest, SmallWritesDoNotWaitBehindMediumRequests) {
  limit_bandwidth_and_fill(100 * kMiB);
  expect_fast_small_writes({.size_bytes = 64 * kKiB, .depth = 256}, 1500ms);
}

TEST_P(OverloadTest, DeepQueueGetsNoLargerShareThanOtherVolumes) {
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

class OverloadOfOneGatewayTest : public OverloadTest {
 protected:
  OverloadOfOneGatewayTest() : OverloadTest(1) {}
};

TEST_P(OverloadOfOneGatewayTest, SmallRequestsKeepTheirThroughput) {
  limit_bandwidth_and_fill(kLowBytesPerSecond);
  const Load load{.size_bytes = 32 * kKiB, .write_percent = 50};
  start_loads(32, load);
  measure_throughput(20s);  // Flushes and GC reach their steady state.
  simulator.run_for(5s);
  expect_stable_throughput(load, {32, 3200}, 40s, 20s);
}

class OverloadOfManyGatewaysTest : public OverloadTest {
 protected:
  OverloadOfManyGatewaysTest() : OverloadTest(32) {}
};

TEST_P(OverloadOfManyGatewaysTest, SmallRequestsKeepTheirThroughput) {
  limit_bandwidth_and_fill(2 * kLowBytesPerSecond);
  expect_stable_throughput({.size_bytes = 32 * kKiB, .write_percent = 50}, {32, 3200}, 5s);
}

constexpr std::array kBottlenecks{Bottleneck::kDisks, Bottleneck::kLinks};

std::string get_bottleneck_name(const testing::TestParamInfo<Bottleneck>& info) {
  return info.param == Bottleneck::kDisks ? "Disks" : "Links";
}

INSTANTIATE_TEST_SUITE_P(, OverloadTest, testing::ValuesIn(kBottlenecks), get_bottleneck_name);
INSTANTIATE_TEST_SUITE_P(, OverloadWithoutMergesTest, testing::ValuesIn(kBottlenecks), get_bottleneck_name);
INSTANTIATE_TEST_SUITE_P(, OverloadOfOneGatewayTest, testing::ValuesIn(kBottlenecks), get_bottleneck_name);
INSTANTIATE_TEST_SUITE_P(, OverloadOfManyGatewaysTest, testing::ValuesIn(kBottlenecks), get_bottleneck_name);

}  // namespace
}  // namespace strew
