// Throughput and latency when the clients ask for more than the disks or links can serve. Time is simulated, so the
// figures of a seed are exact.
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

ClusterSettings make_overload_settings(size_t gateway_count = kGatewayCount, bool has_merges = true) {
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

class OverloadCluster : public SessionCluster {
 public:
  OverloadCluster(uint64_t seed, ClusterSettings settings, Bottleneck limited_part, LimitChecker& checker)
      : SessionCluster(seed, std::move(settings)), bottleneck(limited_part), limits(checker) {}

  void run_scenario(const std::function<void(OverloadCluster&)>& scenario) {
    ASSERT_TRUE(is_success(bring_up()));
    for (size_t index = 0; index < volume_count; ++index) {
      SimulatedProcess& gateway = get_gateway(index % gateway_count);
      sessions.push_back(open_session(gateway, index).value());
      clients.emplace_back(gateway);
    }
    scenario(*this);
    EXPECT_EQ(failure_count, 0) << last_failure;
    EXPECT_EQ(max_suspect_count, 0);
    // The mark of a busy link is a known issue (journal/bugs/busy-link-marked-slow.md).
    const uint64_t avoided_disk_count = simulator.get_event_count("controller.disk_avoided");
    limits.check_value("avoided_disk_count", avoided_disk_count, testing::Eq(0));
    if (bottleneck == Bottleneck::kDisks) EXPECT_EQ(avoided_disk_count, 0);
    EXPECT_TRUE(is_success(cluster.check_no_violation()));
  }

  void limit_bandwidth_and_fill(uint64_t bytes_per_second) {
    for (const ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
      if (bottleneck == Bottleneck::kDisks) {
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
      const double throughput = measure_throughput(phase_duration);
      limits.check_value(fmt::format("mib_per_second_{}", count), throughput, testing::Gt(0.9 * peak));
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
    const double initial_p99_seconds = measure_idle_p99_seconds();
    expect_throughput_near_peak(load, request_counts, phase_duration);
    simulator.run_for(5s);
    limits.check_value("final_p99_seconds", measure_idle_p99_seconds(), testing::Lt(1.5 * initial_p99_seconds));
    EXPECT_EQ(simulator.get_event_count("chunk.write_attempt_failed"), 0);
    EXPECT_EQ(simulator.get_event_count("chunk.fragment_not_written"), 0);
  }

  // The reads come first, because writes to the journal would let them hit the memtable.
  void expect_fast_small_writes(Load neighbor_load, Duration duration) {
    for (const uint32_t write_percent : {0, 100}) {
      neighbor_load.write_percent = write_percent;
      start_load(0, neighbor_load);
      start_load(kGatewayCount, {.size_bytes = 2300, .write_percent = 100});
      fmt::print("mib_per_second_{}={:.4g}\n", write_percent, measure_throughput(duration));
      VolumeStatistics& writes = statistics[kGatewayCount];
      limits.check_value(fmt::format("p99_seconds_{}", write_percent), writes.get_p99_seconds(), testing::Lt(0.010));
      limits.check_value(fmt::format("max_seconds_{}", write_percent), to_seconds(std::ranges::max(writes.latencies)),
                         testing::Lt(0.020));
    }
  }

  const Bottleneck bottleneck;
  LimitChecker& limits;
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

class OverloadTest : public testing::TestWithParam<Bottleneck> {
 protected:
  explicit OverloadTest(ClusterSettings settings = make_overload_settings()) : settings_(std::move(settings)) {}

  void run_with_seeds(const std::function<void(OverloadCluster&)>& scenario) {
    expect_limits_met([&](uint64_t seed, LimitChecker& limits) {
      OverloadCluster(seed, settings_, GetParam(), limits).run_scenario(scenario);
    });
  }

 private:
  ClusterSettings settings_;
};

// Merges start a minute after the fill, and change the idle latency of large reads: those then use 2 disks instead
// of 8.
class OverloadWithoutMergesTest : public OverloadTest {
 protected:
  OverloadWithoutMergesTest() : OverloadTest(make_overload_settings(kGatewayCount, false)) {}
};

TEST_P(OverloadTest, LargeReadsKeepTheirThroughputDuringMerges) {
  run_with_seeds([](OverloadCluster& test) {
    test.limit_bandwidth_and_fill(kLowBytesPerSecond);
    test.expect_throughput_near_peak({.write_percent = 0}, {64, 800}, 30s);
    EXPECT_GT(test.simulator.get_event_count("gc.blocks_merged"), 0);
  });
}

TEST_P(OverloadWithoutMergesTest, LargeWritesKeepTheirThroughput) {
  run_with_seeds([](OverloadCluster& test) {
    test.limit_bandwidth_and_fill(kLowBytesPerSecond);
    test.expect_stable_throughput({}, {8, 64, 800});
  });
}

TEST_P(OverloadWithoutMergesTest, LargeReadsKeepTheirThroughput) {
  run_with_seeds([](OverloadCluster& test) {
    test.limit_bandwidth_and_fill(kLowBytesPerSecond);
    test.expect_stable_throughput({.write_percent = 0}, {8, 64, 800});
  });
}

TEST_P(OverloadTest, SmallReadsKeepTheirThroughput) {
  run_with_seeds([](OverloadCluster& test) {
    test.limit_bandwidth_and_fill(kLowBytesPerSecond);
    test.expect_stable_throughput({.size_bytes = 16 * kKiB, .write_percent = 0}, {16, 128, 1600});
  });
}

TEST_P(OverloadTest, SmallWritesKeepTheirThroughput) {
  run_with_seeds([](OverloadCluster& test) {
    test.limit_bandwidth_and_fill(kLowBytesPerSecond);
    test.expect_stable_throughput({.size_bytes = 4 * kKiB}, {128, 1024, 12800});
  });
}

TEST_P(OverloadTest, MediumWritesKeepTheirThroughput) {
  run_with_seeds([](OverloadCluster& test) {
    test.limit_bandwidth_and_fill(kLowBytesPerSecond);
    test.expect_stable_throughput({.size_bytes = 64 * kKiB}, {16, 128, 1600});
  });
}

TEST_P(OverloadTest, SmallWritesDoNotWaitBehindLargeRequests) {
  run_with_seeds([](OverloadCluster& test) {
    test.limit_bandwidth_and_fill(GetParam() == Bottleneck::kDisks ? 25 * kMiB : 125 * kMiB);
    test.expect_fast_small_writes({.size_bytes = 2 * kMiB, .depth = 16}, 1500ms);
  });
}

TEST_P(OverloadTest, SmallWritesDoNotWaitBehindMediumRequests) {
  run_with_seeds([](OverloadCluster& test) {
    test.limit_bandwidth_and_fill(100 * kMiB);
    test.expect_fast_small_writes({.size_bytes = 64 * kKiB, .depth = 256}, 1500ms);
  });
}

TEST_P(OverloadTest, DeepQueueGetsNoLargerShareThanOtherVolumes) {
  run_with_seeds([](OverloadCluster& test) {
    test.limit_bandwidth_and_fill(4 * kMiB);
    const std::array<size_t, 2> neighbors{1, kGatewayCount};  // On another gateway, and on the same one.
    test.start_load(0, {.size_bytes = 4 * kMiB, .depth = 16, .write_percent = 100});
    for (const size_t index : neighbors)
      test.start_load(index, {.size_bytes = 4 * kMiB, .depth = 2, .write_percent = 100});
    test.simulator.run_for(6s);
    for (const size_t index : neighbors) {
      const double ratio = static_cast<double>(test.statistics[index].completed_bytes) /
                           static_cast<double>(test.statistics[0].completed_bytes);
      test.limits.check_value(fmt::format("share_ratio_{}", index), ratio, testing::Gt(0.75));
    }
  });
}

TEST_P(OverloadTest, DiskIsRebuiltDuringTheOverload) {
  run_with_seeds([](OverloadCluster& test) {
    test.limit_bandwidth_and_fill(2 * kLowBytesPerSecond);
    for (size_t index = 0; index < kGatewayCount; ++index) test.start_load(index, {.depth = 25});
    test.simulator.run_for(5s);
    SimulatedCluster::get_disk(test.cluster.get_node(0), 0).set_faults({.is_missing = true});
    const TimePoint start_time = test.cluster.get_admin().now();
    const auto check_redundancy = [&]() -> Result<> {
      ASSIGN_OR_RETURN(const nlohmann::json status, test.cluster.call_api("GET", "/v1/status"));
      EXPECT_NE(status.at("health"), "data_lost");
      if (status.at("disk_counts").at("failed") == 1 && status.at("tolerated_failure_count") == 4) return {};
      return make_error(ErrorCode::kUnavailable, "{}", status.dump());
    };
    EXPECT_TRUE(is_success(test.cluster.wait_until(check_redundancy, 60s)));
    fmt::print("rebuild_seconds={:.4g}\n", to_seconds(test.cluster.get_admin().now() - start_time));
    test.measure_throughput(0s);
  });
}

class OverloadOfOneGatewayTest : public OverloadTest {
 protected:
  OverloadOfOneGatewayTest() : OverloadTest(make_overload_settings(1)) {}
};

TEST_P(OverloadOfOneGatewayTest, SmallRequestsKeepTheirThroughput) {
  run_with_seeds([](OverloadCluster& test) {
    test.limit_bandwidth_and_fill(kLowBytesPerSecond);
    const Load load{.size_bytes = 32 * kKiB, .write_percent = 50};
    test.start_loads(32, load);
    test.measure_throughput(20s);  // Flushes and GC reach their steady state.
    test.simulator.run_for(5s);
    test.expect_stable_throughput(load, {32, 3200}, 40s, 20s);
  });
}

class OverloadOfManyGatewaysTest : public OverloadTest {
 protected:
  OverloadOfManyGatewaysTest() : OverloadTest(make_overload_settings(32)) {}
};

TEST_P(OverloadOfManyGatewaysTest, SmallRequestsKeepTheirThroughput) {
  run_with_seeds([](OverloadCluster& test) {
    test.limit_bandwidth_and_fill(2 * kLowBytesPerSecond);
    test.expect_stable_throughput({.size_bytes = 32 * kKiB, .write_percent = 50}, {32, 3200}, 5s);
  });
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
