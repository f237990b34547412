// Status counts as damaged what the controller does not know. No scrub runs, so nothing else finds the damage.
#include <gmock/gmock.h>

#include <numeric>

#include "base/scope_exit.h"
#include "chunk/cluster_view.h"
#include "chunk/codec/fragment_format.h"
#include "protocol/conversions.h"
#include "protocol/journal_methods.h"
#include "protocol/loss_limits.h"
#include "protocol/node_methods.h"
#include "protocol/view_methods.h"
#include "tests/simulation/harness/status_monitor.h"
#include "tests/simulation/harness/stripe_corruptor.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

using testing::HasSubstr;

constexpr size_t kFullChunkBlockCount = 64;

class RedundancyTest : public SessionFixture {
 protected:
  explicit RedundancyTest(ClusterSettings settings = {.machine_count = 12})
      : SessionFixture(complete_settings(std::move(settings))) {}

  // A merge rewrites chunks, which would hide the damage.
  static ClusterSettings complete_settings(ClusterSettings settings) {
    settings.volume_count = 1;
    settings.gateway.volume.merge_bytes_per_second = 0;
    settings.gateway.volume.idle_timeout = 1h;
    settings.controller.machine_grace_period = 300s;
    return settings;
  }

  void SetUp() override {
    SessionFixture::SetUp();
    ASSERT_TRUE(is_success(write_blocks(0, 1000, 'z')));
    simulator.run_for(2s);
    ASSERT_EQ(get_status().at("health"), "ok");
  }

  // The monitor needs several replies, also if an assertion has ended the test at the first false one.
  void TearDown() override {
    simulator.run_for(5s);
    SessionFixture::TearDown();
  }

  nlohmann::json get_status() { return cluster.call_api("GET", "/v1/status").value(); }
  SimulatedDisk& get_disk(size_t node_index) { return SimulatedCluster::get_disk(cluster.get_node(node_index), 0); }
  void partition_from_nodes(const SimulatedProcess& process, std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) simulator.get_network().partition(process, cluster.get_node(index).process);
  }
  void roll_back_disk(size_t node_index, SimulatedDisk::Snapshot snapshot) {
    crash_nodes({node_index});
    get_disk(node_index).restore_snapshot(std::move(snapshot));
    start_nodes({node_index});
  }

  void expect_degraded_for(Duration duration, size_t max_tolerated_count) {
    const Duration end_time = simulator.get_time() + duration;
    // The fault lasts also after a failed assertion, so that the monitor sees it.
    const ScopeExit run_to_end_time([&] {
      if (simulator.get_time() < end_time) simulator.run_for(end_time - simulator.get_time());
    });
    while (simulator.get_time() < end_time) {
      const nlohmann::json status = get_status();
      ASSERT_NE(status.at("health"), "ok");
      ASSERT_LE(status.at("tolerated_failure_count"), max_tolerated_count) << status.at("problems");
      simulator.run_for(50ms);
    }
  }
  Result<> wait_for_first_ok() {
    const auto check_ok = [&]() -> Result<> {
      const nlohmann::json status = get_status();
      if (status.at("health") == "ok") return {};
      return make_error(ErrorCode::kUnavailable, "{}", status.dump());
    };
    return cluster.wait_until(check_ok, 120s, 10ms);
  }
  size_t count_fragments(const ChunkId& chunk) {
    FragmentHolders holders;
    const nlohmann::json disks = cluster.call_api("GET", "/v1/disks").value();
    for (const nlohmann::json& disk : disks) {
      EXPECT_TRUE(is_success(cluster.get_admin().run(list_fragments(cluster, disk, holders))));
    }
    return holders[chunk].size();
  }
  Range fetch_range(const ChunkId& chunk) {
    EXPECT_TRUE(is_success(cluster.get_admin().run(view.refresh())));
    return *view.get_map().find_range(chunk.position);
  }
  ClusterMember& find_node(DiskId disk) {
    return cluster.find_member(get_process_name(cluster.call_api("GET", fmt::format("/v1/disks/{}", disk)).value()));
  }
  void request_scrub(const ChunkId& chunk) {
    wire::ReportDamageRequest request;
    request.add_reports()->set_position(chunk.position);
    request.mutable_reports(0)->set_needs_scrub(true);
    ASSERT_TRUE(cluster.get_admin().run(cluster.get_admin_controller().call(kReportDamage, request)));
  }

  ClusterView view{cluster.get_admin(), cluster.get_admin_rpc(), cluster.get_admin_controller()};
  StatusMonitor status_monitor{cluster};
};

