// The rebalance planner and the rack limit, on first maps whose ranges have random sizes.
#include "placement/rebalance_planner.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "placement/initial_map.h"
#include "placement/repair_planner.h"
#include "placement/shares.h"

namespace strew {
namespace {

// With rack_count 0 there are no labels.
std::vector<RingDisk> make_disks(uint32_t machine_count, uint32_t disks_per_machine, uint32_t rack_count = 0) {
  std::vector<RingDisk> disks;
  for (uint32_t index = 0; index < machine_count * disks_per_machine; ++index) {
    const uint32_t machine = index / disks_per_machine;
    disks.push_back(
        {DiskId{index + 1}, MachineId{machine + 1}, kTiB, RackId{rack_count == 0 ? 0 : machine % rack_count + 1}});
  }
  return disks;
}

std::vector<MeasuredRange> build_map(const std::vector<RingDisk>& disks, double mean_chunk_count) {
  const Ring ring(disks);
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<MeasuredRange> ranges;
  for (InitialMapBuilder builder(ring, choose_range_count(ring, 480)); !builder.is_finished();) {
    const Range range = builder.build_next_range();
    const uint64_t chunk_count = mean_chunk_count == 0 ? 0 : std::poisson_distribution<>(mean_chunk_count)(random);
    ranges.push_back({range.first, range.last, range.version, range.layout, chunk_count * 512 * kKiB});
  }
  return ranges;
}

struct PlanOutcome {
  double moved_bytes = 0;
  double total_bytes = 0;            // Of one fragment index.
  std::map<DiskId, double> fills;    // Bytes over the share of bytes.
  std::map<DiskId, double> spreads;  // Ranges over the share of ranges.
  std::set<DiskId> targets;
  size_t max_rack_count = 0;
};

PlanOutcome apply_plan(const std::vector<RingDisk>& disks, const std::vector<MeasuredRange>& ranges,
                       const std::set<DiskId>& unsettled_disks) {
  const Ring ring(disks);
  const std::vector<double> shares = compute_disk_shares(ring);
  RebalancePlanner planner(ring, unsettled_disks, 7);
  PlanOutcome outcome;
  for (const MeasuredRange& range : ranges) {
    planner.add_range(range);
    outcome.total_bytes += static_cast<double>(range.stored_bytes);
  }
  while (planner.run_step()) continue;
  for (size_t range_index = 0; range_index < ranges.size(); ++range_index) {
    const auto bytes = static_cast<double>(ranges[range_index].stored_bytes);
    const auto targets = planner.get_targets().find(range_index);
    std::set<MachineId> machines;
    std::map<RackId, size_t> rack_counts;
    for (size_t index = 0; index < kFragmentCount; ++index) {
      DiskId id = ranges[range_index].layout[index];
      if (targets != planner.get_targets().end() && targets->second[index] != DiskId{}) {
        id = targets->second[index];
        outcome.moved_bytes += bytes;
        outcome.targets.insert(id);
      }
      const size_t disk_index = std::to_underlying(id) - 1;
      outcome.fills[id] += bytes / outcome.total_bytes / shares[disk_index];
      outcome.spreads[id] += 1 / static_cast<double>(ranges.size()) / shares[disk_index];
      machines.insert(disks[disk_index].machine);
      outcome.max_rack_count = std::max(outcome.max_rack_count, ++rack_counts[disks[disk_index].rack]);
    }
    EXPECT_EQ(machines.size(), kFragmentCount);
  }
  return outcome;
}

void expect_within_five_percent(const std::map<DiskId, double>& ratios, size_t disk_count) {
  EXPECT_EQ(ratios.size(), disk_count);
  for (const auto& [id, ratio] : ratios) EXPECT_NEAR(ratio, 1, 0.05) << "disk " << std::to_underlying(id);
}

TEST(RebalancePlannerTest, NewDiskOrMachineGetsItsShareAndNothingElseMoves) {
  for (const auto& [machine_count, disks_per_machine] : {std::pair(13U, 1U), {16, 2}, {200, 12}}) {
    for (const uint32_t added_count : {1U, disks_per_machine}) {
      std::vector<RingDisk> disks = make_disks(machine_count, disks_per_machine);
      const std::vector<MeasuredRange> ranges = build_map(disks, 100);
      std::set<DiskId> added_disks;
      for (uint32_t count = 0; count < added_count; ++count) {
        const MachineId machine{added_count == disks_per_machine ? machine_count + 1 : 1};
        disks.push_back({DiskId{static_cast<uint32_t>(disks.size() + 1)}, machine, kTiB});
        added_disks.insert(disks.back().id);
      }
      const PlanOutcome outcome = apply_plan(disks, ranges, added_disks);
      const double share_bytes = outcome.total_bytes * kFragmentCount * added_count / static_cast<double>(disks.size());
      EXPECT_LT(outcome.moved_bytes, 1.01 * share_bytes);
      EXPECT_EQ(outcome.targets, added_disks);
      expect_within_five_percent(outcome.fills, disks.size());
    }
  }
}

TEST(RebalancePlannerTest, NewDiskOfAnEmptyClusterGetsItsShareOfRanges) {
  std::vector<RingDisk> disks = make_disks(12, 2);
  const std::vector<MeasuredRange> ranges = build_map(disks, 0);
  disks.push_back({DiskId{25}, MachineId{1}, kTiB});
  expect_within_five_percent(apply_plan(disks, ranges, {DiskId{25}}).spreads, disks.size());
}

TEST(RebalancePlannerTest, HalvedWeightMovesHalfOfTheDisk) {
  std::vector<RingDisk> disks = make_disks(16, 2);
  const std::vector<MeasuredRange> ranges = build_map(disks, 100);
  disks[0].weight /= 2;
  const PlanOutcome outcome = apply_plan(disks, ranges, {DiskId{1}});
  EXPECT_NEAR(outcome.moved_bytes / (outcome.total_bytes * kFragmentCount / 32), 0.5, 0.05);
  expect_within_five_percent(outcome.fills, disks.size());
}

TEST(RebalancePlannerTest, UnevenFillMovesNothingWithoutAnUnsettledDisk) {
  const std::vector<RingDisk> disks = make_disks(16, 2);
  EXPECT_TRUE(apply_plan(disks, build_map(disks, 0.5), {}).targets.empty());
}

TEST(RackLimitTest, FirstMapHasAtMostTwoFragmentsPerRackFromSixRacks) {
  for (const uint32_t rack_count : {6, 7, 10}) {
    const std::vector<RingDisk> disks = make_disks(20, 2, rack_count);
    const PlanOutcome outcome = apply_plan(disks, build_map(disks, 100), {});
    EXPECT_TRUE(outcome.targets.empty());
    EXPECT_EQ(outcome.max_rack_count, 2);
    expect_within_five_percent(outcome.spreads, disks.size());
  }
  EXPECT_FALSE(Ring(make_disks(20, 2, 5)).has_rack_limit());
}

TEST(RackLimitTest, LabelsThatAreAddedLaterAreEnforced) {
  const std::vector<RingDisk> disks = make_disks(24, 2, 8);
  const PlanOutcome outcome = apply_plan(disks, build_map(make_disks(24, 2), 100), {DiskId{1}});
  EXPECT_EQ(outcome.max_rack_count, 2);
  expect_within_five_percent(outcome.fills, disks.size());
}

TEST(RackLimitTest, RepairKeepsTheLimitUnlessNoSuchTargetExists) {
  const std::vector<RingDisk> disks = make_disks(18, 1, 6);
  const Ring ring(disks);
  // Machines 1 to 12 fill every rack, and machine 13 is the only other one in the rack of machine 1.
  MoveRequest request{.fragments = 1, .stored_bytes = 1};
  for (size_t index = 0; index < kFragmentCount; ++index) {
    request.range.layout[index] = disks[index].id;
    request.machines[index] = disks[index].machine;
  }
  for (const bool is_rack_eligible : {true, false}) {
    std::vector<TargetState> targets(disks.size(), {.is_eligible = true, .repair_free_bytes = kGiB});
    targets[0].is_eligible = false;
    targets[12].is_eligible = is_rack_eligible;
    RepairPlanner planner(ring, targets, 1, 0);
    planner.add_request(request);
    ASSERT_TRUE(planner.assign_next_piece());
    const DiskId target = planner.get_pieces(0).front().targets[0];
    EXPECT_TRUE(is_rack_eligible ? target == DiskId{13} : target > DiskId{13});
  }
}

TEST(RebalancePlannerTest, FullDiskIsNoTarget) {
  const Ring ring(make_disks(18, 1, 6));
  const std::vector<MeasuredRange> ranges = build_map(make_disks(18, 1), 2);
  ASSERT_TRUE(apply_plan(ring.get_disks(), ranges, {}).targets.contains(DiskId{1}));
  RebalancePlanner planner(ring, {}, 7);
  for (const MeasuredRange& range : ranges) planner.add_range(range);
  planner.set_free_bytes(DiskId{1}, 0);
  planner.set_free_bytes(DiskId{2}, 4 * kMiB);
  while (planner.run_step()) continue;
  std::map<DiskId, uint64_t> received_bytes;
  for (const auto& [index, targets] : planner.get_targets()) {
    for (const DiskId target : targets) received_bytes[target] += ranges[index].stored_bytes;
  }
  EXPECT_FALSE(received_bytes.contains(DiskId{1}));
  EXPECT_GT(received_bytes[DiskId{2}], 0);
  EXPECT_LT(received_bytes[DiskId{2}], 4 * kMiB);
}

}  // namespace
}  // namespace strew
