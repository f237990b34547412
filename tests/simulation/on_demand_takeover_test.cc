// Takeovers whose journals exceed the recoverer's memory, and which have no write quorum. Every lane has all 12 disks.
#include <gmock/gmock.h>

#include "tests/simulation/harness/disk_filler.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

constexpr uint64_t kWriteBlocks = 8;
constexpr uint64_t kWriteCount = 16;
constexpr size_t kDeadGatewayCount = 3;

// No memtable is flushed or carried forward, and only one fits the recoverer's memory.
ClusterSettings make_on_demand_settings(uint64_t disk_bytes) {
  ClusterSettings settings{.machine_count = 12,
                           .disk_bytes = disk_bytes,
                           .gateway_count = kDeadGatewayCount + 2,
                           .volume_count = kDeadGatewayCount};
  settings.gateway.read_timeout = 5s;
  settings.gateway.volume.idle_timeout = 1h;
  settings.gateway.volume.journal.incomplete_batch_timeout = 1h;
  settings.gateway.volume.journal.max_inline_data_bytes = kBlockBytes;
  settings.gateway.volume.journal.max_length_bytes = 8 * kMiB;
  settings.gateway.volume.journal.recovery_cache_bytes = 64 * kKiB;
  settings.gateway.volume.journal.max_adopted_bytes = kWriteCount * kWriteBlocks * kBlockBytes;
  return settings;
}

// Volume v is written through gateway v. The last gateway runs only if a test starts it.
class OnDemandTakeoverTest : public SessionFixture {
 protected:
  static constexpr size_t kRecovererIndex = kDeadGatewayCount;

  explicit OnDemandTakeoverTest(uint64_t disk_bytes = 256 * kMiB)
      : SessionFixture(make_on_demand_settings(disk_bytes)) {}

  void SetUp() override {
    SessionFixture::SetUp();
    crash_gateway(kRecovererIndex + 1);
    ASSERT_TRUE(wait_for_event("gateway.takeover_finished"));
  }

  static char get_value(size_t volume, uint64_t write_index) {
    return static_cast<char>(1 + volume * kWriteCount + write_index);
  }
  void start_gateway(size_t index) { cluster.start(cluster.get_member(ClusterMember::Role::kGateway, index)); }
  void fill_journals() {
    for (size_t volume = 0; volume < kDeadGatewayCount; ++volume) {
      const std::unique_ptr<Session> session = open_session(get_gateway(volume), volume).value();
      for (uint64_t index = 0; index < kWriteCount; ++index) {
        const Buffer data = make_block(get_value(volume, index), kWriteBlocks);
        ASSERT_TRUE(get_gateway(volume).run(session->write(index * data.size(), data)));
      }
    }
    simulator.run_for(1s);
  }
  void crash_owners() {
    for (size_t index = 0; index < kDeadGatewayCount; ++index) crash_gateway(index);
  }
  // Returns how many of the volumes have all their writes readable. No read may return other data.
  size_t count_readable_volumes(size_t gateway_index = kRecovererIndex) {
    size_t volume_count = 0;
    std::string expected;
    for (size_t volume = 0; volume < kDeadGatewayCount; ++volume, expected.clear()) {
      for (uint64_t index = 0; index < kWriteCount; ++index)
        expected.append(kWriteBlocks * kBlockBytes, get_value(volume, index));
      const Result<std::unique_ptr<Session>> session = open_session(get_gateway(gateway_index), volume);
      if (!session) continue;
      const Result<BufferChain> data = get_gateway(gateway_index).run((*session)->read(0, expected.size()));
      if (!data) continue;
      EXPECT_TRUE(to_string_view(flatten(*data).span()) == expected) << "volume " << volume;
      ++volume_count;
    }
    return volume_count;
  }
  void expect_adoption_of_all_volumes() {
    EXPECT_TRUE(simulator.run_until([&] { return count_events("volume.adopted") >= kDeadGatewayCount; }, 60s));
    EXPECT_EQ(count_readable_volumes(), kDeadGatewayCount);
  }
  uint64_t count_events(std::string_view name) const { return simulator.get_event_count(name); }
  nlohmann::json list_losses() { return cluster.call_api("GET", "/v1/losses").value(); }
};

TEST_F(OnDemandTakeoverTest, EightMachinesServeJournalsThatExceedTheMemory) {
  fill_journals();
  crash_owners();
  crash_nodes({0, 3, 6, 9});
  simulator.run_for(10s);
  const uint64_t fetch_count = count_events("recovery.batch_fetched");
  EXPECT_EQ(count_readable_volumes(), kDeadGatewayCount);
  EXPECT_GT(count_events("recovery.batch_fetched"), fetch_count);
  EXPECT_EQ(count_events("volume.adopted"), 0);
  start_nodes({0, 3});
  expect_adoption_of_all_volumes();
}