TEST_F(RedundancyTest, ReleasedVolumeIsDegradedUntilItsLastChunksAreComplete) {
  StripeCorruptor observer(cluster);
  partition_from_nodes(get_gateway(0), {0, 1});
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a', kFullChunkBlockCount)));
  const ChunkId chunk = observer.get_chunks().begin()->first;
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "s"}}));
  // A rollback releases the volume, and the snapshot keeps the chunk.
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0/s/rollback"));
  ASSERT_EQ(locate_volume(0).journal(), 0);
  crash_gateway(0);
  simulator.get_network().heal();
  cluster.start_all();
  expect_degraded_for(1s, 2);
  ASSERT_TRUE(is_success(wait_for_first_ok()));
  EXPECT_EQ(count_fragments(chunk), kFragmentCount);
  simulator.run_for(5s);  // For the monitor, because verify_chunks starts a repair.
  EXPECT_TRUE(is_success(verify_chunks(cluster)));
}

TEST_F(RedundancyTest, GatewayWithoutAReportMayHaveWrittenOnlyTenFragments) {
  const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
  partition_from_controllers(get_gateway(0));
  partition_from_nodes(get_gateway(0), {0, 1});
  ASSERT_TRUE(get_gateway(0).run(session->write(0, make_block('a', kFullChunkBlockCount))));
  simulator.run_for(1s);
  expect_degraded_for(10s, 2);
  crash_nodes({2});
  simulator.run_for(4s);
  expect_degraded_for(1s, 1);
}

TEST_F(RedundancyTest, NewLeaderDoesNotCountMachinesThatStoppedBeforeItsTerm) {
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a', kFullChunkBlockCount)));
  simulator.run_for(2s);
  for (ClusterMember& controller : cluster.list_members(ClusterMember::Role::kController)) cluster.crash(controller);
  crash_nodes({0, 1, 2});
  simulator.run_for(10s);
  for (ClusterMember& controller : cluster.list_members(ClusterMember::Role::kController)) cluster.start(controller);
  const auto check_leader = [&]() -> Result<> {
    RETURN_IF_ERROR(cluster.call_api("GET", "/v1/status"));
    return {};
  };
  ASSERT_TRUE(is_success(cluster.wait_until(check_leader, 60s, 10ms)));
  ASSERT_EQ(cluster.call_api("GET", "/v1/machines/node0")->at("state"), "up");
  expect_degraded_for(5s, 1);
  EXPECT_EQ(get_status().at("tolerated_failure_count"), 1);
}

// A takeover would keep the batch, so its missing slices count although no client has a reply yet.
TEST_F(RedundancyTest, BatchWithTenSlicesCountsWhileItWaitsForItsMarker) {
  const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
  const uint64_t initial_batch_count = simulator.get_event_count("journal.batch_sealed");
  partition_from_nodes(get_gateway(0), {0, 1});
  bool has_reply = false;
  TaskScope write(get_gateway(0));
  write.spawn([&]() -> Task<> { has_reply = (co_await session->write(0, make_block('a'))).has_value(); });
  ASSERT_TRUE(simulator.run_until(
      [&] { return simulator.get_event_count("journal.batch_sealed") == initial_batch_count + 2; }, 1s));
  simulator.get_network().block_link(get_gateway(0), cluster.get_node(2).process);
  simulator.run_for(1s);
  expect_degraded_for(1s, 2);
  ASSERT_FALSE(has_reply);
  simulator.get_network().heal();
  ASSERT_TRUE(simulator.run_until([&] { return has_reply; }, 20s));
  ASSERT_TRUE(is_success(wait_for_first_ok()));
}

TEST_F(RedundancyTest, RollbacksCountAgainstTheBatchesOfADeadGateway) {
  std::vector<SimulatedDisk::Snapshot> snapshots(3);
  for (size_t index = 0; index < snapshots.size(); ++index) snapshots[index] = get_disk(index).take_snapshot();
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a')));
  crash_gateway(0);
  crash_gateway(1);
  for (size_t index = 0; index < snapshots.size(); ++index) roll_back_disk(index, snapshots[index]);
  simulator.run_for(2s);
  expect_degraded_for(10s, 1);
}

