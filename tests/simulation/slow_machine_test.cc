// One slow, frozen or half-reachable machine among 24 whose links limit a rebuild. All times are simulated.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "chunk/codec/fragment_format.h"
#include "tests/simulation/assertions.h"
#include "tests/simulation/harness/recovery_checks.h"
#include "tests/simulation/test_seeds.h"

namespace strew {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr size_t kSlowClusterMachineCount = 24;
constexpr size_t kFailedNode = 0;
constexpr size_t kSlowNode = 5;
constexpr uint64_t kFilledChunkBlocks = 128;  // The smallest with the Clay code.
constexpr uint64_t kFilledChunkBytes = kFilledChunkBlocks * kBlockBytes;
constexpr uint64_t kLostFragmentCount = 420;
// With these, the rebuild lasts about 30 s.
constexpr uint64_t kRebuildLinkBytesPerSecond = 300'000;
constexpr uint64_t kClientLinkBytesPerSecond = 50'000'000;

enum class SlowPart : uint8_t {
  kNone,
  kLink,
  kLoss,
  kLargePackets,
  kProcessor,
  kDisk,
  kFrozen,
  kPartition,
  kLightLoss
};

std::string get_part_name(const testing::TestParamInfo<SlowPart>& info) {
  return std::array{"None", "Link", "Loss", "LargePackets", "Processor", "Disk", "Frozen", "Partition", "LightLoss"}.at(
      std::to_underlying(info.param));
}

ClusterSettings make_slow_cluster_settings() {
  ClusterSettings settings{.machine_count = kSlowClusterMachineCount,
                           .disk_bytes = 256 * kMiB,
                           .gateway_count = 1,
                           .controller_count = 1,
                           .volume_count = 1,
                           .volume_bytes = 2 * kLostFragmentCount * kFilledChunkBytes,
                           .controller = {}};
  // These shrink with the chunks and the links, which the polls of more tasks would fill.
  settings.controller.placement.repair_window_factor = 1;
  settings.controller.placement.max_tasks_per_node = 4;
  settings.node.repair.memory_bytes = 4 * kFilledChunkBytes;
  return settings;
}

class SlowCluster {
 public:
  explicit SlowCluster(uint64_t seed, ClusterSettings settings = make_slow_cluster_settings())
      : cluster(seed, std::move(settings)) {
    EXPECT_TRUE(is_success(cluster.bring_up([this](SimulatedProcess& /*process*/, SessionProvider& provider) -> Task<> {
      sessions_ = &provider;
      co_return;
    })));
    session_ = gateway_.run(sessions_->open_session(cluster.get_volumes().front().export_name)).value();
    disks_ = list_disks();
  }

  nlohmann::json list_disks() { return cluster.call_api("GET", "/v1/disks").value(); }
  // Nodes are numbered in the order of their disks' IDs.
  ClusterMember& get_node(size_t index) { return cluster.find_member(get_process_name(disks_.at(index))); }
  std::string get_problems() { return cluster.call_api("GET", "/v1/status").value().at("problems").dump(); }
  uint64_t get_repaired_bytes() { return simulator.get_event_count("repair.written_bytes"); }

  void append_chunks(uint64_t count) {
    const Buffer data = Buffer::allocate(kFilledChunkBytes);
    gateway_.fill_secure_random(data.span());
    for (; count > 0; --count) ASSERT_TRUE(gateway_.run(session_->write(chunk_count_++ * kFilledChunkBytes, data)));
  }

  size_t count_fragments(size_t node_index) {
    FragmentHolders holders;
    (void)cluster.get_admin().run(list_fragments(cluster, list_disks().at(node_index), holders));
    return holders.size();
  }

  // Of random requests of 16 KiB. Writes go to the first chunk, so that nearly all reads need a disk.
  Duration measure_p99(bool is_write) {
    const Buffer data = Buffer::allocate(4 * kBlockBytes);
    gateway_.fill_secure_random(data.span());
    std::vector<Duration> latencies;
    while (latencies.size() < 1000) {
      const Duration start_time = simulator.get_time();
      const uint64_t span_bytes = (is_write ? 1 : chunk_count_) * kFilledChunkBytes;
      const uint64_t offset = simulator.get_random().generate_below(span_bytes / data.size()) * data.size();
      EXPECT_TRUE(is_write ? gateway_.run(session_->write(offset, data)).has_value()
                           : gateway_.run(session_->read(offset, data.size())).has_value());
      latencies.push_back(simulator.get_time() - start_time);
    }
    std::ranges::sort(latencies);
    return latencies.at(990);
  }

