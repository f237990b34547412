// GC, repair and clients compete for the free space of a small cluster. Time is simulated, so the bounds are exact.
#include <gtest/gtest.h>

#include "tests/simulation/harness/recovery_checks.h"
#include "tests/simulation/test_seeds.h"

namespace strew {
namespace {

constexpr size_t kSpaceMachineCount = 16;
constexpr uint64_t kSpaceDiskBytes = 128 * kMiB;
constexpr uint64_t kSpaceVolumeBytes = 908 * kMiB;  // 70% of the usable capacity.
constexpr uint64_t kOverwriteBytes = 128 * kKiB;
constexpr size_t kClientCount = 8;

ClusterSettings make_space_cluster_settings() {
  ClusterSettings settings{.machine_count = kSpaceMachineCount,
                           .disk_bytes = kSpaceDiskBytes,
                           .gateway_count = 1,
                           .volume_count = 1,
                           .volume_bytes = kSpaceVolumeBytes};
  settings.gateway = {};
  return settings;
}

class SpaceTest : public testing::Test {
 protected:
  // Fills the volume, and overwrites it until garbage has taken the space that GC does not keep free.
  void SetUp() override {
    ASSERT_TRUE(cluster.bring_up([this](SimulatedProcess& process, SessionProvider& sessions) -> Task<> {
      co_await is_started.wait();
      const std::unique_ptr<Session> session = (co_await sessions.open_session(cluster.get_volumes()[0].name)).value();
      for (uint64_t offset = 0; offset < kSpaceVolumeBytes; offset += data.size()) {
        EXPECT_TRUE(co_await session->write(offset, data));
      }
      TaskScope clients(process);
      for (size_t index = 0; index < kClientCount; ++index) clients.spawn(overwrite_blocks(process, *session));
      co_await clients.join();
    }));
    is_started.set();
    ASSERT_TRUE(simulator.run_until([&] { return overwritten_bytes >= kSpaceVolumeBytes / 2; }));
    ASSERT_GT(simulator.get_event_count("gc.blocks_written"), 0);
  }

  Task<> overwrite_blocks(Runtime& runtime, Session& session) {
    while (true) {
      const uint64_t offset = runtime.generate_random() % (kSpaceVolumeBytes / kOverwriteBytes) * kOverwriteBytes;
      const TimePoint start_time = runtime.now();
      EXPECT_TRUE(co_await session.write(offset, data.slice(0, kOverwriteBytes)));
      max_latency = std::max(max_latency, runtime.now() - start_time);
      overwritten_bytes += kOverwriteBytes;
      co_await sleep_for(write_interval);
    }
  }

  const Buffer data = Buffer::copy_from(std::vector<uint8_t>(4 * kMiB, 1));
  Event is_started;
  Duration write_interval = 10ms;
  Duration max_latency{};
  uint64_t overwritten_bytes = 0;
  SimulatedCluster cluster{get_test_seed(), make_space_cluster_settings()};
  Simulator& simulator = cluster.get_simulator();
};

TEST_F(SpaceTest, NeitherOverwritesNorARebuildThatNeedsGcBlockAWrite) {
  write_interval = 50ms;
  SimulatedCluster::get_disk(cluster.get_node(0), 0).set_faults({.is_missing = true});
  ASSERT_TRUE(simulator.run_until([&] { return simulator.get_event_count("repair.written_bytes") > 0; }, 10s));
  ASSERT_TRUE(wait_for_health(cluster, "ok"));
  EXPECT_LT(to_seconds(max_latency), 0.1);
  EXPECT_EQ(simulator.get_event_count("volume.write_delayed"), 0);
  EXPECT_GT(simulator.get_event_count("fragments.repair_waited_for_gc"), 0);
}

}  // namespace
}  // namespace strew