TEST_F(RedundancyTest, RollbackOfADiskThatTheGatewayCannotReachDegradesItsBatches) {
  SimulatedDisk::Snapshot snapshot = get_disk(0).take_snapshot();
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a')));
  simulator.run_for(300ms);
  partition_from_nodes(get_gateway(0), {0});
  roll_back_disk(0, std::move(snapshot));
  simulator.run_for(1s);
  expect_degraded_for(10s, 3);
  EXPECT_EQ(simulator.get_event_count("controller.disk_rolled_back"), 0);
  simulator.get_network().heal();
  ASSERT_TRUE(is_success(wait_for_first_ok()));
  crash_gateway(0);
  crash_nodes({1, 2, 3, 4});
  simulator.run_for(10s);
  EXPECT_EQ(read_block(1, 0), 'a');
}

TEST_F(RedundancyTest, ChunkWriteThatSpansARollbackOfOneOfItsDisksIsChecked) {
  ASSERT_TRUE(is_success(write_blocks(0, 512, 'y', kFullChunkBlockCount)));  // Opens the connections.
  const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
  StripeCorruptor observer(cluster);
  SimulatedDisk::Snapshot snapshot = get_disk(0).take_snapshot();
  for (size_t index = 1; index < kFragmentCount; ++index) {
    simulator.get_network().set_link_delay(get_gateway(0), cluster.get_node(index).process, 3s);
  }
  Result<> written = make_error(ErrorCode::kTimeout, "the write has not ended");
  get_gateway(0).spawn(
      [&]() -> Task<> { written = co_await session->write(0, make_block('a', kFullChunkBlockCount)); });
  simulator.run_for(200ms);
  roll_back_disk(0, std::move(snapshot));
  ASSERT_TRUE(wait_for_event("repair.restarted_disk_checked"));
  simulator.get_network().heal();
  ASSERT_TRUE(simulator.run_until([&] { return written.has_value(); }, 10s));
  simulator.run_for(1s);
  ASSERT_TRUE(is_success(wait_for_first_ok()));
  EXPECT_EQ(count_fragments(observer.get_chunks().begin()->first), kFragmentCount);
  EXPECT_LT(simulator.get_time(), 30s);  // The second pass of the restart check has not run.
}

TEST_F(RedundancyTest, CorruptSliceOnANodeThatTheGatewayCannotReachDegradesItsBatch) {
  StripeCorruptor corruptor(cluster);
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a')));
  simulator.run_for(300ms);
  std::vector<SimulatedDisk::Snapshot> snapshots(kFragmentCount);
  for (size_t index = 0; index < kFragmentCount; ++index) snapshots[index] = get_disk(index).take_snapshot();
  const auto& [key, batch] = *corruptor.get_batches().begin();
  const std::string_view signature = to_string_view(batch.encoded[0].span().first(8));
  const auto holder = std::ranges::find_if(snapshots, [&](const SimulatedDisk::Snapshot& snapshot) {
    return std::ranges::any_of(
        snapshot, [&](const auto& block) { return to_string_view(block.second.span()).contains(signature); });
  });
  ASSERT_TRUE(corruptor.corrupt_batch(key, 0b1));
  partition_from_nodes(get_gateway(0), {static_cast<size_t>(holder - snapshots.begin())});
  ASSERT_TRUE(wait_for_event("lanes.corrupt_slice"));
  simulator.run_for(1s);
  expect_degraded_for(10s, 3);
  simulator.get_network().heal();
  EXPECT_TRUE(is_success(wait_for_first_ok()));
}

TEST_F(RedundancyTest, ReportedCorruptionCountsWhileRepairCannotReadTheFragment) {
  StripeCorruptor corruptor(cluster);
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a', kFullChunkBlockCount)));
  simulator.run_for(1s);
  const ChunkId chunk = corruptor.get_chunks().begin()->first;
  ASSERT_TRUE(corruptor.corrupt_chunk(chunk, 0b1));
  // Only the gateway gets answers to its reads from the holder. Listings still pass.
  const SimulatedProcess& holder = find_node(fetch_range(chunk).layout[0]).process;
  simulator.get_network().set_link_conditions(holder, {.max_packet_bytes = 8 * kKiB});
  EXPECT_EQ(read_block(0, 1), 'a');
  ASSERT_TRUE(wait_for_event("repair.damage_reported"));
  status_monitor.add_detected_corruption(chunk, 0b1);
  expect_degraded_for(60s, 3);
  simulator.get_network().set_link_conditions(holder, {});
  EXPECT_TRUE(is_success(wait_for_first_ok()));
  EXPECT_TRUE(is_success(verify_chunks(cluster)));
}