TEST_F(OnDemandTakeoverTest, BlocksAreReadFromMembersThatWereDownAtTheTakeover) {
  fill_journals();
  crash_owners();
  crash_nodes({0, 1, 2});
  simulator.run_for(10s);
  crash_nodes({3});
  start_nodes({0});
  simulator.run_for(3s);
  crash_nodes({4});
  start_nodes({1});
  simulator.run_for(3s);
  EXPECT_EQ(count_readable_volumes(), kDeadGatewayCount);
  EXPECT_EQ(count_events("volume.adopted"), 0);
}

TEST_F(OnDemandTakeoverTest, UndecodableBatchesAreReleasedAndReadAgain) {
  crash_nodes({0, 1});
  fill_journals();
  crash_owners();
  crash_nodes({2, 3, 4});
  start_nodes({0, 1});
  simulator.run_for(10s);
  EXPECT_EQ(count_events("recovery.incomplete_batches_released"), kDeadGatewayCount);
  EXPECT_EQ(count_readable_volumes(), 0);
  start_nodes({2});
  expect_adoption_of_all_volumes();
  EXPECT_GE(count_events("recovery.scan_repeated"), kDeadGatewayCount);
  EXPECT_TRUE(list_losses().empty());
}

// The batches have 10 slices, of which the takeover sees 8. One of those then goes down, and a write quorum returns.
TEST_F(OnDemandTakeoverTest, BatchesThatBecomeUndecodableBeforeTheirAdoptionAreUndecided) {
  crash_nodes({0, 1});
  fill_journals();
  crash_owners();
  crash_nodes({2, 3});
  simulator.run_for(10s);
  ASSERT_EQ(count_readable_volumes(), kDeadGatewayCount);
  crash_nodes({4});
  start_nodes({0, 1});
  simulator.run_for(3s);
  EXPECT_EQ(count_readable_volumes(), 1);  // Its memtable is in memory.
  EXPECT_EQ(list_losses().size(), kDeadGatewayCount - 1);
  start_nodes({2});
  expect_adoption_of_all_volumes();
  EXPECT_EQ(count_events("recovery.batch_lost"), 0);
}

TEST_F(OnDemandTakeoverTest, BatchesThatAreDestroyedBeforeTheirAdoptionAreReportedAsLost) {
  fill_journals();
  crash_owners();
  crash_nodes({0, 1, 2});
  simulator.run_for(10s);
  erase_nodes({0, 1, 2, 3, 4});
  start_nodes({0, 1, 2, 3, 4});
  remove_failed_disks();
  ASSERT_TRUE(simulator.run_until([&] { return count_events("volume.adopted") == kDeadGatewayCount; }, 120s));
  EXPECT_EQ(count_readable_volumes(), 1);
  EXPECT_EQ(list_losses().size(), kDeadGatewayCount - 1);
}

enum class LaterWrite : uint8_t { kInline, kChunk, kTrim };

class WriteAfterUndecidedBatchTest : public OnDemandTakeoverTest, public testing::WithParamInterface<LaterWrite> {
 protected:
  static constexpr uint64_t kLaterBlock = 64;

  WriteAfterUndecidedBatchTest() : OnDemandTakeoverTest(32 * kMiB) {}

  // Blocks 0 to 3 get a batch that lacks the slices of nodes 0 and 1.
  void SetUp() override {
    OnDemandTakeoverTest::SetUp();
    crash_gateway(1);
    crash_gateway(2);
    ASSERT_TRUE(write_blocks(0, kLaterBlock, 'a'));
    simulator.run_for(10s);
    crash_nodes({0, 1});
    ASSERT_TRUE(write_blocks(0, 0, 'b', 4));
    simulator.run_for(1s);
  }

  std::vector<uint64_t> list_undecided_blocks() {
    std::vector<uint64_t> first_blocks;
    for (const nlohmann::json& loss : list_losses()) {
      for (const nlohmann::json& range : loss.at("undecided_ranges"))
        first_blocks.push_back(range.at("offset").get<uint64_t>() / kBlockBytes);
    }
    return first_blocks;
  }
};

INSTANTIATE_TEST_SUITE_P(Kinds, WriteAfterUndecidedBatchTest,
                         testing::Values(LaterWrite::kInline, LaterWrite::kChunk, LaterWrite::kTrim));

