#include "runtime/thread.h"

#include "base/scope_exit.h"

namespace strew {

// A function that was posted for an earlier BulkThreads may refer to destroyed objects.
void Thread::spawn(TaskFunction function) {
  executor_.post([this, epoch = epoch_.load(), owned = std::move(function)]() mutable {
    if (epoch % 2 == 1 && epoch == epoch_) scope_.spawn(std::move(owned));
  });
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

BulkThreads::BulkThreads(Runtime& runtime, size_t thread_count) : runtime_(runtime) {
  STREW_CHECK(thread_count < kMaxThreadCount && runtime.thread_epoch_ % 2 == 0);
  for (size_t index = 1; index <= thread_count; ++index) {
    std::unique_ptr<Thread>& thread = runtime.threads_[index];
    if (thread == nullptr) thread = std::make_unique<Thread>(runtime.start_bulk_loop(index), runtime.thread_epoch_);
  }
  runtime.bulk_thread_count_ = thread_count;
  ++runtime.thread_epoch_;
}

BulkThreads::~BulkThreads() {
  ++runtime_.thread_epoch_;
  for (size_t index = 1; index <= runtime_.bulk_thread_count_; ++index) {
    runtime_.call_on_bulk_loop(index, [&] { runtime_.get_thread(index).get_scope().cancel_all(); });
  }
  runtime_.get_main_thread().get_scope().cancel_all();
  runtime_.bulk_thread_count_ = 0;
}

}  // namespace strew
