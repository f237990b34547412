// One io_uring instance, used by the thread that created it.
//
// Invariants:
// - An IoOperation owns all that the kernel may touch, and is freed only after its completion, even if it was
//   cancelled.
// - That includes the file descriptor, so a queued entry never refers to a number that was closed and reused.
#pragma once

#include <liburing.h>
#include <sys/socket.h>

#include <memory>
#include <optional>

#include "base/buffer.h"
#include "runtime/sync.h"

namespace strew {

struct IoOperation {
  // Points vectors and message at the bytes of buffers from offset on, in at most IOV_MAX pieces.
  void describe_buffers(size_t offset);

  std::shared_ptr<void> owner;  // Holds the file descriptor and the semaphore of permit.
  Semaphore::Permit permit;
  BufferChain buffers;
  absl::InlinedVector<iovec, 8> vectors;
  msghdr message{};
  bool returns_descriptor = false;  // A result that nobody awaits must be closed.

  Waiter* waiter = nullptr;  // Null once cancelled.
  std::optional<int> result;
};

class IoRing {
 public:
  // An operation in a coroutine frame. It may be submitted repeatedly, and destruction cancels it.
  class Request {
   public:
    Request(IoRing& ring, std::shared_ptr<void> owner) : ring_(ring), operation_(std::make_unique<IoOperation>()) {
      operation_->owner = std::move(owner);
    }
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request();

    IoOperation* operator->() const { return operation_.get(); }

    // The caller prepares the returned entry and then awaits this request, which returns a count or a negated errno.
    io_uring_sqe* allocate_entry() { return entry_ = ring_.allocate_entry(); }

    // Makes the awaited operation give -ECANCELED, unless it has completed.
    void interrupt() { ring_.submit_cancellation(operation_.get()); }

    static bool await_ready() { return false; }
    template <typename Promise>
    void await_suspend(std::coroutine_handle<Promise> caller) {
      waiter_.bind(caller);
      operation_->waiter = &waiter_;
      operation_->result.reset();
      io_uring_sqe_set_data(entry_, operation_.get());
    }
    int await_resume() {
      operation_->waiter = nullptr;
      return operation_->result.value_or(-ECANCELED);
    }

   private:
    IoRing& ring_;
    std::unique_ptr<IoOperation> operation_;
    io_uring_sqe* entry_ = nullptr;
    Waiter waiter_;
  };

  static Result<std::unique_ptr<IoRing>> create();
  IoRing(const IoRing&) = delete;
  IoRing& operator=(const IoRing&) = delete;
  ~IoRing();

  // Submits the queued entries, waits up to timeout for a completion, and wakes the waiters of all completions.
  void poll(Duration timeout);
  // As poll, but yields the core instead of sleeping. Returns whether there was a completion.
  bool poll_without_sleeping(Duration timeout);
  // As poll without waiting, if the kernel has flagged a completion. It does not count as a poll.
  void poll_if_ready();
  uint64_t get_poll_count() const { return poll_count_; }

  // Held by the socket of this thread that is about to receive without the ring.
  Semaphore& get_receive_mutex() { return receive_mutex_; }

  // Raises the limit on kernel worker threads for file I/O.
  void add_worker_capacity(unsigned worker_count);

  // Lets this many kernel worker threads copy large messages to and from sockets, on the cores of the calling thread.
  void set_copy_thread_count(unsigned thread_count);
  // Moves a socket operation of size_bytes to such a thread, unless it is small or the first large one since the last
  // poll. So a loop that keeps up wakes no thread.
  void offload_large_copy(io_uring_sqe& entry, size_t size_bytes);

 private:
  IoRing() = default;

  io_uring_sqe* allocate_entry();
  void cancel(std::unique_ptr<IoOperation> operation);
  void submit_cancellation(IoOperation* operation);
  bool has_flagged_completions() const;
  void reap_completions();

  io_uring ring_{};
  Semaphore receive_mutex_{1};
  bool is_open_ = false;
  size_t cancelled_count_ = 0;  // Operations that belong to the ring until they complete.
  uint64_t poll_count_ = 0;
  unsigned worker_limit_ = 0;
  bool has_copy_threads_ = false;
  uint64_t inline_copy_poll_count_ = UINT64_MAX;
};

}  // namespace strew