// A rebalance refills node12, which no other node reaches. The status monitor makes the assertions.
class PendingCopyRedundancyTest : public RedundancyTest {
 protected:
  explicit PendingCopyRedundancyTest(std::optional<Duration> scrub_period = {})
      : RedundancyTest(make_settings(scrub_period)) {}

  static ClusterSettings make_settings(std::optional<Duration> scrub_period) {
    ClusterSettings settings{.machine_count = 13, .disks_per_machine = 2};
    if (scrub_period) settings.controller.placement.scrub_period = *scrub_period;
    return settings;
  }

  void write_and_isolate_target() {
    for (size_t index = 0; index < 15; ++index)
      ASSERT_TRUE(write_blocks(0, index * kFullChunkBlockCount, 'a', kFullChunkBlockCount));
    ASSERT_TRUE(cluster.call_api("PATCH", "/v1/machines/node12", {{"is_draining", true}}));
    simulator.run_for(30s);
    ASSERT_EQ(get_status().at("disk_counts").at("drained"), 2);
    partition_from_nodes(cluster.get_node(12).process, {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11});
  }
  void write_and_stall_rebalance() {
    ASSERT_NO_FATAL_FAILURE(write_and_isolate_target());
    const uint64_t move_count = simulator.get_event_count("repair.move_recorded");
    ASSERT_TRUE(cluster.call_api("PATCH", "/v1/machines/node12", {{"is_draining", false}}));
    simulator.run_for(60s);
    ASSERT_GT(simulator.get_event_count("repair.move_recorded"), move_count);
    ASSERT_EQ(get_status().at("health"), "ok");
  }
  void expect_recovery_after_partition() {
    simulator.run_for(60s);
    simulator.get_network().heal();
    EXPECT_TRUE(is_success(wait_for_first_ok()));
    EXPECT_TRUE(is_success(cluster.wait_until([&] { return verify_chunks(cluster); }, 120s)));
  }
};

TEST_F(PendingCopyRedundancyTest, RollbackOfASourceCounts) {
  SimulatedDisk::Snapshot snapshot = get_disk(0).take_snapshot();
  ASSERT_NO_FATAL_FAILURE(write_and_stall_rebalance());
  roll_back_disk(0, std::move(snapshot));
  expect_recovery_after_partition();
}

// The drain leaves node0 in no layout, so only its role as a source can make the rollback count.
TEST_F(PendingCopyRedundancyTest, RollbackOfADiskThatIsOnlyASourceCounts) {
  SimulatedDisk::Snapshot snapshot = get_disk(0).take_snapshot();
  ASSERT_NO_FATAL_FAILURE(write_and_isolate_target());
  ASSERT_TRUE(cluster.call_api("PATCH", "/v1/machines/node12", {{"is_draining", false}}));
  ASSERT_TRUE(cluster.call_api("PATCH", "/v1/machines/node0", {{"is_draining", true}}));
  simulator.run_for(60s);
  ASSERT_EQ(get_status().at("health"), "ok");
  roll_back_disk(0, std::move(snapshot));
  simulator.run_for(2s);
  expect_degraded_for(10s, 3);
  expect_recovery_after_partition();
}

TEST_F(PendingCopyRedundancyTest, FragmentThatIsRebuiltOnTheMachineOfASourceDoesNotCount) {
  ASSERT_NO_FATAL_FAILURE(write_and_stall_rebalance());
  get_disk(0).set_faults({.is_missing = true});
  expect_recovery_after_partition();
}

class PendingCopyScrubTest : public PendingCopyRedundancyTest {
 protected:
  PendingCopyScrubTest() : PendingCopyRedundancyTest(60s) {}
};

TEST_F(PendingCopyScrubTest, RangeWhoseCopyKeepsFailingIsScrubbed) {
  StripeCorruptor corruptor(cluster);
  ASSERT_NO_FATAL_FAILURE(write_and_stall_rebalance());
  const auto chunk = std::ranges::find_if(
      corruptor.get_chunks(), [&](const auto& entry) { return fetch_range(entry.first).former_homes.size() == 1; });
  ASSERT_NE(chunk, corruptor.get_chunks().end());
  const size_t moving_index = fetch_range(chunk->first).former_homes.front().fragment_index;
  ASSERT_TRUE(corruptor.corrupt_chunk(chunk->first, FragmentSet().set((moving_index + 1) % kFragmentCount)));
  EXPECT_TRUE(simulator.run_until([&] { return simulator.get_event_count("repair.corrupt_fragment") > 0; }, 600s));
}

