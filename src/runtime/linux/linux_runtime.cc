#include "runtime/linux/linux_runtime.h"

#include <openssl/rand.h>
#include <poll.h>
#include <sys/signalfd.h>

#include <ctime>
#include <future>
#include <random>

#include "runtime/linux/bulk_priority_monitor.h"
#include "runtime/linux/linux_device.h"
#include "runtime/linux/linux_socket.h"
#include "runtime/linux/log_sink.h"
#include "runtime/linux/process_setup.h"

namespace strew {
namespace {

// The ring's timeout does not advance during a system suspend. This bounds how late a timer fires after one.
constexpr Duration kMaxPollTimeout = 1s;
// Linux often lets a running thread keep its core until the next tick, whatever its policy and time slice. A client
// request needs many wake-ups, so bulk threads yield (journal/design/yielding-bulk-threads.md).
constexpr Duration kBulkYieldInterval = 200us;

uint64_t generate_seed() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

}  // namespace

// A ring belongs to the thread that creates it, so the thread owns its loop.
struct LinuxRuntime::WorkerLoop {
  ~WorkerLoop() {
    executor->post([this] { should_exit.set(); });
  }

  Executor* executor = nullptr;
  Event should_exit;
  std::jthread thread;
};

Executor& LinuxRuntime::start_worker_loop(size_t thread_index) {
  WorkerLoop& loop = *(worker_loops_[thread_index] = std::make_unique<WorkerLoop>());
  const bool is_bulk = get_thread_kind(thread_index) == ThreadKind::kBulk;
  std::promise<Executor*> promise;
  std::future<Executor*> executor = promise.get_future();
  loop.thread = start_thread([&loop, thread_index, is_bulk, name = logger_.name(), policy = poll_policy_,
                              nice_increment = bulk_nice_increment_, monitor = priority_monitor_.get(),
                              started = std::move(promise)]() mutable {
    if (is_bulk) {
      configure_bulk_thread(nice_increment);
      if (monitor != nullptr) monitor->add_current_thread();
    } else {
      configure_latency_thread();
    }
    Result<std::unique_ptr<IoRing>> ring = IoRing::create();
    if (!ring) abort_on_violation(ring.error().message);
    LinuxRuntime runtime(std::move(*ring), name, thread_index);
    if (!is_bulk) runtime.poll_policy_ = policy;
    // A yield may forfeit the rest of the time slice. With a long one, any busy thread would starve this one.
    if (is_bulk && has_shortest_time_slice()) runtime.set_yield_interval(kBulkYieldInterval);
    started.set_value(&runtime);
    const auto wait_for_exit = [&]() -> Task<> { co_await loop.should_exit.wait(); };
    runtime.run_until_complete(wait_for_exit());
  });
  return *(loop.executor = executor.get());
}

void LinuxRuntime::call_on_worker_loop(size_t thread_index, Function function) {
  std::packaged_task<void()> task(std::move(function));
  const std::future<void> finished = task.get_future();
  worker_loops_[thread_index]->executor->post(std::move(task));
  finished.wait();
}

uint64_t LinuxRuntime::generate_random() {
  thread_local std::mt19937_64 generator(generate_seed());
  return generator();
}

Result<std::unique_ptr<LinuxRuntime>> LinuxRuntime::create(const std::string& name) {
  ASSIGN_OR_RETURN(std::unique_ptr<IoRing> ring, IoRing::create());
  return std::make_unique<LinuxRuntime>(std::move(ring), name);
}

LinuxRuntime::LinuxRuntime(std::unique_ptr<IoRing> ring, const std::string& name, size_t thread_index)
    : Runtime(thread_index), ring_(std::move(ring)), logger_(name, get_log_sink()) {
  scope_.spawn(run_posted_functions());
}

LinuxRuntime::~LinuxRuntime() = default;

void LinuxRuntime::enable_idle_bulk_priority(size_t process_index) {
  priority_monitor_ = std::make_unique<BulkPriorityMonitor>(process_index);
}

void LinuxRuntime::run_loop(Task<> task) {
  TaskScope scope(*this);
  scope.spawn(std::move(task));
  while (true) {
    run_until_idle();
    if (scope.get_task_count() == 0) break;
    if (iteration_observer_) iteration_observer_();
    wait_for_event();
  }
}

void LinuxRuntime::yield_processor() { std::this_thread::yield(); }

void LinuxRuntime::wait_for_event() {
  const TimePoint start_time = now();
  const TimePoint deadline = std::min(get_next_deadline(), start_time + kMaxPollTimeout);
  if (deadline <= start_time) return ring_->poll(Duration::zero());
  const Duration poll_time = poll_policy_.get_poll_time(start_time);
  const bool must_sleep =
      poll_time == 0s ||
      (!ring_->poll_without_sleeping(std::min(deadline - start_time, poll_time)) && deadline > start_time + poll_time);
  if (must_sleep) ring_->poll(deadline - now());
  poll_policy_.record_idle_period(start_time, now(), must_sleep);
}

Task<> LinuxRuntime::wait_until_readable(std::shared_ptr<void> owner, int descriptor) {
  IoRing::Request request(*ring_, std::move(owner));
  io_uring_prep_poll_add(request.allocate_entry(), descriptor, POLLIN);
  co_await request;
}

Task<> LinuxRuntime::run_posted_functions() {
  while (true) {
    co_await wait_until_readable(mailbox_, mailbox_->get_descriptor());
    for (Mailbox::Function& function : mailbox_->take_all()) function();
  }
}

Task<int> LinuxRuntime::wait_for_signal(sigset_t signals) {
  const auto source = std::make_shared<FileDescriptor>();
  while (true) {
    *source = FileDescriptor(::signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
    if (source->is_open()) break;
    // It polls while the process has no free descriptor.
    const timespec timeout{};
    if (const int signal_number = ::sigtimedwait(&signals, nullptr, &timeout); signal_number > 0)
      co_return signal_number;
    co_await sleep_for(100ms);
  }
  signalfd_siginfo signal{};
  while (::read(source->get(), &signal, sizeof(signal)) < 0) co_await wait_until_readable(source, source->get());
  co_return static_cast<int>(signal.ssi_signo);
}

std::unique_ptr<Socket> LinuxRuntime::adopt_socket(FileDescriptor socket) { return wrap_socket(std::move(socket)); }

TimePoint LinuxRuntime::now() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

void LinuxRuntime::fill_secure_random(MutableBytes destination) {
  STREW_CHECK(RAND_bytes(destination.data(), static_cast<int>(destination.size())) == 1);
}

Result<std::unique_ptr<Listener>> LinuxRuntime::listen(const std::string& address) {
  return listeners_.open_listener(*ring_, address);
}

Task<Result<std::unique_ptr<Socket>>> LinuxRuntime::connect(std::string address) {
  CO_ASSIGN_OR_RETURN(const Address parsed, parse_address(address));
  auto candidates = resolve_address(parsed, NameLookup::kDisabled);
  if (!candidates) {
    auto& loop = static_cast<LinuxRuntime&>(co_await get_executor());  // That of a bulk thread is not this object.
    const Semaphore::Permit permit = co_await loop.lookup_slots_.acquire();
    candidates =
        co_await run_on_thread(loop.mailbox_, [parsed] { return resolve_address(parsed, NameLookup::kBlocking); });
  }
  CO_RETURN_IF_ERROR(candidates);
  Result<std::unique_ptr<Socket>> socket;
  for (const SocketAddress& candidate : *candidates) {
    socket = co_await connect_socket(candidate, address);
    if (socket) break;
  }
  co_return socket;
}

Task<Result<std::unique_ptr<Device>>> LinuxRuntime::open_device(std::string path) {
  return open_linux_device(mailbox_, std::move(path), uses_device_helpers_);
}

}  // namespace strew
