// Frees a large B-tree without holding the event loop.
#pragma once

#include <iterator>

#include "runtime/task.h"

namespace strew {

template <typename Tree>
Task<> clear_gradually(Tree& tree) {
  constexpr size_t kEntriesPerStep = 8192;
  while (tree.size() > kEntriesPerStep) {
    tree.erase(tree.begin(), std::next(tree.begin(), kEntriesPerStep));
    co_await yield_to_io();
  }
  tree.clear();
}

}  // namespace strew
