// A real node on threads of its own, with a profile of its main thread's loop iterations.
#pragma once

#include <future>
#include <thread>

#include "cli/iteration_profile.h"
#include "node/node.h"
#include "runtime/sync.h"

namespace strew {

class NodeThread {
 public:
  explicit NodeThread(const NodeSettings& settings);
  ~NodeThread();

  // As IterationProfile::take_summary.
  std::string take_iteration_summary();

 private:
  Task<> run_node(Runtime& runtime, NodeSettings settings);

  IterationProfile profile_;
  Event should_stop_;
  std::promise<Executor*> started_;
  std::shared_future<Executor*> executor_ = started_.get_future();
  std::jthread thread_;
};

}  // namespace strew
