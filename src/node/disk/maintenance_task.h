// Cuts long work on a node's main thread into steps. The node's disks share one lock, which lets one step run in each
// iteration of the loop, however many disks and requests have such work.
#pragma once

#include "runtime/sync.h"

namespace strew {

class MaintenanceTask {
 public:
  // Costs are in visits of an index entry, which take about 20 ns each.
  static constexpr size_t kStepCost = 4096;
  static constexpr size_t kUpdateCost = 64;  // Of a fragment's removal, an extent's release or a range's lookup.

  explicit MaintenanceTask(Semaphore& lock, size_t initial_budget = 0) : lock_(lock), budget_(initial_budget) {}

  // Returns false if the step has ended.
  bool try_charge(size_t cost) {
    if (budget_ == 0) return false;
    budget_ -= std::min(budget_, cost);
    return true;
  }
  // Waits for the next step if this one has ended.
  Task<> charge(size_t cost) {
    if (try_charge(cost)) co_return;
    const Semaphore::Permit permit = co_await lock_.acquire();
    co_await yield_to_io();
    budget_ = kStepCost - cost;
  }

 private:
  Semaphore& lock_;
  size_t budget_;
};

}  // namespace strew