class ReportLimitTest : public RedundancyTest {
 protected:
  ReportLimitTest() : RedundancyTest(make_settings()) {}

  static ClusterSettings make_settings() {
    ClusterSettings settings{.machine_count = 12};
    settings.gateway.chunk_client.max_unreported_chunks = 1;
    return settings;
  }
};

TEST_F(ReportLimitTest, DamageBeyondTheLimitIsRepairedBeforeHealthIsOk) {
  const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
  partition_from_controllers(get_gateway(0));
  partition_from_nodes(get_gateway(0), {0});
  for (size_t index = 0; index < 8; ++index) {
    const Buffer data = make_block('a', kFullChunkBlockCount);
    ASSERT_TRUE(get_gateway(0).run(session->write(index * data.size(), data)));
  }
  simulator.run_for(15s);
  simulator.get_network().heal();
  ASSERT_TRUE(is_success(wait_for_first_ok()));
  EXPECT_TRUE(is_success(verify_chunks(cluster)));
}

class SpareMachineRedundancyTest : public RedundancyTest {
 protected:
  SpareMachineRedundancyTest() : RedundancyTest({.machine_count = 14}) {}
};

TEST_F(SpareMachineRedundancyTest, UndecodableChunkOfAHeldRangeIsReportedUntilItsDisksReturn) {
  StripeCorruptor corruptor(cluster);
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a', kFullChunkBlockCount)));
  simulator.run_for(1s);
  const ChunkId chunk = corruptor.get_chunks().begin()->first;
  // The chunks of a cloned snapshot are never rewritten, which would end the report too.
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0", {{"name", "s"}}));
  ASSERT_TRUE(cluster.call_api("POST", "/v1/snapshots/volume0/s/clones", {{"name", "clone"}}));
  FragmentHolders holders;
  const nlohmann::json disks = cluster.call_api("GET", "/v1/disks").value();
  for (const nlohmann::json& disk : disks) ASSERT_TRUE(cluster.get_admin().run(list_fragments(cluster, disk, holders)));
  ASSERT_TRUE(corruptor.corrupt_chunk(chunk, 0b1110'0000'0000));
  std::vector<ClusterMember*> failed_nodes;
  for (const auto& [index, disk_id] : holders.at(chunk)) {
    if (index >= 2) break;
    const auto disk =
        std::ranges::find(disks, disk_id, [](const auto& entry) { return entry.at("id").template get<uint32_t>(); });
    failed_nodes.push_back(&cluster.find_member(get_process_name(*disk)));
    SimulatedCluster::get_disk(*failed_nodes.back(), 0).set_faults({.is_missing = true});
  }
  ASSERT_TRUE(wait_for_event("repair.commit_held"));
  status_monitor.add_detected_corruption(chunk, 0b1110'0000'0000);
  expect_degraded_for(30s, 4);
  EXPECT_THAT(get_status().at("problems").dump(), HasSubstr("volume0"));

  for (ClusterMember* node : failed_nodes) {
    cluster.crash(*node);
    SimulatedCluster::get_disk(*node, 0).set_faults({});
  }
  cluster.start_all();
  EXPECT_TRUE(is_success(wait_for_first_ok()));
  EXPECT_TRUE(is_success(verify_chunks(cluster)));
}

TEST_F(SpareMachineRedundancyTest, CorruptionThatOnlyRepairHasFoundInAHeldRangeIsRepaired) {
  constexpr FragmentSet kCorruptFragments{0b1110'0000'0000};
  StripeCorruptor corruptor(cluster);
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a', kFullChunkBlockCount)));
  simulator.run_for(1s);
  const ChunkId chunk = corruptor.get_chunks().begin()->first;
  const Range range = fetch_range(chunk);
  // A gateway's audit would report the corruption too.
  crash_gateway(0);
  crash_gateway(1);
  ASSERT_TRUE(corruptor.corrupt_chunk(chunk, kCorruptFragments));
  const std::array failed_nodes{&find_node(range.layout[0]), &find_node(range.layout[1])};
  for (ClusterMember* node : failed_nodes) SimulatedCluster::get_disk(*node, 0).set_faults({.is_missing = true});
  ASSERT_TRUE(wait_for_event("repair.commit_held"));

  for (ClusterMember* node : failed_nodes) {
    cluster.crash(*node);
    SimulatedCluster::get_disk(*node, 0).set_faults({});
    cluster.start(*node);
  }
  simulator.run_for(60s);
  ASSERT_EQ(cluster.call_api("GET", "/v1/repair").value().at("held_ranges"), 0);
  cluster.start_all();
  EXPECT_TRUE(is_success(wait_for_first_ok()));
  EXPECT_TRUE(is_success(verify_chunks(cluster)));
}

