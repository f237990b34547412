// Overlapping writes of several sessions, with slow links, slow disks, slow clients and a full cluster.
#include "tests/simulation/client_fixture.h"

namespace strew {
namespace {

using testing::Bool;

// The client of a deferred write, which sends the content after a delay.
class DelayedSource final : public WriteSource {
 public:
  DelayedSource(WriteContent content, Duration delay, bool is_advancing = false)
      : content_(std::move(content)), delay_(delay), is_advancing_(is_advancing) {}

  Task<Result<WriteContent>> receive_write() override {
    Executor& executor = co_await get_executor();
    for (const TimePoint end_time = executor.now() + delay_; executor.now() < end_time;) {
      co_await sleep_for(100ms);
      if (is_advancing_) progress_time_ = executor.now();
    }
    co_return content_;
  }
  TimePoint get_progress_time() const override { return progress_time_; }

 private:
  WriteContent content_;
  Duration delay_;
  bool is_advancing_;
  TimePoint progress_time_ = TimePoint::min();
};

// gateway0 owns the volume, and keeps it because its session reads regularly.
class WriteOrderTest : public SessionFixture {
 protected:
  using Outcome = std::shared_ptr<std::optional<Result<>>>;

  explicit WriteOrderTest(uint64_t disk_bytes = 256 * kMiB)
      : SessionFixture({.machine_count = 12,
                        .disk_bytes = disk_bytes,
                        .gateway_count = 3,
                        .controller_count = 1,
                        .volume_count = 1,
                        .volume_bytes = kGiB,
                        .node = {},
                        .gateway = {}}) {}

  void SetUp() override {
    SessionFixture::SetUp();
    Session& reader = add_session(0);
    spawn_task(0, [&reader]() -> Task<> {
      while (true) {
        (void)co_await reader.read(kGiB - kBlockBytes, kBlockBytes);
        co_await sleep_for(200ms);
      }
    });
  }

  Session& add_session(size_t gateway_index) {
    return *sessions.emplace_back(open_session(get_gateway(gateway_index), 0).value());
  }
  void spawn_task(size_t gateway_index, auto task) {
    scopes.emplace_back(get_gateway(gateway_index)).spawn(std::move(task));
  }
  Outcome start_write(size_t gateway_index, Task<Result<>> write) {
    const Outcome outcome = std::make_shared<Outcome::element_type>();
    spawn_task(gateway_index, [outcome, owned = std::move(write)]() mutable -> Task<> { *outcome = co_await owned; });
    return outcome;
  }
  Result<> wait_for_result(const Outcome& outcome, Duration timeout) {
    (void)simulator.run_until([&] { return outcome->has_value(); }, timeout);
    return outcome->value_or(make_error(ErrorCode::kTimeout, "the write has no reply"));
  }
  void set_disk_bandwidth(uint64_t bytes_per_second) {
    for (ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
      SimulatedCluster::get_disk(node, 0).set_faults({.bytes_per_second = bytes_per_second});
    }
  }

