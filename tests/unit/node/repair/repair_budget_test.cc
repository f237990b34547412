#include "node/repair/repair_budget.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "runtime/simulator/simulator.h"

namespace strew {
namespace {

using ::testing::ElementsAre;

constexpr size_t kCapacityBytes = 6;

class RepairBudgetTest : public ::testing::Test {
 protected:
  // Starts chunks of one byte without end. Each holds its reservation for chunk_time.
  Task<> run_task(RepairBudget::Account& account, Duration chunk_time) {
    TaskScope chunks(process);
    while (true) chunks.spawn(hold_reservation(co_await budget.reserve(account, 1), chunk_time));
  }
  static Task<> hold_reservation(RepairBudget::Reservation reservation, Duration chunk_time) {
    co_await sleep_for(chunk_time);
    reservation.release();
  }
  std::array<size_t, 3> get_reserved_bytes() const {
    return {accounts[0].reserved_bytes, accounts[1].reserved_bytes, accounts[2].reserved_bytes};
  }

  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("node");
  RepairBudget budget{kCapacityBytes};
  std::array<RepairBudget::Account, 3> accounts{
      {{Priority::kRepair1Lost, 0}, {Priority::kRepair1Lost, 1}, {Priority::kRepair1Lost, 2}}};
  TaskScope tasks{process};
};

TEST_F(RepairBudgetTest, OldestTaskWithASlowSourceHoldsOnlyItsShare) {
  tasks.spawn(run_task(accounts[0], 100ms));
  tasks.spawn(run_task(accounts[1], 7ms));
  tasks.spawn(run_task(accounts[2], 7ms));
  simulator.run_for(550ms);
  EXPECT_THAT(get_reserved_bytes(), ElementsAre(2, 2, 2));
}

TEST_F(RepairBudgetTest, TaskThatBecomesUrgentTakesTheWholeBudget) {
  for (RepairBudget::Account& account : accounts) tasks.spawn(run_task(account, 10ms));
  simulator.run_for(55ms);
  accounts[2].priority = Priority::kRepair2Lost;
  budget.wake_next_request();
  simulator.run_for(50ms);
  EXPECT_THAT(get_reserved_bytes(), ElementsAre(0, 0, kCapacityBytes));
}

}  // namespace
}  // namespace strew
