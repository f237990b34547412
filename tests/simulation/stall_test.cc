// The longest client request while one process or disk is at fault. Time is simulated, so the bound is exact.
#include <gtest/gtest.h>

#include "tests/simulation/harness/cluster.h"
#include "tests/simulation/test_seeds.h"

namespace strew {
namespace {

constexpr Duration kMaxStall = 100ms;
constexpr Duration kFaultDuration = 20s;
constexpr size_t kStallClientCount = 4;

// With 12 machines of one disk each, every node and disk is in every lane and every chunk.
ClusterSettings make_cluster_settings() {
  ClusterSettings settings{
      .machine_count = 12, .disk_bytes = 256 * kMiB, .gateway_count = 1, .volume_count = 1, .volume_bytes = 32 * kMiB};
  settings.gateway = {};
  return settings;
}

class StallTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.bring_up([this](SimulatedProcess& process, SessionProvider& sessions) -> Task<> {
      co_await is_started.wait();
      TaskScope clients(process);
      for (size_t index = 0; index < kStallClientCount; ++index) clients.spawn(send_requests(process, sessions));
      co_await clients.join();
    }));
    is_started.set();
    cluster.get_simulator().run_for(10s);
    max_latency = {};
    request_count = 0;
  }

  Task<> send_requests(Runtime& runtime, SessionProvider& sessions) {
    const std::unique_ptr<Session> session = (co_await sessions.open_session(cluster.get_volumes()[0].name)).value();
    while (true) {
      const uint64_t size_bytes = runtime.generate_random() % 16 == 0 ? kMiB : kBlockBytes;
      const uint64_t offset =
          runtime.generate_random() % (cluster.get_settings().volume_bytes / size_bytes) * size_bytes;
      const TimePoint start_time = runtime.now();
      if (runtime.generate_random() % 2 == 0) {
        EXPECT_TRUE(co_await session->read(offset, size_bytes));
      } else {
        EXPECT_TRUE(co_await session->write(offset, Buffer::copy_from(std::vector<uint8_t>(size_bytes, 1))));
      }
      max_latency = std::max(max_latency, runtime.now() - start_time);
      ++request_count;
      co_await sleep_for(30ms);
    }
  }

  void expect_no_stall(const std::function<void()>& end_fault) {
    cluster.get_simulator().run_for(kFaultDuration);
    end_fault();
    cluster.get_simulator().run_for(10s);
    EXPECT_LT(to_seconds(max_latency), to_seconds(kMaxStall));
    EXPECT_GT(request_count, 3000);
    EXPECT_TRUE(cluster.check_no_violation());
    RecordProperty("max_latency_us", static_cast<int>(max_latency / 1us));
  }

  void expect_no_stall_from_pause(ClusterMember& member) {
    member.process.pause();
    expect_no_stall([&] { member.process.resume(); });
  }

  void expect_no_stall_from_crash(ClusterMember& member, bool is_power_loss) {
    cluster.crash(member, is_power_loss);
    expect_no_stall([&] { cluster.start(member); });
  }

  Event is_started;
  Duration max_latency{};
  size_t request_count = 0;
  SimulatedCluster cluster{get_test_seed(), make_cluster_settings()};
};

TEST_F(StallTest, KilledNodeDelaysNoRequest) { expect_no_stall_from_crash(cluster.get_node(0), false); }

TEST_F(StallTest, NodeWithoutPowerDelaysNoRequest) { expect_no_stall_from_crash(cluster.get_node(0), true); }

TEST_F(StallTest, PausedNodeDelaysNoRequest) { expect_no_stall_from_pause(cluster.get_node(0)); }

TEST_F(StallTest, KilledLeaderDelaysNoRequest) { expect_no_stall_from_crash(cluster.find_leader(), false); }

TEST_F(StallTest, PausedLeaderDelaysNoRequest) { expect_no_stall_from_pause(cluster.find_leader()); }

TEST_F(StallTest, HungDiskDelaysNoRequest) {
  SimulatedDisk& disk = SimulatedCluster::get_disk(cluster.get_node(0), 0);
  disk.set_faults({.is_hung = true});
  expect_no_stall([&] { disk.set_faults({}); });
}

}  // namespace
}  // namespace strew
