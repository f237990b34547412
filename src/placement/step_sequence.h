// Runs a long computation in short steps, so that the caller can interleave other work.
#pragma once

#include <cstddef>
#include <deque>
#include <functional>

namespace strew {

class StepSequence {
 public:
  // Appends a stage that calls function until it returns false.
  void add_loop(std::function<bool()> function) { stages_.push_back(std::move(function)); }
  // Appends a stage that calls function once.
  void add_call(std::function<void()> function) {
    add_loop([function = std::move(function)] {
      function();
      return false;
    });
  }
  // Appends a stage that calls visit for each index of items, batch_size in a step. items outlives the stage.
  template <typename Container>
  void add_pass(const Container& items, size_t batch_size, std::function<void(size_t)> visit) {
    add_loop([&items, batch_size, visit = std::move(visit), index = size_t{0}]() mutable {
      for (const size_t end = index + batch_size; index < end && index < items.size(); ++index) visit(index);
      return index < items.size();
    });
  }

  // Returns false when no stage was left. A stage may append further ones.
  bool run_step() {
    if (stages_.empty()) return false;
    if (!stages_.front()()) stages_.pop_front();
    return true;
  }

 private:
  std::deque<std::function<bool()>> stages_;
};

}  // namespace strew
