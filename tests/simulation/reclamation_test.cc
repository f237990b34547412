// Many gateways overload slow disks. Reclaiming space must keep the space that it needs.
#include <gtest/gtest.h>

#include "tests/simulation/harness/disk_filler.h"
#include "tests/simulation/session_fixture.h"
#include "tests/simulation/test_seeds.h"

namespace strew {
namespace {

constexpr size_t kReclamationMachineCount = 13;
constexpr uint64_t kDiskBytes = 32 * kMiB;
constexpr uint64_t kLargeWriteBytes = 256 * kKiB;  // It goes straight into a chunk.
constexpr size_t kReclamationQueueDepth = 48;

struct Scenario {
  std::string name;
  size_t gateway_count = 16;
  uint64_t live_percent = 35;  // Of the capacity. The reserves and the metadata of these small disks take 22%.
  std::vector<uint64_t> write_sizes = {4 * kKiB, 32 * kKiB, 96 * kKiB, kLargeWriteBytes};
  uint32_t chunk_blocks = 128;
  bool has_power_loss = false;
};

void PrintTo(const Scenario& scenario, std::ostream* stream) { *stream << scenario.name; }  // NOLINT: for GoogleTest.

ClusterSettings make_cluster_settings(const Scenario& scenario) {
  const uint64_t live_bytes =
      kReclamationMachineCount * kDiskBytes * kDataFragmentCount / kFragmentCount * scenario.live_percent / 100;
  ClusterSettings settings{.machine_count = kReclamationMachineCount,
                           .disk_bytes = kDiskBytes,
                           .gateway_count = scenario.gateway_count,
                           .volume_count = scenario.gateway_count,
                           .volume_bytes = round_up(live_bytes / scenario.gateway_count, kLargeWriteBytes)};
  settings.gateway.volume.journal.max_length_bytes = JournalSettings().max_length_bytes;
  settings.gateway.volume.idle_timeout = VolumeSettings().idle_timeout;
  settings.gateway.volume.merge_age = VolumeSettings().merge_age;
  settings.gateway.volume.chunk_blocks = scenario.chunk_blocks;
  return settings;
}

// Each gateway has the volume of its index.
class ReclamationTest : public testing::TestWithParam<Scenario> {
 protected:
  using Client = Task<> (ReclamationTest::*)(Runtime& runtime, Session& session);

  void SetUp() override {
    for (size_t index = 0; index < content.size(); ++index) content.data()[index] = index / kBlockBytes % 251 + 1;
    ASSERT_TRUE(cluster.bring_up([this](SimulatedProcess& process, SessionProvider& sessions) -> Task<> {
      providers[process.name] = &sessions;
      co_return;
    }));
  }

  Task<> run_client(SimulatedProcess& gateway, size_t index, Client client) {
    while (!providers.contains(gateway.name)) co_await sleep_for(100ms);
    const auto session = co_await providers.at(gateway.name)->open_session(cluster.get_volumes()[index].name);
    EXPECT_TRUE(session) << session.error().message;
    if (session) co_await (this->*client)(gateway, **session);
    ++finished_count;
  }

  [[nodiscard]] bool run_clients(Client client) {
    finished_count = 0;
    for (size_t index = 0; index < GetParam().gateway_count; ++index) {
      SimulatedProcess& gateway = cluster.get_member(ClusterMember::Role::kGateway, index).process;
      gateway.spawn(run_client(gateway, index, client));
    }
    return simulator.run_until([&] { return finished_count == GetParam().gateway_count; }, 300s);
  }

  void set_disk_bandwidth(uint64_t bytes_per_second) {
    for (const ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
      SimulatedCluster::get_disk(node, 0).set_faults({.bytes_per_second = bytes_per_second});
    }
  }

 public:
  Task<> write_volume(Runtime& /*runtime*/, Session& session) {
    const uint64_t chunk_bytes = GetParam().chunk_blocks * kBlockBytes;
    for (uint64_t offset = 0; offset < content.size() && !HasFailure(); offset += chunk_bytes) {
      const Buffer data = content.slice(offset, std::min(chunk_bytes, content.size() - offset));
      EXPECT_TRUE(is_success(co_await session.write(offset, data)));
    }
  }

  Task<> verify_volume(Runtime& /*runtime*/, Session& session) {
    const Result<BufferChain> data = co_await session.read(0, content.size());
    EXPECT_TRUE(data && std::ranges::equal(flatten(*data).span(), content.span()));
  }

  // The disks are overloaded, so writes may time out. A block's content is the same either way.
  Task<> overwrite_volume(Runtime& runtime, Session& session) {
    const TimePoint end_time = runtime.now() + 20s;
    const std::vector<uint64_t>& sizes = GetParam().write_sizes;
    TaskScope writers(runtime);
    for (size_t count = 0; count < kReclamationQueueDepth; ++count) {
      writers.spawn([&]() -> Task<> {
        while (runtime.now() < end_time) {
          const uint64_t size_bytes = sizes[runtime.generate_random() % sizes.size()];
          const uint64_t offset = runtime.generate_random() % (content.size() - size_bytes) / kBlockBytes * kBlockBytes;
          if (!co_await session.write(offset, content.slice(offset, size_bytes))) co_await sleep_for(100ms);
        }
      });
    }
    co_await writers.join();
  }

