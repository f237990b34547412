// The commit interval saves batches for independent writes, and does not slow a client that waits for its writes.
#include <random>

#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

ClusterSettings make_group_commit_settings() {
  ClusterSettings settings{.disk_bytes = 256 * kMiB, .gateway_count = 1, .controller_count = 1};
  settings.simulator.disk_latency = {20us, 50us};
  settings.gateway.volume.journal = {};
  return settings;
}

class GroupCommitTest : public SessionFixture {
 protected:
  static constexpr Duration kMaxRoundTrip = 500us;

  struct Writer {
    Duration get_mean_latency() const { return total_latency / write_count; }

    std::unique_ptr<Session> session;
    int64_t write_count = 0;
    Duration total_latency{};
    Duration max_latency{};
  };

  GroupCommitTest() : SessionFixture(make_group_commit_settings()) {}

  Task<> write_block(Writer& writer) {
    const TimePoint start_time = gateway.now();
    EXPECT_TRUE(co_await writer.session->write(0, make_block('a')));
    ++writer.write_count;
    writer.total_latency += gateway.now() - start_time;
    writer.max_latency = std::max(writer.max_latency, gateway.now() - start_time);
  }

  Writer& start_open_loop(size_t volume_index, Duration mean_gap) {
    Writer& writer = writers.emplace_back(open_session(gateway, volume_index).value());
    tasks.spawn([=, this, &writer]() -> Task<> {
      std::mt19937 generator(volume_index);
      while (true) {
        co_await sleep_for(std::chrono::ceil<Duration>(mean_gap * std::exponential_distribution()(generator)));
        tasks.spawn(write_block(writer));
      }
    });
    return writer;
  }

  Writer& start_closed_loop(size_t volume_index, size_t depth, Duration think_time) {
    Writer& writer = writers.emplace_back(open_session(gateway, volume_index).value());
    for (size_t index = 0; index < depth; ++index) {
      tasks.spawn([=, this, &writer]() -> Task<> {
        while (true) {
          co_await write_block(writer);
          co_await sleep_for(think_time);
        }
      });
    }
    return writer;
  }

  void delay_appends(Duration delay) {
    for (const ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
      simulator.get_network().set_link_delay(gateway, node.process, delay);
    }
  }

  const Duration interval = JournalSettings().get_commit_interval();
  SimulatedProcess& gateway = get_gateway(0);
  std::deque<Writer> writers;
  TaskScope tasks{gateway};
};

TEST_F(GroupCommitTest, IndependentWritesShareOneBatchPerInterval) {
  const Writer& writer = start_open_loop(0, interval / 8);
  start_open_loop(1, interval);
  const uint64_t initial_count = simulator.get_event_count("journal.batch_sealed");
  simulator.run_for(300 * interval);
  EXPECT_NEAR(simulator.get_event_count("journal.batch_sealed") - initial_count, 300, 10);
  EXPECT_GT(writer.write_count, 2000);
  // The next batch is the marker.
  EXPECT_LT(writer.max_latency, 2 * interval + 2 * kMaxRoundTrip);
}

TEST_F(GroupCommitTest, LightLoadIsNotDeferred) {
  const Writer& writer = start_open_loop(0, 5 * interval);
  simulator.run_for(1000 * interval);
  EXPECT_GT(writer.write_count, 150);
  EXPECT_LT(writer.max_latency, 2 * kMaxRoundTrip);
}

TEST_F(GroupCommitTest, WriteDoesNotWaitForASlowBatchInFlight) {
  constexpr Duration kDelay = 5ms;
  Writer writer{open_session(gateway, 0).value()};
  simulator.run_for(1s);
  delay_appends(kDelay);
  for (int count = 0; count < 2; ++count) {
    tasks.spawn(write_block(writer));
    simulator.run_for(interval / 2);
  }
  gateway.run(tasks.join());
  EXPECT_EQ(writer.write_count, 2);
  EXPECT_LT(writer.max_latency, kDelay + kMaxRoundTrip);
}

TEST_F(GroupCommitTest, SlowQuorumsAtMostDoubleTheBatchesAndDelayNoMarker) {
  constexpr Duration kDelay = 3ms;
  delay_appends(kDelay);
  const Writer& writer = start_open_loop(0, interval / 8);
  const uint64_t initial_count = simulator.get_event_count("journal.batch_sealed");
  simulator.run_for(300 * interval);
  ASSERT_GT(writer.write_count, 2000);
  EXPECT_LT(writer.get_mean_latency(), interval / 2 + 2 * (kDelay + kMaxRoundTrip));
  EXPECT_LT(simulator.get_event_count("journal.batch_sealed") - initial_count, 2 * 300);
}

TEST_F(GroupCommitTest, OverloadedNodesGetOneSmallBatchPerRoundTrip) {
  constexpr Duration kDelay = 15ms;
  delay_appends(kDelay);
  start_open_loop(0, interval);
  simulator.run_for(20 * kDelay);
  const uint64_t initial_count = simulator.get_event_count("journal.batch_sealed");
  simulator.run_for(100 * kDelay);
  EXPECT_NEAR(simulator.get_event_count("journal.batch_sealed") - initial_count, 100, 5);
}

class ClosedLoopTest : public GroupCommitTest, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(ClosedLoopTest, IsNotDeferredBesideIndependentWrites) {
  const auto [depth, think_time_us] = GetParam();
  start_open_loop(1, 5 * interval);
  const Writer& writer = start_closed_loop(0, depth, std::chrono::microseconds(think_time_us));
  simulator.run_for(1500ms);
  ASSERT_GT(writer.write_count, 1000);
  // A batch of several blocks waits for its marker.
  EXPECT_LT(writer.get_mean_latency(), (depth == 1 ? 1 : 2) * kMaxRoundTrip);
}

INSTANTIATE_TEST_SUITE_P(DepthAndThinkTime, ClosedLoopTest,
                         testing::Values(std::tuple(1, 20), std::tuple(1, 600), std::tuple(4, 200)));

}  // namespace
}  // namespace strew
