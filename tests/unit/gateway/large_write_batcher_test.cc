#include "gateway/frontend/large_write_batcher.h"

#include <gmock/gmock.h>

#include <vector>

#include "runtime/task_scope.h"

namespace strew::frontend {
namespace {

class LargeWriteBatcherTest : public testing::Test, public Executor {
 protected:
  void post(Function function) override { function(); }
  TimePoint now() override { return current_time; }

  // Ends the payload of a write of 1 MiB, and then begins a payload of next_bytes.
  void receive_write(uint64_t next_bytes) {
    batcher.set_incoming_bytes(0);
    scope.spawn([this]() -> Task<> {
      co_await batcher.wait_for_batch(kMiB);
      ++started_count;
    });
    batcher.set_incoming_bytes(next_bytes);
    run_until_idle();
  }

  TimePoint current_time;
  LargeWriteBatcher batcher;
  size_t started_count = 0;
  TaskScope scope{*this};
};

TEST_F(LargeWriteBatcherTest, QueuedWritesStartWhenTheyFillAChunk) {
  std::vector<size_t> counts;
  for (int index = 0; index < 8; ++index) {
    receive_write(kMiB);
    counts.push_back(started_count);
  }
  EXPECT_THAT(counts, testing::ElementsAre(0, 0, 0, 4, 4, 4, 4, 8));
}

TEST_F(LargeWriteBatcherTest, WriteWithoutSuitableSuccessorIsNotDelayed) {
  size_t expected_count = 0;
  for (const uint64_t next_bytes : {uint64_t{0}, 4 * kKiB, 4 * kMiB}) {
    receive_write(next_bytes);
    EXPECT_EQ(started_count, ++expected_count) << "next_bytes=" << next_bytes;
  }
}

TEST_F(LargeWriteBatcherTest, StalledPayloadDelaysEarlierWritesOnlyUntilTheLimit) {
  receive_write(kMiB);
  receive_write(kMiB);
  EXPECT_EQ(started_count, 0);
  current_time += LargeWriteBatcher::kMaxDelay;
  run_until_idle();
  EXPECT_EQ(started_count, 2);
}

}  // namespace
}  // namespace strew::frontend