 protected:
  std::map<std::string, SessionProvider*> providers;
  size_t finished_count = 0;
  SimulatedCluster cluster{get_test_seed(), make_cluster_settings(GetParam())};
  Simulator& simulator = cluster.get_simulator();
  const Buffer content = Buffer::allocate(cluster.get_settings().volume_bytes);
};

TEST_P(ReclamationTest, ClusterIsWritableAfterAnOverload) {
  ASSERT_TRUE(run_clients(&ReclamationTest::write_volume));
  set_disk_bandwidth(2 * kMiB);
  ASSERT_TRUE(run_clients(&ReclamationTest::overwrite_volume));
  if (GetParam().has_power_loss) {
    for (ClusterMember& member : cluster.get_members()) cluster.crash(member, true);
    providers.clear();
    cluster.start_all();
  }
  set_disk_bandwidth(0);
  simulator.run_for(15s);
  ASSERT_TRUE(run_clients(&ReclamationTest::verify_volume));
  ASSERT_TRUE(run_clients(&ReclamationTest::write_volume));
  EXPECT_EQ(simulator.get_event_count("lanes.no_space"), 0);
  ASSERT_FALSE(HasFailure());
  EXPECT_TRUE(is_success(wait_for_health(cluster, "ok")));
}

INSTANTIATE_TEST_SUITE_P(
    Scenarios, ReclamationTest,
    testing::Values(
        Scenario{.name = "MixedWrites"},
        Scenario{.name = "JournalWritesOf64Gateways", .gateway_count = 64, .write_sizes = {4 * kKiB, 96 * kKiB}},
        Scenario{.name = "ReserveOfFewFragments", .live_percent = 55, .chunk_blocks = kMaxChunkBlocks},
        Scenario{
            .name = "LittleFreeSpaceAndPowerLoss", .gateway_count = 32, .live_percent = 62, .has_power_loss = true}),
    testing::PrintToStringParamName());

class ExhaustedDisksTest : public SessionFixture {
 protected:
  ExhaustedDisksTest() : SessionFixture({.machine_count = 12, .disk_bytes = 12 * kMiB, .gateway_count = 1}) {}
};

// An overload left version 0.1.0 in this state.
TEST_F(ExhaustedDisksTest, TakeoverGetsItsSpaceFromUncommittedChunks) {
  constexpr size_t kJournalWriteBlocks = 31;
  for (size_t index = 0; index < 7; ++index) {
    ASSERT_TRUE(is_success(write_blocks(0, index * kJournalWriteBlocks, 'a', kJournalWriteBlocks)));
  }
  const ChunkId first_id{.volume = cluster.get_volumes()[0].id, .epoch = locate_volume(0).epoch(), .sequence = 1000};
  crash_gateway(0);
  DiskFiller filler(cluster);
  for (const ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
    ASSERT_TRUE(is_success(filler.start_filling(node, 1h, first_id)));
  }
  simulator.run_for(10s);
  ASSERT_GT(simulator.get_event_count("lanes.no_space"), 0);
  cluster.start_all();
  simulator.run_for(15s);
  EXPECT_TRUE(is_success(write_blocks(0, 1, 'b')));
  EXPECT_EQ(read_block(0, 0), 'a');
}

class SimultaneousTakeoverTest : public SessionFixture {
 protected:
  static constexpr size_t kGatewayCount = 16;

  static ClusterSettings make_settings() {
    ClusterSettings settings{.machine_count = 12, .gateway_count = kGatewayCount, .volume_count = kGatewayCount};
    settings.gateway.volume = {};
    return settings;
  }
  SimultaneousTakeoverTest() : SessionFixture(make_settings()) {}
};

// The memtables need 2.6 MiB of each disk, and 1 MiB is free.
TEST_F(SimultaneousTakeoverTest, AllFinishInSpaceThatFitsOnlyAFew) {
  const Buffer data = make_block('a', 112);
  const auto write_volumes = [&]() -> Result<> {
    for (size_t index = 0; index < kGatewayCount; ++index) {
      ASSIGN_OR_RETURN(const auto session, open_session(get_gateway(index), index));
      for (size_t count = 0; count < 3; ++count) {
        RETURN_IF_ERROR(get_gateway(index).run(session->write(count * data.size(), data)));
      }
    }
    return {};
  };
  ASSERT_TRUE(simulator.run_until([&] { return providers.size() == kGatewayCount; }, 10s));
  ASSERT_TRUE(is_success(write_volumes()));
  for (size_t index = 0; index < kGatewayCount; ++index) crash_gateway(index);
  DiskFiller filler(cluster);
  for (const ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
    // Sweep keeps the chunks of a volume that does not exist yet.
    ASSERT_TRUE(is_success(filler.fill_to_reserve(node, {.volume = VolumeId{1000}, .epoch = 1})));
  }
  simulator.run_for(2s);
  cluster.start_all();
  EXPECT_TRUE(simulator.run_until([&] { return simulator.get_event_count("volume.adopted") == kGatewayCount; }, 120s));
  EXPECT_GT(simulator.get_event_count("volume.adoption_delayed"), 0);
}

}  // namespace
}  // namespace strew