TEST_F(SpareMachineRedundancyTest, ChunkThatIsUndecodableAgainWithinAMinuteIsListed) {
  StripeCorruptor corruptor(cluster);
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a', kFullChunkBlockCount)));
  simulator.run_for(1s);
  const ChunkId chunk = corruptor.get_chunks().begin()->first;
  ClusterMember& node = find_node(fetch_range(chunk).layout[0]);
  ASSERT_TRUE(corruptor.corrupt_chunk(chunk, 0b1111'0000'0000));
  SimulatedCluster::get_disk(node, 0).set_faults({.is_missing = true});
  ASSERT_TRUE(wait_for_event("repair.commit_held"));
  cluster.crash(node);
  SimulatedCluster::get_disk(node, 0).set_faults({});
  cluster.start_all();
  ASSERT_TRUE(is_success(wait_for_first_ok()));

  ASSERT_TRUE(corruptor.corrupt_chunk(chunk, 0b11111));
  request_scrub(chunk);
  ASSERT_LT(simulator.get_time(), 50s);
  expect_degraded_for(20s, 4);
  EXPECT_EQ(cluster.call_api("GET", "/v1/losses").value().size(), 1);
}

// Five fragments of a chunk are corrupt, each at another block, so every block is decodable.
class ScatteredCorruptionTest : public SpareMachineRedundancyTest {
 protected:
  void SetUp() override {
    SpareMachineRedundancyTest::SetUp();
    StripeCorruptor corruptor(cluster);
    ASSERT_TRUE(is_success(write_blocks(0, 0, 'a', kFullChunkBlockCount)));
    simulator.run_for(1s);
    chunk = corruptor.get_chunks().begin()->first;
    for (uint64_t index = 0; index <= kParityFragmentCount; ++index) {
      ASSERT_TRUE(corruptor.corrupt_chunk(chunk, FragmentSet().set(index), {index + 1, index + 2}));
    }
  }

  void expect_readable_chunk() {
    const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
    const Result<BufferChain> data = get_gateway(0).run(session->read(0, kFullChunkBlockCount * kBlockBytes));
    ASSERT_TRUE(data) << data.error().message;
    EXPECT_TRUE(std::ranges::equal(flatten(*data), make_block('a', kFullChunkBlockCount)));
  }
  void expect_full_recovery() {
    simulator.run_for(60s);
    EXPECT_EQ(get_status().at("health"), "ok") << get_status();
    EXPECT_TRUE(is_success(verify_chunks(cluster)));
    expect_readable_chunk();
  }

  ChunkId chunk;
};

TEST_F(ScatteredCorruptionTest, LargeReadSucceedsAndTheChunkIsRewritten) {
  expect_readable_chunk();
  expect_full_recovery();
}

TEST_F(ScatteredCorruptionTest, DrainsKeepTheValidBlocksOfTheCorruptFragments) {
  const Range range = fetch_range(chunk);
  crash_gateway(0);
  crash_gateway(1);
  const std::string path = fmt::format("/v1/disks/{}", range.layout[0]);
  ASSERT_TRUE(cluster.call_api("PATCH", path, {{"is_draining", true}}));
  simulator.run_for(60s);
  EXPECT_EQ(count_fragments(chunk), kFragmentCount);
  cluster.start_all();
  expect_full_recovery();
  EXPECT_EQ(cluster.call_api("GET", path).value().at("state"), "drained");
}

TEST_F(SpareMachineRedundancyTest, MachineDrainLeavesHealthOk) {
  for (size_t index = 0; index < 8; ++index)
    ASSERT_TRUE(write_blocks(0, index * kFullChunkBlockCount, 'a', kFullChunkBlockCount));
  simulator.run_for(1s);
  ASSERT_TRUE(cluster.call_api("PATCH", "/v1/machines/node0", {{"is_draining", true}}));
  simulator.run_for(1ms);
  for (bool is_drained = false; !is_drained;) {
    const nlohmann::json status = get_status();
    is_drained = status.at("disk_counts").at("drained") == 1;
    // The scan that follows the command takes a few iterations of the leader's loop.
    if (simulator.get_event_count("repair.move_recorded") > 0)
      ASSERT_EQ(status.at("health"), "ok") << status.at("problems");
    ASSERT_LT(simulator.get_time(), 120s);
  }
}

