#include <sys/resource.h>

#include <future>

#include "runtime/linux/process_setup.h"
#include "runtime/thread.h"
#include "tests/unit/runtime/linux/linux_fixture.h"

namespace strew {
namespace {

using LoopTest = LinuxTest;

TEST_F(LoopTest, TimerDoesNotFireEarly) {
  const TimePoint deadline = runtime->now() + 1500us;
  run_for(1500us);
  EXPECT_GE(runtime->now(), deadline);
}

TEST_F(LoopTest, ReturnsTheResultOfAnotherThread) {
  EXPECT_NE(run(run_on_thread(runtime->get_mailbox(), [] { return std::this_thread::get_id(); })),
            std::this_thread::get_id());
}

TEST_F(LoopTest, ThreadOfACancelledTaskMayOutliveTheRuntime) {
  std::promise<void> release;
  const std::weak_ptr<Mailbox> mailbox = runtime->get_mailbox();
  TaskScope(*runtime).spawn(run_on_thread(runtime->get_mailbox(), [released = release.get_future()] {
    released.wait();
    return 1;
  }));
  runtime.reset();
  EXPECT_FALSE(mailbox.expired());
  release.set_value();
  while (!mailbox.expired()) std::this_thread::yield();
}

TEST_F(LoopTest, NiceIncrementAppliesOnlyToBulkThreads) {
  const int initial_nice = ::getpriority(PRIO_PROCESS, 0);
  runtime->set_bulk_nice_increment(3);
  const WorkerThreads threads(*runtime, 1, 1);
  const auto get_nice = []() -> Task<int> { co_return ::getpriority(PRIO_PROCESS, 0); };
  EXPECT_EQ(run(runtime->choose_bulk_thread().run(get_nice)), std::min(initial_nice + 3, 19));
  EXPECT_EQ(run(runtime->get_thread(kFirstLatencyThreadIndex).run(get_nice)), initial_nice);
  EXPECT_EQ(run(get_nice()), initial_nice);
}

TEST_F(LoopTest, ReceivesASignalThatArrivesWhileItWaits) {
  const sigset_t signals = block_signals({SIGUSR2});
  runtime->get_mailbox()->post([] { ::raise(SIGUSR2); });
  EXPECT_EQ(run(runtime->wait_for_signal(signals)), SIGUSR2);
}

}  // namespace
}  // namespace strew
