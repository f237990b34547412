// The only way for other threads to reach an event loop.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "runtime/linux/file_descriptor.h"
#include "runtime/linux/thread_start.h"
#include "runtime/sync.h"

namespace strew {

// Thread-safe. It may outlive its loop; functions that are posted then are destroyed without being called.
class Mailbox {
 public:
  using Function = std::move_only_function<void()>;

  Mailbox();

  // Runs function on the loop's thread.
  void post(Function function);

  // For the loop: an eventfd that is readable when take_all() has functions to return.
  int get_descriptor() const { return event_.get(); }
  std::vector<Function> take_all();

 private:
  FileDescriptor event_;
  std::mutex mutex_;
  std::vector<Function> functions_;
};

// Runs a blocking function on a thread of its own, and waits while none can be started. Cancellation does not stop the
// thread, so function owns all that it uses.
template <std::invocable Function>
Task<std::invoke_result_t<Function>> run_on_thread(std::shared_ptr<Mailbox> mailbox, Function function) {
  struct State {
    std::optional<std::invoke_result_t<Function>> result;
    Event finished;
  };
  auto state = std::make_shared<State>();
  ThreadFunction run = [mailbox, state, function = std::move(function)]() mutable {
    state->result.emplace(function());
    mailbox->post([state = std::move(state)] { state->finished.set(); });
  };
  Result<std::jthread> thread = try_start_thread(run);
  for (; !thread; thread = try_start_thread(run)) co_await sleep_for(kThreadStartRetryDelay);
  thread->detach();
  co_await state->finished.wait();
  co_return std::move(*state->result);
}

}  // namespace strew