class SilentLaneTest : public RedundancyTest {
 protected:
  SilentLaneTest() : RedundancyTest({.machine_count = 17}) {}
};

TEST_F(SilentLaneTest, BatchWithFourSilentHoldersIsRewrittenWithinTheGracePeriod) {
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a', 8)));
  simulator.run_for(2s);
  auto& monitor = cluster.get_durability_monitor();
  std::vector<ClusterMember*> holders;
  for (const auto& [disk, lane] : monitor.get_slice_targets(monitor.get_committed_batches().rbegin()->first)) {
    holders.push_back(&find_node(disk));
  }
  ASSERT_EQ(holders.size(), kFragmentCount);
  for (size_t index = 0; index < kParityFragmentCount; ++index) cluster.crash(*holders[index]);
  simulator.run_for(30s);
  EXPECT_THAT(get_status().at("problems").dump(), testing::Not(HasSubstr("still depends on")));
  cluster.crash(*holders.back());
  crash_gateway(0);
  simulator.run_for(10s);
  EXPECT_EQ(read_block(1, 0), 'a');
}

class OrphanFragmentTest : public RedundancyTest {
 protected:
  OrphanFragmentTest() : RedundancyTest(make_settings()) {}

  static ClusterSettings make_settings() {
    ClusterSettings settings{.machine_count = 15};
    settings.gateway.volume.sweep_interval = settings.node.sweep_rotation_interval = 2h;
    return settings;
  }

  void write_orphan_fragment(const Chunk& chunk, const Range& range) {
    const Buffer fragment = Buffer::allocate_zeroed(get_stored_fragment_bytes(chunk));
    write_block_checksums(chunk, 0, 0, fragment.span());
    wire::WriteFragmentRequest request;
    request.set_disk(std::to_underlying(range.layout[0]));
    *request.mutable_chunk() = to_wire(chunk);
    request.set_range_version(range.version);
    ASSERT_TRUE(cluster.get_admin().run(cluster.get_admin_rpc().call(
        kWriteFragment, view.find_disk(range.layout[0])->address(), request, {.payload = {fragment}})));
  }

  void expect_sweep_after_failures(size_t failure_count) {
    StripeCorruptor observer(cluster);
    ASSERT_TRUE(is_success(write_blocks(0, 0, 'a', kFullChunkBlockCount)));
    const Chunk chunk{observer.get_chunks().begin()->first, kFullChunkBlockCount};
    while (count_fragments(chunk.id) != 0) {
      ASSERT_TRUE(is_success(write_blocks(0, 0, 'b', kFullChunkBlockCount)));
      simulator.run_for(1s);
    }
    simulator.run_for(30s);  // The tombstones expire.
    const Range range = fetch_range(chunk.id);
    write_orphan_fragment(chunk, range);

    const auto failed_disks = std::span(range.layout).subspan(1, failure_count);
    for (const DiskId disk : failed_disks)
      SimulatedCluster::get_disk(find_node(disk), 0).set_faults({.is_missing = true});
    ASSERT_TRUE(wait_for_event("repair.commit_held"));
    simulator.run_for(40s);
    EXPECT_EQ(cluster.call_api("GET", "/v1/repair").value().at("held_ranges"), 0);
    for (const DiskId disk : failed_disks) {
      EXPECT_EQ(cluster.call_api("GET", fmt::format("/v1/disks/{}", disk)).value().at("is_needed"), false);
    }
    EXPECT_EQ(get_status().at("health"), "ok");
  }
};

TEST_F(OrphanFragmentTest, GarbageThatHoldsARebuildIsSwept) { expect_sweep_after_failures(1); }

TEST_F(OrphanFragmentTest, GarbageThatHoldsTheRebuildOfThreeDisksIsSwept) { expect_sweep_after_failures(3); }

TEST_F(OrphanFragmentTest, LostChunkBehindAFullListOfGarbageIsReported) {
  StripeCorruptor corruptor(cluster);
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a', kFullChunkBlockCount)));
  simulator.run_for(1s);
  const ChunkId chunk = corruptor.get_chunks().begin()->first;
  const Range range = fetch_range(chunk);
  for (uint32_t sequence = 0; sequence < kMaxListedUnrecoverableChunks; ++sequence) {
    ASSERT_NO_FATAL_FAILURE(write_orphan_fragment({{range.first, VolumeId{999}, 1, sequence}, 1}, range));
  }
  ASSERT_TRUE(corruptor.corrupt_chunk(chunk, 0b11111));
  request_scrub(chunk);
  ASSERT_TRUE(wait_for_event("repair.corrupt_fragment"));
  expect_degraded_for(30s, 2);
  EXPECT_EQ(cluster.call_api("GET", "/v1/losses").value().size(), 1);
}

