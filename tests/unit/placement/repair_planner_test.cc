#include "placement/repair_planner.h"

#include <gtest/gtest.h>

#include "tests/unit/placement/plan_assertions.h"
#include "tests/unit/placement/rebuild_model.h"

namespace strew {
namespace {

constexpr DiskId kFailedDisk{1};

RebuildBalance plan_rebuild(const Ring& ring, uint32_t range_count, uint64_t fragment_count, uint64_t seed) {
  const std::vector<MoveRequest> requests = make_failure(ring, kFailedDisk, range_count, fragment_count, seed);
  const auto plans = plan_moves(ring, make_targets(ring, kFailedDisk), requests);
  for (size_t index = 0; index < requests.size(); ++index) expect_valid_plan(ring, requests[index], plans[index]);
  return compute_balance(ring, kFailedDisk, sum_bytes_by_disk(ring, plans));
}

TEST(RepairPlannerTest, BoundsHoldForAnyRangeCountAndFill) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const Ring ring = make_ring(20 + random() % 30, 6 + random() % 7);
    const uint64_t fragments_per_disk = 2 + random() % 10;
    const RebuildBalance balance =
        plan_rebuild(ring, 100 + random() % 1000, fragments_per_disk * ring.get_disks().size(), seed);
    EXPECT_LE(balance.max_disk_ratio, 1.51);
    EXPECT_LE(balance.max_machine_ratio, 1.2);
    EXPECT_EQ(balance.idle_disk_count, 0);
  }
}

TEST(RepairPlannerTest, BoundsHoldWithMixedWeightsAndTwoFragmentShares) {
  const Ring ring = make_ring(200, 12, [](uint32_t index) { return (1 + hash_pair(index, 0) % 2) * 4 * kGiB; });
  for (const uint64_t fragment_count : {4800, 8000}) {
    const RebuildBalance balance = plan_rebuild(ring, 4800, fragment_count, 1);
    EXPECT_LE(balance.max_disk_ratio, 1.6);
    EXPECT_LE(balance.max_machine_ratio, 1.2);
    EXPECT_EQ(balance.idle_disk_count, 0);
  }
}

TEST(RepairPlannerTest, MachinesReceiveEqualBytesWhenCodesAreMixed) {
  const Ring ring = make_ring(50, 12);
  std::vector<MoveRequest> requests = make_failure(ring, kFailedDisk, 1000, 2400, 1);
  for (size_t index = 0; index < requests.size(); ++index) {
    if (index % 4 != 0) requests[index].read_amplification = kClayReadAmplification;
  }
  auto plans = plan_moves(ring, make_targets(ring, kFailedDisk), requests);
  EXPECT_LE(compute_balance(ring, kFailedDisk, sum_bytes_by_disk(ring, plans)).max_disk_ratio, 1.51);
  for (size_t index = 0; index < requests.size(); ++index) {
    for (PlannedPiece& piece : plans[index]) {
      piece.stored_bytes =
          static_cast<uint64_t>(static_cast<double>(piece.stored_bytes) * requests[index].read_amplification);
    }
  }
  const double link_ratio = compute_balance(ring, kFailedDisk, sum_bytes_by_disk(ring, plans)).max_machine_ratio;
  RecordProperty("link_ratio_percent", static_cast<int>(100 * link_ratio));
  EXPECT_LE(link_ratio, 1.1);
}

TEST(RepairPlannerTest, TwelveMachinesRebuildOnTheFailedDisksMachine) {
  const Ring ring = make_ring(12, 3);
  const auto plans = plan_moves(ring, make_targets(ring, kFailedDisk), make_failure(ring, kFailedDisk, 100, 500, 1));
  const std::vector<double> bytes = sum_bytes_by_disk(ring, plans);
  EXPECT_EQ(bytes[1] + bytes[2], 500 * kFullFragmentBytes);
  EXPECT_NEAR(bytes[1] / bytes[2], 1, 0.05);
}

TEST(RepairPlannerTest, RangeWithoutEligibleMachineIsNotSplit) {
  const Ring ring = make_ring(12, 1);
  const auto plans = plan_moves(ring, make_targets(ring, kFailedDisk), make_failure(ring, kFailedDisk, 1, 500, 1));
  ASSERT_EQ(plans[0].size(), 1);
  EXPECT_EQ(plans[0][0].targets, Layout{});
  EXPECT_FALSE(plans[0][0].is_short_of_space);
}

TEST(RepairPlannerTest, FullDisksTakeOnlyWhatFits) {
  const Ring ring = make_ring(24, 2);
  std::vector<TargetState> targets = make_targets(ring, kFailedDisk);
  for (TargetState& target : targets) target.repair_free_bytes = 3 * kFullFragmentBytes;
  const auto plans = plan_moves(ring, targets, make_failure(ring, kFailedDisk, 100, 500, 1));
  const std::vector<double> bytes = sum_bytes_by_disk(ring, plans);
  EXPECT_EQ(std::ranges::count(bytes, 3 * kFullFragmentBytes), 47);
  for (const std::vector<PlannedPiece>& pieces : plans) {
    for (const PlannedPiece& piece : pieces) EXPECT_EQ(piece.is_short_of_space, piece.targets == Layout{});
  }
}

TEST(RepairPlannerTest, SeveralFragmentsOfOneRangeGoToDistinctMachines) {
  const Ring ring = make_ring(14, 2);
  std::vector<MoveRequest> requests = make_failure(ring, kFailedDisk, 200, 600, 1);
  for (MoveRequest& request : requests) request.fragments.set(0).set(5);
  const auto plans = plan_moves(ring, make_targets(ring, kFailedDisk), requests);
  for (size_t index = 0; index < requests.size(); ++index) expect_valid_plan(ring, requests[index], plans[index]);
}

}  // namespace
}  // namespace strew
