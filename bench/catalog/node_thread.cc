#include "bench/catalog/node_thread.h"

#include <algorithm>
#include <ctime>

#include "runtime/linux/linux_runtime.h"

namespace strew {
namespace {

constexpr Duration kMaxEmptyIterationTime = 10us;

}  // namespace

Duration read_cpu_time(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

NodeThread::NodeThread(const NodeSettings& settings)
    : thread_([this, settings](std::stop_token stop) {
        const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create("node").value();
        runtime->run_until_complete(run_node(*runtime, settings, std::move(stop)));
      }) {}

Task<> NodeThread::run_node(Runtime& runtime, NodeSettings settings, std::stop_token stop) {
  Node node(runtime, std::move(settings));
  TaskScope scope(runtime);
  scope.spawn([&]() -> Task<> { abort_on_violation((co_await node.run()).error().message); });
  while (!stop.stop_requested()) {
    if (!is_probing_) {
      co_await sleep_for(100ms);
      continue;
    }
    const Duration start_time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID);
    co_await yield_to_io();
    const Duration time = read_cpu_time(CLOCK_THREAD_CPUTIME_ID) - start_time;
    const std::scoped_lock lock(mutex_);
    if (time > kMaxEmptyIterationTime) iteration_times_.push_back(time);
  }
}

std::vector<Duration> NodeThread::take_iteration_times() {
  const std::scoped_lock lock(mutex_);
  std::ranges::sort(iteration_times_);
  return std::exchange(iteration_times_, {});
}

}  // namespace strew