  // Also ends the faults of links.
  void limit_links(uint64_t bytes_per_second) {
    link_bytes_per_second_ = bytes_per_second;
    for (size_t index = 0; index < kSlowClusterMachineCount; ++index) {
      simulator.get_network().set_link_conditions(get_node(index).process, {.bytes_per_second = bytes_per_second});
    }
  }

  void start_fault(SlowPart part) {
    ClusterMember& node = get_node(kSlowNode);
    SimulatedNetwork& network = simulator.get_network();
    network.set_link_conditions(
        node.process, {.bytes_per_second = link_bytes_per_second_ / (part == SlowPart::kLink ? 13 : 1),
                       .loss_probability = part == SlowPart::kLoss ? 0.2 : (part == SlowPart::kLightLoss ? 0.04 : 0),
                       .max_packet_bytes = part == SlowPart::kLargePackets ? 1500U : 0});
    if (part == SlowPart::kProcessor) node.process.set_processor_percent(2);
    if (part == SlowPart::kDisk) {
      SimulatedCluster::get_disk(node, 0).set_faults({.bytes_per_second = link_bytes_per_second_ / 30});
    }
    if (part == SlowPart::kFrozen) node.process.pause();
    for (size_t index = 0; part == SlowPart::kPartition && index < kSlowClusterMachineCount; index += 2) {
      network.partition(node.process, get_node(index).process);
    }
  }

  void end_fault() {
    ClusterMember& node = get_node(kSlowNode);
    limit_links(link_bytes_per_second_);
    simulator.get_network().heal();
    SimulatedCluster::get_disk(node, 0).set_faults({});
    node.process.set_processor_percent(100);
    node.process.resume();
  }

  SimulatedCluster cluster;
  Simulator& simulator = cluster.get_simulator();

