#include <future>

#include "runtime/linux/process_setup.h"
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

TEST_F(LoopTest, ReceivesASignalThatArrivesWhileItWaits) {
  const sigset_t signals = block_signals({SIGUSR2});
  runtime->get_mailbox()->post([] { ::raise(SIGUSR2); });
  EXPECT_EQ(run(runtime->wait_for_signal(signals)), SIGUSR2);
}

}  // namespace
}  // namespace strew
