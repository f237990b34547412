#include "volume/journal_budget.h"

#include <gtest/gtest.h>

#include "erasure/geometry.h"
#include "protocol/space_reserve.h"

namespace strew {
namespace {

constexpr uint64_t kMaxLengthBytes = 256 * kMiB;

TEST(JournalBudgetTest, JournalsOfADiskLeaveSpaceForFlushesAndGc) {
  for (const uint64_t capacity_bytes : {16 * kMiB, kGiB, 8000 * kGiB}) {
    const uint64_t client_reserve = get_reserved_bytes(capacity_bytes, wire::TRAFFIC_CLIENT);
    const uint64_t flush_reserve = get_reserved_bytes(capacity_bytes, wire::TRAFFIC_FLUSH);
    const uint64_t gc_reserve = get_reserved_bytes(capacity_bytes, wire::TRAFFIC_GC);
    for (const uint32_t journal_count : {1, 15, 1000}) {
      JournalBudget budget;
      budget.update_limits({.disk_capacity_bytes = capacity_bytes,
                            .journals_per_disk = static_cast<double>(journal_count),
                            .max_length_bytes = kMaxLengthBytes});
      EXPECT_LE(budget.get_length_limit() * journal_count * 2 / kDataFragmentCount, client_reserve - flush_reserve);
      EXPECT_LE(budget.get_window().get_max_bytes() * journal_count * 3 / kDataFragmentCount + kFragmentSpaceBytes,
                flush_reserve - gc_reserve);
    }
  }
}

TEST(JournalBudgetTest, FullClusterOfRealDisksKeepsTheConfiguredLimit) {
  JournalBudget budget;
  budget.update_limits(
      {.disk_capacity_bytes = 8000 * kGiB, .journals_per_disk = 10, .max_length_bytes = kMaxLengthBytes});
  EXPECT_EQ(budget.get_length_limit(), kMaxLengthBytes);
  EXPECT_EQ(budget.get_window().get_max_bytes(), kMaxLengthBytes);
}

}  // namespace
}  // namespace strew
