#include "runtime/linux/io_ring.h"

#include <array>
#include <climits>
#include <thread>

#include "runtime/linux/file_descriptor.h"

namespace strew {
namespace {

// 32 KiB of kernel memory per process. A full submission queue costs one more system call, and the kernel keeps
// completions that overflow.
constexpr unsigned kSubmissionEntryCount = 256;
constexpr unsigned kCompletionEntryCount = 1024;

constexpr Duration kDrainTimeout = 1s;
// Above the largest buffer of a StreamReader, whose receives are mostly short.
constexpr size_t kMinOffloadedBytes = 260 * kKiB;

void discard_result(const IoOperation& operation) {
  if (operation.returns_descriptor && operation.result && *operation.result >= 0) ::close(*operation.result);
}

void check_enter_result(int result) {
  STREW_CHECK(result >= 0 || result == -ETIME || result == -EINTR || result == -EAGAIN || result == -EBUSY);
}

}  // namespace

void IoOperation::describe_buffers(size_t offset) {
  vectors.clear();
  for (const Buffer& piece : buffers) {
    if (offset >= piece.size()) {
      offset -= piece.size();
      continue;
    }
    vectors.push_back({piece.data() + offset, piece.size() - offset});
    offset = 0;
    if (vectors.size() == IOV_MAX) break;
  }
  message.msg_iov = vectors.data();
  message.msg_iovlen = vectors.size();
}

IoRing::Request::~Request() {
  if (operation_->waiter == nullptr) return;
  if (operation_->result) {
    discard_result(*operation_);
  } else {
    ring_.cancel(std::move(operation_));
  }
}

Result<std::unique_ptr<IoRing>> IoRing::create() {
  std::unique_ptr<IoRing> ring(new IoRing);
  io_uring_params parameters{};
  parameters.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_TASKRUN_FLAG |
                     IORING_SETUP_SUBMIT_ALL | IORING_SETUP_CQSIZE;
  parameters.cq_entries = kCompletionEntryCount;
  const int result = io_uring_queue_init_params(kSubmissionEntryCount, &ring->ring_, &parameters);
  if (result < 0) {
    return make_system_error(ErrorCode::kUnavailable, "set up",
                             "io_uring (it needs Linux 6.1 or later, and no seccomp filter or sysctl against it)",
                             -result);
  }
  ring->is_open_ = true;
  return ring;
}

// Operations on a hung device are leaked, because the kernel may still write to their buffers.
IoRing::~IoRing() {
  if (!is_open_) return;
  const auto deadline = std::chrono::steady_clock::now() + kDrainTimeout;
  while (cancelled_count_ > 0 && std::chrono::steady_clock::now() < deadline) poll(kDrainTimeout);
  io_uring_queue_exit(&ring_);
}

void IoRing::poll(Duration timeout) {
  ++poll_count_;
  if (timeout <= Duration::zero()) {
    check_enter_result(io_uring_submit_and_get_events(&ring_));
  } else {
    __kernel_timespec limit{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
    io_uring_cqe* first_completion = nullptr;
    check_enter_result(io_uring_submit_and_wait_timeout(&ring_, &first_completion, 1, &limit, nullptr));
  }
  reap_completions();
}

bool IoRing::poll_without_sleeping(Duration timeout) {
  ++poll_count_;
  check_enter_result(io_uring_submit_and_get_events(&ring_));
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (io_uring_cq_ready(&ring_) == 0) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::yield();
    if (has_flagged_completions()) check_enter_result(io_uring_get_events(&ring_));
  }
  reap_completions();
  return true;
}

void IoRing::poll_if_ready() {
  if (!has_flagged_completions()) return;
  check_enter_result(io_uring_submit_and_get_events(&ring_));
  reap_completions();
}

bool IoRing::has_flagged_completions() const {
  return (IO_URING_READ_ONCE(*ring_.sq.kflags) & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0;
}

void IoRing::add_worker_capacity(unsigned worker_count) {
  worker_limit_ += worker_count;
  std::array<unsigned, 2> limits{worker_limit_, 0};  // 0 leaves the limit for sockets unchanged.
  io_uring_register_iowq_max_workers(&ring_, limits.data());
}

// Without an affinity of their own, the workers would ignore that of the process.
void IoRing::set_copy_thread_count(unsigned thread_count) {
  cpu_set_t cores{};
  std::array<unsigned, 2> limits{0, thread_count};
  has_copy_threads_ = thread_count > 0 && ::sched_getaffinity(0, sizeof(cores), &cores) == 0 && CPU_COUNT(&cores) > 1 &&
                      io_uring_register_iowq_aff(&ring_, sizeof(cores), &cores) == 0 &&
                      io_uring_register_iowq_max_workers(&ring_, limits.data()) == 0;
}

void IoRing::offload_large_copy(io_uring_sqe& entry, size_t size_bytes) {
  if (!has_copy_threads_ || size_bytes < kMinOffloadedBytes) return;
  if (std::exchange(inline_copy_poll_count_, poll_count_) == poll_count_) entry.flags |= IOSQE_ASYNC;
}

io_uring_sqe* IoRing::allocate_entry() {
  io_uring_sqe* entry = nullptr;
  while ((entry = io_uring_get_sqe(&ring_)) == nullptr) check_enter_result(io_uring_submit(&ring_));
  return entry;
}

void IoRing::cancel(std::unique_ptr<IoOperation> operation) {
  operation->waiter = nullptr;
  ++cancelled_count_;
  submit_cancellation(operation.release());
}

// The address may be reused before the kernel sees the cancellation, but only by an entry that is queued behind it.
void IoRing::submit_cancellation(IoOperation* operation) {
  io_uring_sqe* entry = allocate_entry();
  io_uring_prep_cancel(entry, operation, 0);
  io_uring_sqe_set_data(entry, nullptr);
  io_uring_sqe_set_flags(entry, IOSQE_CQE_SKIP_SUCCESS);
}

void IoRing::reap_completions() {
  unsigned head = 0;
  unsigned completion_count = 0;
  io_uring_cqe* completion = nullptr;
  io_uring_for_each_cqe(&ring_, head, completion) {
    ++completion_count;
    auto* operation = static_cast<IoOperation*>(io_uring_cqe_get_data(completion));
    if (operation == nullptr) continue;
    operation->result = completion->res;
    if (operation->waiter != nullptr) {
      operation->waiter->wake();
    } else {
      discard_result(*std::unique_ptr<IoOperation>(operation));
      --cancelled_count_;
    }
  }
  io_uring_cq_advance(&ring_, completion_count);
}

}  // namespace strew
