// A real node on threads of its own, with a probe for the CPU time of its main thread's loop iterations.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>
#include <vector>

#include "node/node.h"

namespace strew {

class NodeThread {
 public:
  explicit NodeThread(const NodeSettings& settings);

  // The probe keeps the loop from sleeping, so it must be off while CPU use is measured.
  void set_probing(bool is_probing) { is_probing_ = is_probing; }
  // Returns the sorted CPU times of the iterations that did work since the last call.
  std::vector<Duration> take_iteration_times();

 private:
  Task<> run_node(Runtime& runtime, NodeSettings settings, std::stop_token stop);

  std::atomic<bool> is_probing_ = true;
  std::mutex mutex_;
  std::vector<Duration> iteration_times_;
  std::jthread thread_;
};

Duration read_cpu_time(clockid_t clock);

}  // namespace strew
