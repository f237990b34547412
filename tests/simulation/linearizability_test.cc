#include "tests/simulation/harness/linearizability.h"

#include <gtest/gtest.h>

namespace strew {
namespace {

using Kind = BlockOperation::Kind;

BlockOperation make_operation(Kind kind, uint64_t start, uint64_t end, uint32_t value, uint8_t sector_mask) {
  BlockOperation operation{kind, start, end, sector_mask};
  operation.values.fill(value);
  return operation;
}
BlockOperation make_write(uint64_t start, uint64_t end, uint32_t value, uint8_t sector_mask = 0xff) {
  return make_operation(Kind::kAcknowledgedWrite, start, end, value, sector_mask);
}
BlockOperation make_failed_write(uint64_t start, uint64_t end, uint32_t value, uint8_t sector_mask = 0xff) {
  return make_operation(Kind::kFailedWrite, start, end, value, sector_mask);
}
BlockOperation make_read(uint64_t start, uint64_t end, uint32_t value) {
  return make_operation(Kind::kRead, start, end, value, 0xff);
}
BlockOperation make_mixed_read(uint64_t start, uint64_t end, SectorValues values) {
  return {Kind::kRead, start, end, 0xff, values};
}

TEST(LinearizabilityTest, AcceptsEitherOrderOfConcurrentWrites) {
  EXPECT_TRUE(check_block_history({make_write(1, 3, 1), make_write(2, 4, 2), make_read(5, 6, 1)}));
  EXPECT_TRUE(check_block_history({make_write(1, 3, 1), make_write(2, 4, 2), make_read(5, 6, 2)}));
}

TEST(LinearizabilityTest, RejectsStaleRead) {
  EXPECT_FALSE(check_block_history({make_write(1, 2, 1), make_write(3, 4, 2), make_read(5, 6, 1)}));
}

TEST(LinearizabilityTest, RejectsReadOlderThanAValueAlreadyReturned) {
  EXPECT_TRUE(check_block_history({make_write(1, 9, 1), make_read(2, 3, 0), make_read(4, 5, 1)}));
  EXPECT_FALSE(check_block_history({make_write(1, 9, 1), make_read(2, 3, 1), make_read(4, 5, 0)}));
}

TEST(LinearizabilityTest, RejectsLostWriteAndLostZeroWrite) {
  EXPECT_FALSE(check_block_history({make_write(1, 2, 1), make_read(3, 4, 0)}));
  EXPECT_FALSE(check_block_history({make_write(1, 2, 1), make_write(3, 4, 0), make_read(5, 6, 1)}));
}

TEST(LinearizabilityTest, RejectsReadOfAFutureWrite) {
  EXPECT_FALSE(check_block_history({make_read(1, 2, 1), make_write(3, 4, 1)}));
}

TEST(LinearizabilityTest, RejectsTornBlock) {
  const BlockOperation read = make_mixed_read(5, 6, {1, 1, 1, 1, 2, 2, 2, 2});
  EXPECT_FALSE(check_block_history({make_write(1, 3, 1), make_write(2, 4, 2), read}));
  EXPECT_FALSE(check_block_history({make_write(1, 2, 1), make_failed_write(3, 4, 2), read}));
}

TEST(LinearizabilityTest, RejectsLostUpdateBetweenSectorsOfOneBlock) {
  const BlockOperation first = make_write(1, 3, 1, 0x01);
  const BlockOperation second = make_write(2, 4, 2, 0x02);
  EXPECT_TRUE(check_block_history({first, second, make_mixed_read(5, 6, {1, 2})}));
  EXPECT_FALSE(check_block_history({first, second, make_mixed_read(5, 6, {0, 2})}));
}

TEST(LinearizabilityTest, FailedWriteMayTakeEffectLateButIsNeverUndone) {
  EXPECT_TRUE(check_block_history({make_failed_write(1, 2, 1), make_read(3, 4, 0), make_read(5, 6, 1)}));
  EXPECT_FALSE(check_block_history({make_failed_write(1, 2, 1), make_read(3, 4, 1), make_read(5, 6, 0)}));
}

TEST(LinearizabilityTest, RejectsFailedWriteOverALaterAcknowledgedWrite) {
  for (const uint32_t value : {0, 1}) {
    EXPECT_TRUE(check_block_history({make_failed_write(1, 3, value), make_write(2, 4, 2), make_read(5, 6, value)}));
    EXPECT_FALSE(check_block_history({make_failed_write(1, 2, value), make_write(3, 4, 2), make_read(5, 6, value)}));
  }
}

}  // namespace
}  // namespace strew
