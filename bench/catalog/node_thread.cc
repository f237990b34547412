#include "bench/catalog/node_thread.h"

#include "cli/allocator.h"
#include "runtime/linux/linux_runtime.h"

namespace strew {

NodeThread::NodeThread(const NodeSettings& settings)
    : thread_([this, settings] {
        const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create("node").value();
        runtime->set_iteration_observer([this] { profile_.record_iteration(); });
        started_.set_value(runtime.get());
        runtime->run_until_complete(run_node(*runtime, settings));
      }) {}

NodeThread::~NodeThread() {
  executor_.get()->post([this] { should_stop_.set(); });
}

Task<> NodeThread::run_node(Runtime& runtime, NodeSettings settings) {
  Node node(runtime, std::move(settings));
  TaskScope scope(runtime);
  scope.spawn([&]() -> Task<> { abort_on_violation((co_await node.run()).error().message); });
  scope.spawn(collect_worker_heaps(runtime));
  co_await should_stop_.wait();
}

std::string NodeThread::take_iteration_summary() {
  std::packaged_task<std::string()> task([this] { return profile_.take_summary(); });
  std::future<std::string> summary = task.get_future();
  executor_.get()->post(std::move(task));
  return summary.get();
}

}  // namespace strew
