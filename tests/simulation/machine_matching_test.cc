#include "tests/simulation/harness/machine_matching.h"

#include <gtest/gtest.h>

namespace strew {
namespace {

TEST(MachineMatchingTest, PiecesOnOneMachineCountOnce) {
  EXPECT_EQ(count_matched_machines<char>({{'a', {0}}, {'b', {0}}, {'c', {1}}}), 2);
}

TEST(MachineMatchingTest, PieceOnTwoMachinesCountsOnce) {
  EXPECT_EQ(count_matched_machines<char>({{'a', {0, 1}}, {'b', {2}}}), 2);
}

TEST(MachineMatchingTest, MovedPieceCountsOnTheMachineThatHasNoOther) {
  EXPECT_EQ(count_matched_machines<char>({{'a', {0, 1}}, {'b', {0}}}), 2);
}

TEST(MachineMatchingTest, ThreePiecesAndThreeMachinesNeedNotMatch) {
  EXPECT_EQ(count_matched_machines<char>({{'a', {0}}, {'b', {0}}, {'c', {1, 2}}}), 2);
}

}  // namespace
}  // namespace strew