TEST_P(WriteAfterUndecidedBatchTest, IsReadableAtEachRecovererWithoutAWriteQuorum) {
  const char expected = GetParam() == LaterWrite::kTrim ? '\0' : 'c';
  if (GetParam() == LaterWrite::kTrim) {
    ASSERT_TRUE(get_gateway(0).run(
        open_session(get_gateway(0), 0).value()->write_zeros(kLaterBlock * kBlockBytes, kBlockBytes)));
  } else {
    // A chunk needs 8 of its fragments.
    if (GetParam() == LaterWrite::kChunk) start_nodes({0});
    simulator.run_for(2s);
    ASSERT_TRUE(write_blocks(0, kLaterBlock, 'c', GetParam() == LaterWrite::kChunk ? 64 : 1));
  }
  crash_gateway(0);
  crash_nodes({2, 3, 4});
  start_nodes({0, 1});
  ASSERT_TRUE(wait_for_event("recovery.undecided"));
  simulator.run_for(2s);
  EXPECT_EQ(count_events("recovery.min_end_raised"), 1);
  EXPECT_THAT(list_undecided_blocks(), testing::ElementsAre(0));
  EXPECT_EQ(read_block(kRecovererIndex, kLaterBlock), expected);
  start_gateway(kRecovererIndex + 1);
  crash_gateway(kRecovererIndex);
  simulator.run_for(15s);
  EXPECT_THAT(list_undecided_blocks(), testing::ElementsAre(0));
  EXPECT_EQ(read_block(kRecovererIndex + 1, kLaterBlock), expected);
  EXPECT_EQ(count_events("volume.adopted"), 0);
  start_nodes({2, 3, 4});
  EXPECT_EQ(read_block(kRecovererIndex + 1, 0), 'b');
  EXPECT_EQ(read_block(kRecovererIndex + 1, kLaterBlock), expected);
}

// The write reaches only 2 nodes, and no disk has space for a spare slice, so the next recoverer might discard it.
TEST_F(WriteAfterUndecidedBatchTest, IsListedWhileItIsTentative) {
  crash_gateway(kRecovererIndex);
  {
    const std::unique_ptr<Session> session = open_session(get_gateway(0), 0).value();
    for (size_t index = 0; index < 10; ++index)
      simulator.get_network().partition(get_gateway(0), cluster.get_node(index).process);
    TaskScope write(get_gateway(0));
    write.spawn(session->write(kLaterBlock * kBlockBytes, make_block('c')));
    simulator.run_for(10ms);
  }
  crash_gateway(0);
  start_nodes({0, 1});
  simulator.run_for(5s);
  DiskFiller filler(cluster);
  for (const ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
    ASSERT_TRUE(
        is_success(filler.start_filling(node, 1h, ChunkId{.volume = cluster.get_volumes()[0].id, .epoch = 1000})));
  }
  simulator.run_for(10s);
  crash_nodes({2, 3, 4});
  start_gateway(kRecovererIndex);
  ASSERT_TRUE(wait_for_event("recovery.undecided"));
  simulator.run_for(2s);
  EXPECT_THAT(list_undecided_blocks(), testing::ElementsAre(0, kLaterBlock));
  EXPECT_FALSE(read_block(kRecovererIndex, kLaterBlock));
}

// The memtables together are several times the journal's limit, and only two fit the recoverer's memory.
TEST(ManyTakeoversTest, MemtablesThatWaitForMemoryDoNotDelayTheFlushOfAdoptedOnes) {
  constexpr size_t kOwnerCount = 16;
  ClusterSettings settings = make_on_demand_settings(256 * kMiB);
  settings.gateway_count = kOwnerCount + 1;
  settings.volume_count = kOwnerCount;
  settings.gateway.volume.journal.max_length_bytes = 4 * kWriteCount * kWriteBlocks * kBlockBytes;
  settings.gateway.volume.journal.max_low_rate_data_bytes = 0;
  settings.gateway.volume.journal.max_adopted_bytes *= 2;
  SessionCluster sessions(get_test_seed(), settings);
  ASSERT_TRUE(is_success(sessions.bring_up()));
  for (size_t volume = 0; volume < kOwnerCount; ++volume) {
    SimulatedProcess& owner = sessions.get_gateway(volume);
    const std::unique_ptr<Session> session = sessions.open_session(owner, volume).value();
    const Buffer data = SessionCluster::make_block('a', kWriteBlocks);
    for (uint64_t index = 0; index < kWriteCount; ++index)
      ASSERT_TRUE(owner.run(session->write(index * data.size(), data)));
  }
  ASSERT_EQ(sessions.simulator.get_event_count("flush.blocks_written"), 0);
  for (size_t index = 0; index < kOwnerCount; ++index) sessions.crash_gateway(index);
  EXPECT_TRUE(sessions.simulator.run_until(
      [&] { return sessions.simulator.get_event_count("volume.adopted") == kOwnerCount; }, 120s));
  EXPECT_TRUE(is_success(sessions.cluster.check_no_violation()));
}

}  // namespace
}  // namespace strew
