// Machine sets through the life of a cluster, on whole maps that the builder and the planners change.
#include <gtest/gtest.h>

#include <bit>

#include "tests/unit/placement/map_model.h"

namespace strew {
namespace {

constexpr MapModel::Shape kSmallShape{.machine_count = 48, .disks_per_machine = 4, .rack_count = 8};
constexpr size_t kSmallSetCount = 384;

MapModel::Quality expect_sets(const MapModel& model, size_t max_set_count, double max_fill_error = 0.03) {
  const MapModel::Quality quality = model.measure_quality();
  EXPECT_LE(quality.set_count, max_set_count);
  EXPECT_LE(quality.max_fill_error, max_fill_error);
  EXPECT_EQ(quality.invalid_range_count, 0);
  return quality;
}

TEST(MachineSetsTest, FiveOf200MachinesRarelyHitAStripeAfter50DisksWereReplaced) {
  MapModel model({.ranges_per_disk = 1200});
  const MapModel::Quality initial = expect_sets(model, 4800, 0.01);
  EXPECT_NEAR(initial.loss_probability, 0.0015, 0.00005);
  EXPECT_LT(initial.mean_busiest_sender, 1.13);
  std::vector<MachineId> machines;
  for (uint32_t index = 0; index < 50; ++index) {
    const DiskId id{1 + index * index * 7 % 2399};
    machines.push_back(model.get_disk(id).machine);
    model.remove_disks({id});
  }
  EXPECT_GT(model.measure_quality().loss_probability, 0.005);
  for (const MachineId machine : machines) model.add_disk(machine);
  EXPECT_NEAR(model.rebalance(), 50, 1);
  EXPECT_LT(expect_sets(model, 5500).loss_probability, 0.002);
}

TEST(MachineSetsTest, FirstMapFollowsWeightsAndRacks) {
  for (const uint32_t rack_count : {0, 6, 7, 24}) {
    for (const bool has_mixed_weights : {false, true}) {
      SCOPED_TRACE(fmt::format("rack_count={} has_mixed_weights={}", rack_count, has_mixed_weights));
      MapModel::Shape shape = kSmallShape;
      shape.rack_count = rack_count;
      shape.has_mixed_weights = has_mixed_weights;
      const MapModel::Quality quality = expect_sets(MapModel(shape), kSmallSetCount);
      // With 6 or 7 racks, the rack limit leaves machines of one rack fewer common sets than others.
      if (!has_mixed_weights && rack_count != 6 && rack_count != 7) EXPECT_LT(quality.mean_busiest_sender, 1.12);
    }
  }
}

TEST(MachineSetsTest, DisksOfOneMachineFollowTheirWeightsAlsoInATinyMap) {
  // Machine 1 is larger than a twelfth of the cluster, so it is in every set.
  const Ring ring = make_ring(32, 3, [](uint32_t index) { return (index < 3 ? 10 : 1) * (1 + index % 3) * kGiB; });
  const std::vector<double> shares = compute_disk_shares(ring);
  for (const uint32_t range_count : {300, 6000}) {
    std::vector<double> counts(shares.size());
    for (InitialMapBuilder builder(ring, range_count); !builder.is_finished();) {
      const Layout layout = builder.build_next_range().layout;
      ASSERT_TRUE(has_distinct_machines(ring, layout));
      for (const DiskId disk : layout) ++counts[get_disk_index(disk)];
    }
    for (size_t index = 0; index < shares.size(); ++index) {
      EXPECT_NEAR(counts[index], shares[index] * range_count, 5 + 0.02 * counts[index]) << "disk index " << index;
    }
  }
}

TEST(MachineSetsTest, ReplacementMachineTakesTheVacantSlots) {
  MapModel model(kSmallShape);
  const MapModel::Quality initial = model.measure_quality();
  std::set<DiskId> ids = model.list_disks(MachineId{1});
  ids.merge(model.list_disks(MachineId{9}));
  model.remove_disks(ids);
  MapModel unreplaced = model;
  for (const MachineId machine : {MachineId{49}, MachineId{57}}) {
    for (uint32_t count = 0; count < kSmallShape.disks_per_machine; ++count) model.add_disk(machine);
  }
  EXPECT_NEAR(model.rebalance(), 8, 0.3);
  EXPECT_LT(expect_sets(model, kSmallSetCount * 3 / 2).loss_probability, 1.2 * initial.loss_probability);
  unreplaced.mark_all_disks();
  unreplaced.rebalance();
  expect_sets(unreplaced, kSmallSetCount * 21 / 20);
}

TEST(MachineSetsTest, DrainAddsFewSets) {
  MapModel model(kSmallShape);
  model.remove_disks(model.list_disks(MachineId{1}), /*is_drain=*/true);
  expect_sets(model, kSmallSetCount * 11 / 10);
}

TEST(MachineSetsTest, AddedMachinesGetTheirShareAndNothingElseMoves) {
  for (const double fill : {0.0, 0.7}) {
    for (const uint32_t added_count : {1, 8, 48}) {
      SCOPED_TRACE(fmt::format("fill={} added_count={}", fill, added_count));
      MapModel::Shape shape = kSmallShape;
      shape.fill = fill;
      MapModel model(shape);
      for (uint32_t count = 0; count < added_count; ++count) model.add_machine();
      EXPECT_LT(model.rebalance(), 1.01 * 4 * added_count * 48 / (48 + added_count));
      expect_sets(model, added_count == 48 ? 3 * kSmallSetCount : kSmallSetCount, 0.05);
    }
  }
}

TEST(MachineSetsTest, AddedDiskGetsItsShareOfAllSetsOfItsMachine) {
  MapModel model(kSmallShape);
  model.add_disk(MachineId{1});
  EXPECT_LT(model.rebalance(), 2);
  // The machine is now 1.25 times as large as the others, and sends that much more.
  EXPECT_LT(expect_sets(model, kSmallSetCount).max_busiest_sender, 1.1 * 1.25);
}

TEST(MachineSetsTest, HalvedWeightKeepsTheSets) {
  MapModel model(kSmallShape);
  model.get_disk(DiskId{1}).weight /= 2;
  model.mark_disk(DiskId{1});
  EXPECT_LT(model.rebalance(), 1);
  expect_sets(model, kSmallSetCount);
}

TEST(MachineSetsTest, LabelsThatAreAddedLaterAreEnforcedWithinSets) {
  MapModel::Shape shape = kSmallShape;
  shape.rack_count = 0;
  MapModel model(shape);
  for (uint32_t index = 0; index < 48 * 4; ++index) model.get_disk(DiskId{index + 1}).rack = RackId{1 + index / 24};
  ASSERT_GT(model.measure_quality().invalid_range_count, 0);
  model.mark_all_disks();
  model.rebalance();
  expect_sets(model, kSmallSetCount);
}

TEST(MachineSetsTest, MapWithoutSetsGetsThemOnlyOnRequestAndInRoundsThatFit) {
  MapModel::Shape shape = kSmallShape;
  shape.has_sets = false;
  shape.fill = 0.85;
  MapModel model(shape);
  model.mark_all_disks();
  EXPECT_LT(model.rebalance(), 1);
  EXPECT_GT(model.measure_quality().set_count, 18'000);
  EXPECT_LT(model.rebalance(/*creates_sets=*/true), 0.55 * 48 * 4);
  EXPECT_GT(model.get_round_count(), 3);
  expect_sets(model, kSmallSetCount * 11 / 10);
  EXPECT_LT(model.rebalance(/*creates_sets=*/true), 1);
}

TEST(LossRiskTest, EstimateMatchesTheCountOfAllCombinations) {
  constexpr uint32_t kMachineCount = 22;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (const size_t set_count : {3, 20, 200}) {
    LossRiskEstimator estimator(set_count);
    std::vector<uint32_t> masks;
    std::vector<uint32_t> numbers(kMachineCount);
    std::iota(numbers.begin(), numbers.end(), 0);
    for (size_t count = 0; count < set_count; ++count) {
      // The first two sets cover all machines.
      if (count == 1) std::ranges::reverse(numbers);
      if (count > 1) std::ranges::shuffle(numbers, random);
      LossRiskEstimator::Machines machines{};
      masks.push_back(0);
      for (size_t index = 0; index < kFragmentCount; ++index) {
        machines[index] = MachineId{numbers[index] + 1};
        masks.back() |= 1U << numbers[index];
      }
      estimator.add_range(machines);
      std::ranges::reverse(machines);
      estimator.add_range(machines);
    }
    while (estimator.run_step()) continue;
    double hit_count = 0;
    double combination_count = 0;
    for (uint32_t lost = 0; lost < 1U << kMachineCount; ++lost) {
      if (std::popcount(lost) != kFatalMachineCount) continue;
      ++combination_count;
      hit_count += std::ranges::any_of(masks, [&](uint32_t mask) { return (lost & ~mask) == 0; }) ? 1 : 0;
    }
    EXPECT_EQ(estimator.get_set_count(), set_count);
    EXPECT_NEAR(estimator.get_loss_probability() / (hit_count / combination_count), 1, 0.05);
  }
}

}  // namespace
}  // namespace strew
