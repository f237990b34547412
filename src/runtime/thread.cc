#include "runtime/thread.h"

#include "base/scope_exit.h"

namespace strew {

void Thread::spawn(TaskFunction function) {
  post([this, owned = std::move(function)]() mutable { scope_.spawn(std::move(owned)); });
}

Task<> Thread::run_remotely(TaskFunction function) {
  struct Call {
    Event ended;     // Belongs to this thread. Set on completion and on cancellation.
    Event answered;  // Belongs to the caller's thread.
  };
  const auto call = std::make_shared<Call>();
  Executor& caller = co_await strew::get_executor();
  spawn([this, call, &caller, owned = std::move(function)]() mutable -> Task<> {
    TaskScope work(executor_);
    work.spawn([&]() -> Task<> {
      co_await owned();
      caller.post([call] { call->answered.set(); });
      call->ended.set();
    });
    co_await call->ended.wait();
  });
  const ScopeExit cancel([&] {
    if (!call->answered.is_set()) executor_.post([call] { call->ended.set(); });
  });
  co_await call->answered.wait();
}

WorkerThreads::WorkerThreads(Runtime& runtime, size_t bulk_thread_count, size_t latency_thread_count)
    : runtime_(runtime) {
  STREW_CHECK(bulk_thread_count <= kMaxBulkThreadCount && latency_thread_count <= kMaxLatencyThreadCount);
  STREW_CHECK(runtime.thread_epoch_ % 2 == 0);
  runtime.bulk_thread_count_ = bulk_thread_count;
  runtime.latency_thread_count_ = latency_thread_count;
  for (const size_t index : runtime.list_worker_thread_indexes()) {
    std::unique_ptr<Thread>& thread = runtime.threads_[index];
    if (thread == nullptr)
      thread = std::make_unique<Thread>(runtime.start_worker_loop(index), index, runtime.thread_epoch_);
  }
  ++runtime.thread_epoch_;
}

WorkerThreads::~WorkerThreads() {
  ++runtime_.thread_epoch_;
  for (const size_t index : runtime_.list_worker_thread_indexes()) {
    runtime_.call_on_worker_loop(index, [&] { runtime_.get_thread(index).get_scope().cancel_all(); });
  }
  runtime_.get_main_thread().get_scope().cancel_all();
  runtime_.bulk_thread_count_ = 0;
  runtime_.latency_thread_count_ = 0;
}

}  // namespace strew
