#include "gateway/ownership/write_order.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace strew {
namespace {

constexpr TimePoint kStartTime{100s};

// Random writes with one credit for large payloads. Each is abandoned as soon as it has its position, so that it must
// never follow an overlapping write with a higher token.
class RandomWrites {
 public:
  explicit RandomWrites(uint64_t seed) : random_(seed), order_(seed) {}

  void run_step() {
    now_ += 1ms * (random_() % 40);
    // A holder that has not stalled renews in time.
    for (const Write& write : writes_) {
      if (!write.has_stalled) order_.renew_position(write.token, now_);
    }
    if (writes_.empty()) return;
    const auto write = writes_.begin() + static_cast<ptrdiff_t>(random_() % writes_.size());
    if (write->has_stalled && random_() % 30 != 0) return;
    if (advance_write(*write)) writes_.erase(write);
  }

  void add_write() {
    const uint64_t first_block = random_() % kBlockCount;
    Write write{.blocks = {first_block, first_block + 1 + random_() % (kBlockCount - first_block)},
                .is_large = random_() % 2 == 0,
                .has_stalled = random_() % 8 == 0};
    const bool has_unknown_range = !write.is_large && random_() % 4 == 0;
    write.token = order_
                      .take_position(
                          {.session = 1 + random_() % 3, .blocks = has_unknown_range ? kAllBlocks : write.blocks}, now_)
                      .value();
    writes_.push_back(write);
  }

  size_t get_pending_count() const { return writes_.size(); }
  size_t get_lost_count() const { return lost_count_; }
  const WriteOrder& get_order() const { return order_; }

 private:
  static constexpr uint64_t kBlockCount = 6;
  enum class Step : uint8_t { kAwaitTurn, kArrive, kStart, kEnd };
  struct Write {
    BlockRange blocks;
    bool is_large = false;
    bool has_stalled = false;
    uint64_t token = 0;
    Step step = Step::kAwaitTurn;
  };

  // Returns true once the write has ended.
  bool advance_write(Write& write) {
    switch (write.step) {
      case Step::kAwaitTurn:
        if (random_() % 20 == 0) {
          order_.return_position(write.token);
          return true;
        }
        if (write.is_large && !order_.renew_position(write.token, now_)) return record_loss(write);
        if (!write.is_large || order_.try_take_turn(write.token, now_)) write.step = Step::kArrive;
        return false;
      case Step::kArrive:
        if (write.is_large && is_credit_taken_) return false;
        if (!order_.record_arrival(write.token, write.blocks, now_)) return record_loss(write);
        is_credit_taken_ |= write.is_large;
        write.step = Step::kStart;
        return false;
      case Step::kStart:
        if (order_.try_start(write.token, now_) == WriteOrder::Decision::kStart) write.step = Step::kEnd;
        return false;
      case Step::kEnd:
        for (uint64_t block = write.blocks.first; block < write.blocks.end; ++block) {
          EXPECT_LT(std::exchange(block_tokens_[block], write.token), write.token);
        }
        is_credit_taken_ &= !write.is_large;
        order_.end_write(write.token);
    }
    return true;
  }

  bool record_loss(const Write& write) {
    EXPECT_TRUE(write.has_stalled) << "a write that makes progress has lost its position";
    ++lost_count_;
    return true;
  }