  std::vector<std::unique_ptr<Session>> sessions;
  std::deque<DelayedSource> sources;
  std::deque<TaskScope> scopes;
};

// The older write's payload is offered last. The credit of the volume covers only one of them.
TEST_F(WriteOrderTest, LaterWriteDoesNotTakeTheCreditOfAnOlderOne) {
  Session& older = add_session(1);
  Session& later = add_session(2);
  const Buffer data = make_block('a', 24 * kMiB / kBlockBytes);
  DelayedSource& source = sources.emplace_back(WriteContent{0, data.size(), data}, 100ms);
  const Outcome older_write = start_write(1, older.write_deferred({0, data.size(), data.size()}, source));
  simulator.run_for(20ms);
  const Outcome later_write = start_write(2, later.write(0, make_block('b', 24 * kMiB / kBlockBytes)));
  EXPECT_TRUE(is_success(wait_for_result(older_write, 10s)));
  EXPECT_TRUE(is_success(wait_for_result(later_write, 10s)));
  EXPECT_EQ(read_block(0, 0), 'b');
  EXPECT_EQ(simulator.get_event_count("forward.stale_token_refused"), 0);
}

TEST_F(WriteOrderTest, WriteBehindASlowOneOutlastsItsTimeout) {
  Session& forwarded = add_session(1);
  Session& local = add_session(0);
  set_disk_bandwidth(160 * kKiB);
  const Outcome slow_write = start_write(1, forwarded.write(0, make_block('a', 32 * kMiB / kBlockBytes)));
  simulator.run_for(1s);
  const Duration start_time = simulator.get_time();
  EXPECT_TRUE(is_success(wait_for_result(start_write(0, local.write(0, make_block('b'))), 120s)));
  EXPECT_GT(simulator.get_time() - start_time, GatewaySettings().write_timeout);
  EXPECT_TRUE(is_success(wait_for_result(slow_write, 1s)));
}

TEST_F(WriteOrderTest, ForwardedReadsInQueuesThatAdvanceOutlastTheirTimeout) {
  constexpr uint64_t kReadCount = 16;
  ASSERT_TRUE(write_blocks(0, 0, 'a', kReadCount * kMiB / kBlockBytes));
  Session& forwarded = add_session(1);
  set_disk_bandwidth(64 * kKiB);
  std::vector<Task<Result<BufferChain>>> reads;
  reads.reserve(kReadCount);
  for (uint64_t index = 0; index < kReadCount; ++index) reads.push_back(forwarded.read(index * kMiB, kMiB));
  const Duration start_time = simulator.get_time();
  for (const Result<BufferChain>& data : get_gateway(1).run(await_all(std::move(reads))))
    EXPECT_TRUE(data) << data.error().message;
  EXPECT_GT(simulator.get_time() - start_time, GatewaySettings().read_timeout);
}

// The owner has credit for one of them at a time.
TEST_F(WriteOrderTest, ForwardedReadsThatAreStuckTimeOutTogether) {
  constexpr uint64_t kReadBytes = 24 * kMiB;
  ASSERT_TRUE(write_blocks(0, 0, 'a', 128));
  Session& forwarded = add_session(1);
  crash_nodes({0, 1, 2, 3, 4});
  std::vector<Task<Result<BufferChain>>> reads;
  std::generate_n(std::back_inserter(reads), 4, [&] { return forwarded.read(0, kReadBytes); });
  const Duration start_time = simulator.get_time();
  for (const Result<BufferChain>& data : get_gateway(1).run(await_all(std::move(reads)))) EXPECT_FALSE(data);
  EXPECT_LT(simulator.get_time() - start_time, GatewaySettings().read_timeout + 5s);
}

TEST_F(WriteOrderTest, CancelledForwardedWriteReturnsItsPosition) {
  Session& forwarded = add_session(1);
  Session& local = add_session(0);
  DelayedSource& source = sources.emplace_back(WriteContent{}, 1h);
  start_write(1, forwarded.write_deferred({0, kBlockBytes, kBlockBytes}, source));
  simulator.run_for(20ms);
  scopes.back().cancel_all();
  EXPECT_TRUE(is_success(wait_for_result(start_write(0, local.write(0, make_block('b'))), 100ms)));
}

// The parameter is whether the client's gateway forwards.
class SlowClientTest : public WriteOrderTest, public testing::WithParamInterface<bool> {
 protected:
  Outcome start_slow_discard(Session& session) {
    return start_write(GetParam(), session.write_deferred(kAnyRangeWithoutData,
                                                          sources.emplace_back(WriteContent{0, kBlockBytes}, 3s)));
  }
};

INSTANTIATE_TEST_SUITE_P(IsForwarded, SlowClientTest, Bool());

TEST_P(SlowClientTest, DiscardsSucceedAndDelayOtherBlocksOnce) {
  ASSERT_TRUE(write_blocks(0, 0, 'a'));
  Session& slow = add_session(GetParam());
  Session& other = add_session(0);
  for (const Duration max_delay : {700ms, 100ms, 100ms}) {
    const Outcome discard = start_slow_discard(slow);
    simulator.run_for(20ms);
    EXPECT_TRUE(is_success(wait_for_result(start_write(0, other.write(kMiB, make_block('b'))), max_delay)));
    EXPECT_TRUE(is_success(wait_for_result(discard, 4s)));
  }
  EXPECT_EQ(read_block(0, 0), 0);
}

TEST_P(SlowClientTest, WriteWhoseClientAdvancesKeepsItsPosition) {
  Session& other = add_session(0);
  DelayedSource& source =
      sources.emplace_back(WriteContent{0, kBlockBytes, make_block('a')}, 3s, /*is_advancing=*/true);
  const Outcome write =
      start_write(GetParam(), add_session(GetParam()).write_deferred({0, kBlockBytes, kBlockBytes}, source));
  simulator.run_for(20ms);
  EXPECT_TRUE(is_success(wait_for_result(start_write(0, other.write(0, make_block('b'))), 4s)));
  EXPECT_TRUE(is_success(wait_for_result(write, 1s)));
  EXPECT_EQ(read_block(0, 0), 'b');
}

TEST_P(SlowClientTest, DiscardDoesNotReplaceAWriteThatHasOvertakenIt) {
  Session& other = add_session(0);
  const Outcome discard = start_slow_discard(add_session(GetParam()));
  simulator.run_for(20ms);
  EXPECT_TRUE(is_success(wait_for_result(start_write(0, other.write(0, make_block('b'))), 1s)));
  EXPECT_TRUE(has_error(wait_for_result(discard, 4s), ErrorCode::kConflict));
  EXPECT_EQ(read_block(0, 0), 'b');
}

TEST_P(SlowClientTest, DiscardsThatAreOvertakenDelayNoWriteForLonger) {
  Session& slow = add_session(GetParam());
  Session& other = add_session(0);
  for (const Duration max_delay : {700ms, 100ms, 100ms}) {
    const Outcome discard = start_slow_discard(slow);
    simulator.run_for(20ms);
    EXPECT_TRUE(is_success(wait_for_result(start_write(0, other.write(0, make_block('b'))), max_delay)));
    EXPECT_TRUE(has_error(wait_for_result(discard, 4s), ErrorCode::kConflict));
  }
}

class FullClusterOrderTest : public WriteOrderTest, public testing::WithParamInterface<bool> {
 protected:
  FullClusterOrderTest() : WriteOrderTest(48 * kMiB) {}
};

INSTANTIATE_TEST_SUITE_P(IsForwarded, FullClusterOrderTest, Bool());

// The waiting write is the one that has filled the cluster.
TEST_P(FullClusterOrderTest, TrimOvertakesAWriteThatWaitsForSpace) {
  constexpr uint64_t kWriteBytes = 32 * kMiB;
  Session& writer = add_session(GetParam());
  Session& trimmer = add_session(0);
  writer.remove_write_timeout();
  const Buffer data = make_block('a', kWriteBytes / kBlockBytes);
  uint64_t offset = 0;
  Outcome write;
  for (;; offset += kWriteBytes) {
    write = start_write(GetParam(), writer.write(offset, data));
    if (!wait_for_result(write, 15s)) break;
  }
  ASSERT_FALSE(write->has_value());
  EXPECT_TRUE(is_success(wait_for_result(start_write(0, trimmer.write_zeros(0, offset + kWriteBytes)), 1s)));
  EXPECT_TRUE(is_success(wait_for_result(write, 120s)));
  EXPECT_FALSE(writer.get_end_event().is_set());
}

// No session reads here.
class LocalWriteTest : public ClientTest {};

TEST_F(LocalWriteTest, DefersAHandoffUntilItEnds) {
  const Connection local = connect(0).value();
  const Connection forwarded = connect(1).value();
  ASSERT_TRUE(local.write_block('a'));
  TaskScope reads(get_gateway(1));
  reads.spawn([&]() -> Task<> {
    while (true) {
      co_await sleep_for(50ms);
      EXPECT_TRUE(co_await forwarded.session->read(kBlockBytes, kBlockBytes));
    }
  });
  DelayedSource source({0, kBlockBytes, make_block('b')}, 3s, /*is_advancing=*/true);
  EXPECT_TRUE(is_success(get_gateway(0).run(local.session->write_deferred({0, kBlockBytes, kBlockBytes}, source))));
  simulator.run_for(800ms);
  EXPECT_EQ(simulator.get_event_count("volume.released"), 0);
  EXPECT_TRUE(wait_for_event("volume.released"));
}

}  // namespace
}  // namespace strew
