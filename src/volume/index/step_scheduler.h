// Bounds the time that flush, GC and index maintenance together take from one iteration of the event loop.
//
// Each cuts its work into steps, and waits here before each. If they only yielded, all would resume in one iteration.
#pragma once

#include <iterator>

#include "runtime/sync.h"

namespace strew {

// The estimated time to find one block in a large overlay or memtable.
inline constexpr Duration kLookupTime = 200ns;

class StepScheduler {
 public:
  static constexpr Duration kIterationBudget = 400us;
  // Of a step of a long job, so that two such jobs advance in each iteration.
  static constexpr Duration kStepTime = kIterationBudget / 2;

  // Returns in an iteration whose other steps leave estimated_time. A very short step does not wait.
  Task<> wait_for_turn(Duration estimated_time = kStepTime) {
    if (estimated_time < kIterationBudget / 40) co_return;
    const Semaphore::Permit permit = co_await budget_us_.acquire(estimated_time / 1us);
    co_await yield_to_io();
  }

 private:
  Semaphore budget_us_{kIterationBudget / 1us};
};

// Frees a large B-tree without holding the event loop.
template <typename Tree>
Task<> clear_gradually(Tree& tree, size_t entries_per_step) {
  while (tree.size() > entries_per_step) {
    tree.erase(tree.begin(), std::next(tree.begin(), entries_per_step));
    co_await yield_to_io();
  }
  tree.clear();
}

}  // namespace strew