 private:
  SimulatedProcess& gateway_ = cluster.get_member(ClusterMember::Role::kGateway, 0).process;
  SessionProvider* sessions_ = nullptr;
  std::unique_ptr<Session> session_;
  nlohmann::json disks_;
  uint64_t chunk_count_ = 0;
  uint64_t link_bytes_per_second_ = 0;
};

// Twice the time of the healthy rebuild. One that waits for the slow part takes several minutes.
constexpr double kMaxRebuildSeconds = 60;

// The fault starts fault_delay after the disk has failed, or before it if that is negative.
// Returns the number of partial commits.
uint64_t run_rebuild(uint64_t seed, LimitChecker& limits, SlowPart part, Duration fault_delay,
                     ClusterSettings settings = make_slow_cluster_settings()) {
  constexpr uint64_t kDataBlocks = kLostFragmentCount * kFilledChunkBlocks;
  const uint64_t data_chunk_count =
      kDataBlocks / std::min<uint64_t>(kFilledChunkBlocks, settings.gateway.volume.chunk_blocks);
  settings.gateway.chunk_client.benchmark_disks = {kFailedNode + 1};
  SlowCluster test(seed, std::move(settings));
  test.append_chunks(kLostFragmentCount);
  const uint64_t min_index_blocks = test.count_fragments(kFailedNode) - data_chunk_count;
  const uint64_t lost_bytes = (kDataBlocks / kDataFragmentCount + min_index_blocks) * kStoredBlockBytes;
  test.limit_links(kRebuildLinkBytesPerSecond);
  test.simulator.run_for(20s);
  if (fault_delay < 0s) test.start_fault(part);
  test.simulator.run_for(std::max(-fault_delay, Duration::zero()));

  const Duration start_time = test.simulator.get_time();
  SimulatedCluster::get_disk(test.get_node(kFailedNode), 0).set_faults({.is_missing = true});
  test.simulator.run_for(std::max(fault_delay, Duration::zero()));
  if (fault_delay >= 0s) test.start_fault(part);
  const auto check_rebuilt = [&]() -> Result<> {
    ASSIGN_OR_RETURN(const nlohmann::json repair, test.cluster.call_api("GET", "/v1/repair"));
    if (test.get_repaired_bytes() > 0 && repair.at("degraded_ranges") == 0) return {};
    return make_error(ErrorCode::kTimeout, "the rebuild has not ended: {}", repair.dump());
  };
  if (const Result<> rebuilt = test.cluster.wait_until(check_rebuilt, 280s, 250ms); !rebuilt) {
    // A range may stay degraded by a fragment on the slow machine, but by none of the failed disk.
    fmt::print("{}\n", rebuilt.error().message);
    EXPECT_EQ(test.list_disks().at(kFailedNode).at("is_needed"), false);
  }
  EXPECT_TRUE(is_success(test.cluster.check_no_violation()));
  limits.check_value("rebuild_seconds", to_seconds(test.simulator.get_time() - start_time),
                     testing::Le(kMaxRebuildSeconds));
  fmt::print("written_ratio={:.3f} read_ratio={:.2f} avoided_count={}\n",
             static_cast<double>(test.get_repaired_bytes()) / static_cast<double>(lost_bytes),
             static_cast<double>(test.simulator.get_event_count("repair.read_bytes")) / static_cast<double>(lost_bytes),
             test.simulator.get_event_count("controller.disk_avoided"));
  EXPECT_LE(test.get_repaired_bytes(), lost_bytes * 102 / 100);
  if (part == SlowPart::kNone) EXPECT_EQ(test.simulator.get_event_count("controller.disk_avoided"), 0);

  test.end_fault();
  test.limit_links(0);
  test.simulator.run_for(10s);
  for (const nlohmann::json& disk : test.list_disks()) {
    EXPECT_LE(disk.at("repair_written_bytes").get<uint64_t>(), 2 * lost_bytes / (kSlowClusterMachineCount - 1));
  }
  EXPECT_TRUE(is_success(wait_for_health(test.cluster, "ok")));
  EXPECT_TRUE(is_success(verify_chunks(test.cluster)));
  return test.simulator.get_event_count("repair.completed_part_committed");
}

TEST(SaturatedRebuildTest, NoMachineIsSlow) {
  expect_limits_met([](uint64_t seed, LimitChecker& limits) { run_rebuild(seed, limits, SlowPart::kNone, 0s); });
}

TEST(SaturatedRebuildTest, LinkThatWasSlowBeforeDoesNotSetThePace) {
  expect_limits_met([](uint64_t seed, LimitChecker& limits) { run_rebuild(seed, limits, SlowPart::kLink, -10s); });
}

// All of the target's ranges have many chunks and are in progress.
TEST(SaturatedRebuildTest, ChunksThatAFrozenTargetHasCompletedAreNotRebuiltAgain) {
  ClusterSettings settings = make_slow_cluster_settings();
  settings.gateway.volume.chunk_blocks = 4 * kDataFragmentCount;
  settings.node.repair.memory_bytes = kFilledChunkBytes;
  settings.controller.placement.ranges_per_disk = 48;
  settings.controller.placement.max_tasks_per_node = 32;
  expect_limits_met([&](uint64_t seed, LimitChecker& limits) {
    limits.check_value("partial_commit_count", run_rebuild(seed, limits, SlowPart::kFrozen, 25s, settings),
                       testing::Gt(0));
  });
}

class SlowRebuildTest : public testing::TestWithParam<SlowPart> {};

TEST_P(SlowRebuildTest, FaultDuringTheRebuildDoesNotSetItsPace) {
  expect_limits_met([](uint64_t seed, LimitChecker& limits) { run_rebuild(seed, limits, GetParam(), 8s); });
}

INSTANTIATE_TEST_SUITE_P(Parts, SlowRebuildTest,
                         testing::Values(SlowPart::kLink, SlowPart::kLoss, SlowPart::kProcessor,
                                         SlowPart::kLargePackets, SlowPart::kDisk, SlowPart::kFrozen,
                                         SlowPart::kPartition),
                         get_part_name);

class SlowMachineTest : public testing::TestWithParam<SlowPart> {
 protected:
  static std::string get_expected_remedy() {
    const std::map<SlowPart, std::string> remedies{{SlowPart::kLink, "speed"},
                                                   {SlowPart::kLoss, "packet loss"},
                                                   {SlowPart::kLightLoss, "packet loss"},
                                                   {SlowPart::kLargePackets, "MTU"},
                                                   {SlowPart::kProcessor, "processor"},
                                                   {SlowPart::kDisk, "device"},
                                                   {SlowPart::kPartition, "cannot reach it"}};
    return remedies.at(GetParam());
  }
};

TEST_P(SlowMachineTest, IsNamedAndAvoidedUntilItRecoversAndFlappingMovesNothing) {
  SlowCluster test(get_test_seed());
  test.limit_links(kClientLinkBytesPerSecond);
  test.append_chunks(20);
  test.simulator.run_for(10s);
  for (int cycle = 0; cycle < 2; ++cycle) {
    size_t fragment_count = test.count_fragments(kSlowNode);
    test.start_fault(GetParam());
    for (const Duration end_time = test.simulator.get_time() + 9s; test.simulator.get_time() < end_time;) {
      if (GetParam() == SlowPart::kDisk) test.append_chunks(1);  // A disk is measured only by its work.
      test.simulator.run_for(200ms);
    }
    if (GetParam() == SlowPart::kDisk) fragment_count = test.count_fragments(kSlowNode);
    EXPECT_THAT(test.get_problems(), testing::ContainsRegex(test.get_node(kSlowNode).process.name +
                                                            "\\)? is slow[^\"]*" + get_expected_remedy()));
    test.append_chunks(20);
    test.end_fault();
    test.simulator.run_for(20s);
    EXPECT_LE(test.count_fragments(kSlowNode), fragment_count);
    EXPECT_THAT(test.get_problems(), Not(HasSubstr("slow")));
    test.append_chunks(20);
    test.simulator.run_for(10s);
    EXPECT_GT(test.count_fragments(kSlowNode), fragment_count);
  }
  EXPECT_EQ(test.simulator.get_event_count("controller.disk_avoided"), 2);
  EXPECT_EQ(test.simulator.get_event_count("repair.move_recorded"), 0);
  EXPECT_EQ(test.get_repaired_bytes(), 0);
}

INSTANTIATE_TEST_SUITE_P(Parts, SlowMachineTest,
                         testing::Values(SlowPart::kLink, SlowPart::kLoss, SlowPart::kLightLoss,
                                         SlowPart::kLargePackets, SlowPart::kProcessor, SlowPart::kDisk,
                                         SlowPart::kPartition),
                         get_part_name);

TEST(PeerConnectionTest, NodesBackOffAcrossALastingPartition) {
  SimulatedCluster cluster(get_test_seed(), {.machine_count = 12});
  ASSERT_TRUE(is_success(cluster.bring_up([](SimulatedProcess&, SessionProvider&) -> Task<> { co_return; })));
  Simulator& simulator = cluster.get_simulator();
  simulator.get_network().partition(cluster.get_node(1).process, cluster.get_node(5).process);
  simulator.run_for(120s);
  const uint64_t initial_count = simulator.get_event_count("rpc.connect_failed");
  simulator.run_for(120s);
  // In each direction, one probe per 10 s and one standby connection per 30 s.
  EXPECT_THAT(simulator.get_event_count("rpc.connect_failed") - initial_count,
              testing::AllOf(testing::Gt(0), testing::Le(2 * (12 + 4))));
}

TEST(SlowClientPathTest, ReadsAndLanesLeaveASlowMachine) {
  SlowCluster test(get_test_seed());
  test.append_chunks(50);
  test.simulator.run_for(10s);
  ASSERT_THAT(test.list_disks().at(kSlowNode).at("lane_indexes"), testing::Contains(0));
  const Duration healthy_p99 = test.measure_p99(false);
  test.start_fault(SlowPart::kProcessor);
  test.simulator.run_for(10s);
  EXPECT_LE(to_seconds(test.measure_p99(false)), 1.5 * to_seconds(healthy_p99));

  SimulatedProcess& node = test.get_node(kSlowNode).process;
  // A checkpoint of the catalog, of up to 10 blocks, may fall due in one of the two samples.
  const uint64_t max_checkpoint_count = node.get_event_count("catalog.checkpoint_written") + 1;
  for (int sample = 0; sample < 2; ++sample) {
    const auto count_other_bytes = [&] {
      return static_cast<int64_t>(node.get_event_count("disk.written_bytes") -
                                  node.get_event_count("catalog.checkpoint_written") * 10 * kBlockBytes);
    };
    const int64_t initial_bytes = count_other_bytes();
    test.append_chunks(100);  // Each also appends a slice to every disk of the active lane.
    EXPECT_LT(count_other_bytes() - initial_bytes, int64_t{10 * kBlockBytes});
  }
  EXPECT_LE(node.get_event_count("catalog.checkpoint_written"), max_checkpoint_count);
}

class SlowMachineLatencyTest : public testing::TestWithParam<SlowPart> {};

TEST_P(SlowMachineLatencyTest, ClientP99RisesByAtMostHalf) {
  expect_limits_met([](uint64_t seed, LimitChecker& limits) {
    SlowCluster test(seed);
    test.limit_links(kClientLinkBytesPerSecond);
    test.append_chunks(50);
    test.simulator.run_for(10s);
    const std::array healthy_p99s{test.measure_p99(false), test.measure_p99(true)};
    test.start_fault(GetParam());
    for (const Duration end_time = test.simulator.get_time() + 10s; test.simulator.get_time() < end_time;) {
      test.append_chunks(1);
      test.simulator.run_for(200ms);
    }
    for (const bool is_write : {false, true}) {
      const double ratio = to_seconds(test.measure_p99(is_write)) / to_seconds(healthy_p99s.at(is_write));
      limits.check_value(is_write ? "write_p99_ratio" : "read_p99_ratio", ratio, testing::Le(1.5));
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Parts, SlowMachineLatencyTest,
                         testing::Values(SlowPart::kLink, SlowPart::kLoss, SlowPart::kLightLoss,
                                         SlowPart::kLargePackets, SlowPart::kProcessor, SlowPart::kDisk,
                                         SlowPart::kFrozen),
                         get_part_name);

// Synchronous writes on 24 virtual machines took between 0.4 and 6.5 ms, with periods of seconds at the upper end.
TEST(UnevenDiskTest, VariationAmongHealthyDisksMarksNone) {
  SlowCluster test(get_test_seed());
  for (int period = 0; period < 12; ++period) {
    for (size_t index = 0; index < kSlowClusterMachineCount; ++index) {
      constexpr std::array<Duration, 8> kLatencies{200us, 6000us, 300us, 500us, 2000us, 600us, 1500us, 700us};
      SimulatedCluster::get_disk(test.get_node(index), 0)
          .set_faults({.extra_latency = kLatencies.at((index + period) % kLatencies.size())});
    }
    for (int count = 0; count < 25; ++count) {
      test.append_chunks(1);
      test.simulator.run_for(200ms);
    }
  }
  EXPECT_EQ(test.simulator.get_event_count("controller.disk_avoided"), 0);
}

TEST(StandbyConnectionTest, AllNodesOfALargeClusterAreConnectedWithinSeconds) {
  constexpr size_t kMachineCount = 64;
  std::set<std::pair<size_t, size_t>> connected_pairs;
  SimulatedCluster cluster(get_test_seed(),
                           {.machine_count = kMachineCount, .gateway_count = 1, .controller_count = 1});
  Simulator& simulator = cluster.get_simulator();
  simulator.get_network().set_connection_observer([&](const SimulatedHost& client, const SimulatedHost& server) {
    if (client.name.starts_with("node") && server.name.starts_with("node")) {
      connected_pairs.emplace(client.index, server.index);
    }
    return nullptr;
  });
  ASSERT_TRUE(is_success(cluster.bring_up([](SimulatedProcess&, SessionProvider&) -> Task<> { co_return; })));
  simulator.run_for(3s);
  EXPECT_EQ(connected_pairs.size(), kMachineCount * kMachineCount);
}

TEST(StandbyConnectionTest, RebuildAfterAnIdlePeriodOpensNoConnectionToANode) {
  SlowCluster test(get_test_seed());
  test.append_chunks(50);
  test.simulator.run_for(90s);
  size_t connection_count = 0;
  test.simulator.get_network().set_connection_observer([&](const SimulatedHost& client, const SimulatedHost& server) {
    if (server.name.starts_with("node") && !client.name.starts_with("gateway")) ++connection_count;
    return nullptr;
  });
  SimulatedCluster::get_disk(test.get_node(kFailedNode), 0).set_faults({.is_missing = true});
  test.simulator.run_for(3s);
  EXPECT_GT(test.get_repaired_bytes(), 0);
  EXPECT_EQ(connection_count, 0);
}

}  // namespace
}  // namespace strew
