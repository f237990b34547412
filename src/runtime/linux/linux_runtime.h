// The production Runtime: one event loop on io_uring, with one io_uring_enter call per iteration.
//
// It belongs to the thread that created its ring, and outlives all its sockets, devices and tasks.
#pragma once

#include <csignal>
#include <initializer_list>

#include "runtime/linux/address.h"
#include "runtime/linux/io_ring.h"
#include "runtime/linux/linux_socket.h"
#include "runtime/linux/mailbox.h"
#include "runtime/linux/poll_policy.h"
#include "runtime/runtime.h"
#include "runtime/task_scope.h"

namespace strew {

class BulkPriorityMonitor;

class LinuxRuntime : public Runtime {
 public:
  // name appears in log lines, which go to standard error.
  static Result<std::unique_ptr<LinuxRuntime>> create(const std::string& name);
  LinuxRuntime(std::unique_ptr<IoRing> ring, const std::string& name, size_t thread_index = 0);
  ~LinuxRuntime() override;

  // Runs the loop until task has finished.
  template <typename T>
  T run_until_complete(Task<T> task) {
    if constexpr (std::is_void_v<T>) {
      run_loop(std::move(task));
    } else {
      std::optional<T> result;
      const auto store_result = [&]() -> Task<> { result.emplace(co_await task); };
      run_loop(store_result());
      return std::move(*result);
    }
  }

  // Under load, the loop polls for up to this long before it sleeps, and so do the latency threads that start later.
  // The default of 0 disables polling.
  void set_busy_poll_time(Duration time) { poll_policy_ = PollPolicy(time); }
  void set_copy_thread_count(unsigned thread_count) { ring_->set_copy_thread_count(thread_count); }
  // Lowers the priority of the bulk threads that start later.
  void set_bulk_nice_increment(int increment) { bulk_nice_increment_ = increment; }
  // Starts a BulkPriorityMonitor for the bulk threads that start later.
  void enable_idle_bulk_priority(size_t process_index);
  // Requires that this program handles kDeviceHelperCommand.
  void enable_device_helpers() { uses_device_helpers_ = true; }
  // For profiling. The loop calls observer once in each iteration.
  void set_iteration_observer(Function observer) { iteration_observer_ = std::move(observer); }

  // For other threads to post functions to this loop.
  const std::shared_ptr<Mailbox>& get_mailbox() const { return mailbox_; }

  // Takes over a connection from another runtime.
  std::unique_ptr<Socket> adopt_socket(FileDescriptor socket);

  // Returns the next of signals that arrives. They must be blocked in all threads: see block_signals.
  Task<int> wait_for_signal(sigset_t signals);

  IoRing& get_ring() { return *ring_; }
  ListenerTable& get_listeners() { return listeners_; }

  TimePoint now() final;
  void post(Function function) final { mailbox_->post(std::move(function)); }
  uint64_t generate_random() final;
  void fill_secure_random(MutableBytes destination) final;
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override;
  Task<Result<std::unique_ptr<Socket>>> connect(std::string address) override;
  Task<Result<std::unique_ptr<Device>>> open_device(std::string path) override;
  spdlog::logger& get_logger() final { return logger_; }

 private:
  struct WorkerLoop;

  Executor& start_worker_loop(size_t thread_index) final;
  void call_on_worker_loop(size_t thread_index, Function function) final;
  void poll_ready_io() final { ring_->poll_if_ready(); }
  void yield_processor() final;
  void run_loop(Task<> task);
  // Returns after a completion or at the next timer.
  void wait_for_event();
  Task<> wait_until_readable(std::shared_ptr<void> owner, int descriptor);
  Task<> run_posted_functions();

  std::unique_ptr<IoRing> ring_;
  std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  spdlog::logger logger_;
  ListenerTable listeners_;
  PollPolicy poll_policy_;
  int bulk_nice_increment_ = 0;
  bool uses_device_helpers_ = false;
  Function iteration_observer_;
  Semaphore lookup_slots_{4};  // Bounds the threads that resolve host names.
  TaskScope scope_{*this};
  std::array<std::unique_ptr<WorkerLoop>, kMaxThreadCount> worker_loops_;  // By thread index.
  std::unique_ptr<BulkPriorityMonitor> priority_monitor_;                  // May be null. It ends before the threads.
};

// The executor of every task that uses a socket or device of a LinuxRuntime is one too.
inline IoRing& get_ring(Executor& executor) { return static_cast<LinuxRuntime&>(executor).get_ring(); }

}  // namespace strew