class RackRedundancyTest : public RedundancyTest {
 protected:
  static constexpr size_t kRackCount = 6;
  static constexpr size_t kMachineCount = 30;

  RackRedundancyTest() : RedundancyTest({.machine_count = kMachineCount, .rack_count = kRackCount}) {}

  std::map<uint32_t, std::string> get_racks() {
    std::map<uint32_t, std::string> racks;
    const nlohmann::json disks = cluster.call_api("GET", "/v1/disks").value();
    for (const nlohmann::json& disk : disks) racks[disk.at("id")] = disk.at("rack");
    return racks;
  }
  void crash_rack(size_t rack_index) {
    for (size_t index = rack_index; index < kMachineCount; index += kRackCount) crash_nodes({index});
  }
  // Returns the arguments of crash_rack, in ascending order of the rack's holders of the control state.
  std::vector<size_t> sort_racks_by_holder_count() {
    std::set<std::string> holder_names;
    const nlohmann::json disks = cluster.call_api("GET", "/v1/disks").value();
    for (const nlohmann::json& disk : disks) {
      if (disk.at("control_log_bytes") != 0) holder_names.insert(get_process_name(disk));
    }
    std::vector<size_t> holder_counts(kRackCount);
    for (size_t index = 0; index < kMachineCount; ++index) {
      holder_counts[index % kRackCount] += holder_names.count(cluster.get_node(index).process.name);
    }
    std::vector<size_t> rack_indexes(kRackCount);
    std::iota(rack_indexes.begin(), rack_indexes.end(), 0);
    std::ranges::stable_sort(rack_indexes, {}, [&](size_t index) { return holder_counts[index]; });
    return rack_indexes;
  }
};

TEST_F(RackRedundancyTest, LanesThatWereDrawnInARackOutageAreReplacedBeforeHealthIsOk) {
  // Only a leader draws lanes, and it needs 8 of the 15 holders.
  const std::vector<size_t> rack_indexes = sort_racks_by_holder_count();
  for (size_t rank = 0; rank < 3; ++rank) crash_rack(rack_indexes[rank]);
  simulator.run_for(15s);
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a')));
  cluster.start_all();
  ASSERT_TRUE(is_success(wait_for_first_ok()));
  const std::map<uint32_t, std::string> racks = get_racks();
  // A request for another revision changes nothing, and returns the record.
  wire::UpdateLanesRequest request;
  request.set_journal(locate_volume(0).journal());
  const wire::JournalRecord record =
      cluster.get_admin().run(cluster.get_admin_controller().call(kUpdateLanes, request)).value();
  ASSERT_GE(record.lanes_size(), 3);
  for (const wire::Lane& lane : record.lanes()) {
    std::map<std::string, size_t> member_counts;
    for (const wire::Lane::Member& member : lane.members()) ++member_counts[racks.at(member.disk())];
    EXPECT_THAT(member_counts, testing::Each(testing::Pair(testing::_, 2)));
  }
  EXPECT_EQ(read_block(0, 0), 'a');
}

TEST_F(RackRedundancyTest, RangesThatWereRebuiltInARackOutageAreMovedBeforeHealthIsOk) {
  // Only the silent machines of its own rack could take the fragments of node0 within the limit.
  crash_rack(0);
  simulator.run_for(5s);
  ASSERT_TRUE(cluster.call_api("PATCH", "/v1/machines/node0", {{"is_failed", true}}));
  simulator.run_for(20s);
  ASSERT_GT(simulator.get_event_count("repair.move_committed"), 0);
  start_nodes({6, 12, 18, 24});
  ASSERT_TRUE(is_success(wait_for_first_ok()));
  ASSERT_TRUE(is_success(cluster.get_admin().run(view.refresh())));
  const std::map<uint32_t, std::string> racks = get_racks();
  for (const Range& range : view.get_map().list_ranges(0, SIZE_MAX)) {
    std::map<std::string, size_t> member_counts;
    for (const DiskId disk : range.layout) ++member_counts[racks.at(std::to_underlying(disk))];
    ASSERT_THAT(member_counts, testing::Each(testing::Pair(testing::_, 2)));
  }
}

}  // namespace
}  // namespace strew
