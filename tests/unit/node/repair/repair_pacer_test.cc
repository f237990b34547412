#include "node/repair/repair_pacer.h"

#include <gtest/gtest.h>

#include "runtime/simulator/simulator.h"

namespace strew {
namespace {

constexpr uint64_t kFloorMib = 100;

class RepairPacerTest : public testing::Test {
 protected:
  RepairPacerTest() {
    node.spawn([this]() -> Task<> {
      for (;; ++started_mib) co_await pacer.wait_for_admission(kMiB);
    });
  }

  // Returns the MiB that start in one second, in which the loop is blocked for half of every 10 ms if is_lagging.
  uint64_t run_one_second(bool is_lagging) {
    started_mib = 0;
    for (int step = 0; step < 100; ++step) {
      if (is_lagging) node.pause();
      simulator.run_for(5ms);
      node.resume();
      simulator.run_for(5ms);
    }
    return started_mib;
  }

  Simulator simulator;
  SimulatedProcess& node = simulator.add_process("node");
  RepairPacer pacer{node, kFloorMib* kMiB};
  uint64_t started_mib = 0;
};

TEST_F(RepairPacerTest, LaggingLoopSlowsRepairToTheFloorAndNoFurther) {
  run_one_second(false);
  EXPECT_GT(run_one_second(false), 10 * kFloorMib);
  run_one_second(true);
  const uint64_t lagging_mib = run_one_second(true);
  EXPECT_GE(lagging_mib, kFloorMib * 95 / 100);
  EXPECT_LE(lagging_mib, kFloorMib * 3 / 2);
  node.crash();
}

}  // namespace
}  // namespace strew