  std::mt19937_64 random_;
  WriteOrder order_;
  TimePoint now_ = kStartTime;
  std::deque<Write> writes_;
  std::array<uint64_t, kBlockCount> block_tokens_{};
  bool is_credit_taken_ = false;
  size_t lost_count_ = 0;
};

TEST(WriteOrderPropertyTest, WritesEndInTokenOrderAndOnlyStalledOnesLoseTheirPosition) {
  size_t lost_count = 0;
  for (uint64_t seed = 1; seed <= 300 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomWrites writes(seed);
    for (int step = 0; step < 1000; ++step) {
      if (writes.get_pending_count() < 2 + seed % 6) writes.add_write();
      writes.run_step();
    }
    for (int step = 0; step < 20'000 && writes.get_pending_count() > 0; ++step) writes.run_step();
    EXPECT_EQ(writes.get_pending_count(), 0) << "the writes are deadlocked";
    EXPECT_NE(writes.get_order().get_content_version(), 0) << "a position has leaked";
    lost_count += writes.get_lost_count();
  }
  EXPECT_GT(lost_count, 0);
}

class WriteOrderStepTest : public testing::Test {
 protected:
  struct Sender final : WriteSender {
    bool may_have_closed() const override { return is_closed; }

    bool is_closed = false;
  };

  uint64_t add_arrived_write(PositionRequest request) {
    const uint64_t token = order.take_position(request, kStartTime).value();
    EXPECT_TRUE(order.record_arrival(token, request.blocks, kStartTime));
    return token;
  }

  WriteOrder order{1};
};

TEST_F(WriteOrderStepTest, WriteOfAConnectedClientIsConcurrent) {
  Sender sender;
  add_arrived_write({.session = 1, .blocks = {0, 1}, .sender = &sender});
  const uint64_t token = add_arrived_write({.session = 2, .blocks = {0, 1}});
  sender.is_closed = true;
  EXPECT_EQ(order.try_start(token, kStartTime), WriteOrder::Decision::kWait);
  sender.is_closed = false;
  EXPECT_EQ(order.try_start(token, kStartTime), WriteOrder::Decision::kStart);
}

TEST_F(WriteOrderStepTest, WriteOfASupersededConnectionIsAwaited) {
  const Sender sender;
  add_arrived_write(
      {.session = 1, .writer_generation = order.add_exclusive_writer(), .blocks = {0, 1}, .sender = &sender});
  const uint64_t token =
      add_arrived_write({.session = 2, .writer_generation = order.add_exclusive_writer(), .blocks = {0, 1}});
  EXPECT_EQ(order.try_start(token, kStartTime), WriteOrder::Decision::kWait);
}

TEST_F(WriteOrderStepTest, WriteThatHoldsCreditOutOfItsTurnIsRefused) {
  const uint64_t older_token = order.take_position({.session = 1, .blocks = {0, 1}}, kStartTime).value();
  const uint64_t token = add_arrived_write({.session = 2, .blocks = {0, 1}, .may_arrive_out_of_turn = true});
  EXPECT_EQ(order.try_start(token, kStartTime), WriteOrder::Decision::kWait);
  ASSERT_TRUE(order.renew_position(older_token, kStartTime + kUnrenewedLease));
  EXPECT_EQ(order.try_start(token, kStartTime + kUnrenewedLease), WriteOrder::Decision::kRefuse);
}

TEST_F(WriteOrderStepTest, TimeoutRunsOnlyWhileTheVolumeRefusesWrites) {
  const uint64_t token = add_arrived_write({.session = 1, .blocks = {0, 1}});
  const TimePoint deadline = kStartTime + 20s;
  EXPECT_EQ(order.update_deadline(token, deadline, /*is_writable=*/true, kStartTime + 30s), deadline + 30s);
  EXPECT_EQ(order.update_deadline(token, deadline, /*is_writable=*/false, kStartTime + 45s), deadline + 30s);
  EXPECT_EQ(order.update_deadline(token, deadline, /*is_writable=*/true, kStartTime + 46s), deadline + 31s);
}

TEST_F(WriteOrderStepTest, LocalPositionCountsUntilItLapses) {
  ASSERT_TRUE(order.take_position({.session = 1, .blocks = {0, 1}, .is_local = true}, kStartTime));
  EXPECT_TRUE(order.has_local_write(kStartTime + kMinLease - 1ns));
  EXPECT_FALSE(order.has_local_write(kStartTime + kMinLease));
}

TEST_F(WriteOrderStepTest, UnknownRangeIsRevokedWhenTooManyWritesHaveOvertakenIt) {
  const uint64_t discard_token =
      order.take_position({.session = 1, .blocks = kAllBlocks, .lease = 0s}, kStartTime).value();
  for (size_t count = 0; count <= WriteOrder::kMaxOvertakingWriteCount; ++count) {
    ASSERT_TRUE(order.renew_position(discard_token, kStartTime));
    const uint64_t token = add_arrived_write({.session = 2, .blocks = {0, 1}});
    ASSERT_EQ(order.try_start(token, kStartTime), WriteOrder::Decision::kStart);
    order.end_write(token);
  }
  EXPECT_FALSE(order.renew_position(discard_token, kStartTime));
}

}  // namespace
}  // namespace strew
