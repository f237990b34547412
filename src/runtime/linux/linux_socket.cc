#include "runtime/linux/linux_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/stat.h>

#include <array>
#include <thread>

#include "base/scope_exit.h"
#include "runtime/linux/file_descriptor.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/socket_peer.h"

namespace strew {
namespace {

// A connection is closed when its peer has answered no keepalive probe, or accepted no sent byte, for this long.
constexpr int kPeerTimeoutMs = 30'000;
constexpr int kKeepaliveIdleSeconds = 10;
constexpr int kKeepaliveIntervalSeconds = 5;

constexpr uint32_t kMaxReceivesPerPoll = 8;
constexpr Duration kAcceptRetryDelay = 50ms;

void set_option(const FileDescriptor& socket, int level, int option, int value) {
  ::setsockopt(socket.get(), level, option, &value, sizeof(value));
}

// BBR spaces the segments of each send with timers, which adds interrupts and delay on a fast network.
void replace_paced_congestion_control(const FileDescriptor& socket) {
  std::array<char, 16> current{};
  socklen_t size = current.size();
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, current.data(), &size);
  if (std::string_view(current.data(), 3) != "bbr") return;
  // Reno is always permitted.
  for (const std::string_view name : {"cubic", "reno"}) {
    if (::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0) return;
  }
}

// Accepted sockets inherit these options from their listener.
Result<FileDescriptor> create_socket(const SocketAddress& address) {
  FileDescriptor socket(::socket(address.storage.ss_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) return make_system_error(ErrorCode::kUnavailable, "create", "a socket");
  if (address.storage.ss_family == AF_UNIX) return socket;
  replace_paced_congestion_control(socket);
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, kPeerTimeoutMs);
  return socket;
}

// Unlike TCP, a unix socket does not grow its buffer, and at the default size a reply of 1 MiB takes several wake-ups.
void enlarge_unix_send_buffer(const FileDescriptor& socket) {
  int domain = 0;
  socklen_t size = sizeof(domain);
  ::getsockopt(socket.get(), SOL_SOCKET, SO_DOMAIN, &domain, &size);
  if (domain == AF_UNIX) set_option(socket, SOL_SOCKET, SO_SNDBUF, kMiB);
}

// The ring copies for all sockets together, at the end of a loop iteration. A bulk thread moves megabytes in one, which
// would leave the processor's cache between the cipher and the kernel, so it makes its own system calls.
bool is_on_bulk_thread() { return Executor::get_current_thread_kind() == ThreadKind::kBulk; }

// An offloaded operation never waits for the peer, because it would hold its thread, and could miss a cancellation.
// After EAGAIN the caller repeats it without an offload.
void offload_without_waiting(IoRing& ring, io_uring_sqe& entry, size_t size_bytes) {
  ring.offload_large_copy(entry, size_bytes);
  if ((entry.flags & IOSQE_ASYNC) != 0) entry.msg_flags |= MSG_DONTWAIT;
}

class LinuxSocket final : public Socket {
 public:
  explicit LinuxSocket(FileDescriptor socket) : socket_(std::make_shared<FileDescriptor>(std::move(socket))) {}

  Task<Result<size_t>> receive(Buffer destination) override {
    return is_on_bulk_thread() ? receive_directly(std::move(destination))
                               : receive_through_ring(std::move(destination));
  }

  // One at a time, and only when the thread has consumed the previous one, so that one buffer stays in the cache.
  Task<Result<size_t>> receive_directly(Buffer destination) {
    IoRing& ring = get_ring(co_await get_executor());
    is_interrupted_ = is_detached();
    while (!is_interrupted_) {
      if (was_drained_ || ++direct_receive_count_ % kMaxReceivesPerPoll == 0) {
        IoRing::Request request(ring, socket_);
        io_uring_prep_poll_add(request.allocate_entry(), socket_->get(), POLLIN);
        receive_request_ = &request;
        const ScopeExit end_poll([&] { receive_request_ = nullptr; });
        if (co_await request == -ECANCELED) break;
      }
      const Semaphore::Permit lock = co_await ring.get_receive_mutex().acquire();
      co_await defer_until_idle();
      const ssize_t result = ::recv(socket_->get(), destination.data(), destination.size(), MSG_DONTWAIT);
      was_drained_ = std::cmp_less(result, destination.size());
      if (result > 0) co_return result;
      if (result == 0) co_return make_error(ErrorCode::kClosed, "the peer closed the connection");
      if (errno != EAGAIN) co_return record_failure("receive from", errno);
    }
    co_return make_error(ErrorCode::kTimeout, "the receive was interrupted");
  }

  Task<Result<size_t>> receive_through_ring(Buffer destination) {
    IoRing& ring = get_ring(co_await get_executor());
    IoRing::Request request(ring, socket_);
    request->buffers.push_back(destination);
    receive_request_ = &request;
    const ScopeExit end_receive([&] { receive_request_ = nullptr; });
    is_interrupted_ = is_detached();
    int result = -EAGAIN;
    for (bool polls_first = was_drained_; result == -EAGAIN && !is_interrupted_; polls_first = true) {
      io_uring_sqe* entry = request.allocate_entry();
      io_uring_prep_recv(entry, socket_->get(), destination.data(), destination.size(), 0);
      if (polls_first) {
        entry->ioprio |= IORING_RECVSEND_POLL_FIRST;
      } else {
        offload_without_waiting(ring, *entry, destination.size());
      }
      result = co_await request;
    }
    if (result == -ECANCELED || result == -EAGAIN)
      co_return make_error(ErrorCode::kTimeout, "the receive was interrupted");
    if (result == 0) co_return make_error(ErrorCode::kClosed, "the peer closed the connection");
    if (result < 0) co_return record_failure("receive from", -result);
    was_drained_ = static_cast<size_t>(result) < destination.size();
    co_return result;
  }

  void interrupt_receive() override {
    is_interrupted_ = true;
    if (receive_request_ != nullptr) receive_request_->interrupt();
  }

  void detach_stream(const std::shared_ptr<BufferChain>& unsent) override {
    unsent_ = unsent;
    interrupt_receive();
    if (send_request_ != nullptr) send_request_->interrupt();
  }

  Task<Result<>> send(BufferChain data) override {
    const size_t size = get_total_size(data);
    IoRing& ring = get_ring(co_await get_executor());
    IoRing::Request request(ring, socket_);
    request->buffers = std::move(data);
    send_request_ = &request;
    const ScopeExit end_send([&] { send_request_ = nullptr; });
    bool is_full = false;
    for (size_t offset = 0; offset < size;) {
      if (is_detached()) {
        std::ranges::move(slice_chain(request->buffers, offset, size - offset), std::back_inserter(*unsent_));
        break;
      }
      request->describe_buffers(offset);
      if (is_on_bulk_thread() && offset == 0) {
        const ssize_t sent_bytes = ::sendmsg(socket_->get(), &request->message, MSG_NOSIGNAL | MSG_DONTWAIT);
        if (sent_bytes < 0 && errno != EAGAIN) co_return record_failure("send to", errno);
        offset = std::max<ssize_t>(sent_bytes, 0);
        if (offset > 0) continue;
      }
      io_uring_sqe* entry = request.allocate_entry();
      io_uring_prep_sendmsg(entry, socket_->get(), &request->message, MSG_NOSIGNAL);
      if (!is_full) offload_without_waiting(ring, *entry, size - offset);
      const int result = co_await request;
      is_full = result == -EAGAIN;
      if (is_full || (is_detached() && (result == -ECANCELED || result == -EINTR))) continue;
      if (result <= 0) co_return record_failure("send to", -result);
      offset += result;
    }
    co_return {};
  }

  int get_descriptor() const override { return socket_->get(); }
  bool is_local() const override { return has_local_peer(get_descriptor()); }
  PeerState get_peer_state() const override {
    if (is_peer_unreachable_) return PeerState::kUnreachable;
    if (!has_connection_ended(get_descriptor())) return PeerState::kConnected;
    // If no send or receive was pending at a timeout, only SO_ERROR distinguishes it from a close.
    int error_number = 0;
    socklen_t size_bytes = sizeof(error_number);
    ::getsockopt(get_descriptor(), SOL_SOCKET, SO_ERROR, &error_number, &size_bytes);
    if (error_number != 0) record_error_number(error_number);
    return is_peer_unreachable_ ? PeerState::kUnreachable : PeerState::kClosed;
  }
  std::string get_peer_identity() const override { return identify_peer(get_descriptor()); }

 private:
  bool is_detached() const { return unsent_ != nullptr; }
  void record_error_number(int error_number) const {
    is_peer_unreachable_ |= error_number != ECONNRESET && error_number != EPIPE;
  }
  std::unexpected<Error> record_failure(const char* operation, int error_number) {
    record_error_number(error_number);
    return make_system_error(ErrorCode::kUnavailable, operation, "the peer", error_number);
  }

  std::shared_ptr<FileDescriptor> socket_;
  IoRing::Request* receive_request_ = nullptr;
  IoRing::Request* send_request_ = nullptr;
  std::shared_ptr<BufferChain> unsent_;
  mutable bool is_peer_unreachable_ = false;
  uint32_t direct_receive_count_ = 0;
  bool is_interrupted_ = false;
  bool was_drained_ = false;  // The last receive emptied the socket, so an attempt before polling would be wasted.
};

// Removes the socket file at path if no process listens on it. Other kinds of file stay.
void remove_stale_socket(const std::string& path, const SocketAddress& address) {
  struct stat status{};
  if (::lstat(path.c_str(), &status) != 0 || !S_ISSOCK(status.st_mode)) return;
  const FileDescriptor probe(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (::connect(probe.get(), address.get(), address.size) != 0 && errno == ECONNREFUSED) ::unlink(path.c_str());
}

}  // namespace

std::unique_ptr<Socket> wrap_socket(FileDescriptor socket) { return std::make_unique<LinuxSocket>(std::move(socket)); }

class ListenerTable::LinuxListener final : public Listener {
 public:
  LinuxListener(ListenerTable& table, IoRing& ring, FileDescriptor socket, const std::string& address)
      : table_(table),
        ring_(ring),
        socket_(std::make_shared<FileDescriptor>(std::move(socket))),
        entry_(table.listeners_.emplace(address, this)) {}
  LinuxListener(const LinuxListener&) = delete;
  LinuxListener& operator=(const LinuxListener&) = delete;
  // Frees the address at once, although a cancelled accept still holds the descriptor.
  ~LinuxListener() override {
    ::shutdown(socket_->get(), SHUT_RDWR);
    table_.listeners_.erase(entry_);
  }

  // A shortage of descriptors or memory is returned after a delay, since the next attempt would fail at once too.
  Task<Result<std::unique_ptr<Socket>>> accept() override {
    IoRing::Request request(ring_, socket_);
    request->returns_descriptor = true;
    request_ = &request;
    const ScopeExit end_accept([&] { request_ = nullptr; });
    while (true) {
      while (table_.is_paused(entry_->first)) co_await table_.resumed_.wait();
      int result = accept_queued_connection();
      if (result < 0) {
        direct_accept_count_ = 0;
        io_uring_prep_accept(request.allocate_entry(), socket_->get(), nullptr, nullptr, SOCK_CLOEXEC);
        result = co_await request;
      }
      if (result >= 0) {
        FileDescriptor socket(result);
        enlarge_unix_send_buffer(socket);
        co_return std::make_unique<LinuxSocket>(std::move(socket));
      }
      if (result == -ECONNABORTED || result == -ECANCELED) continue;
      co_await sleep_for(kAcceptRetryDelay);
      co_return make_system_error(ErrorCode::kUnavailable, "accept", "a connection", -result);
    }
  }

  void interrupt_accept() {
    if (request_ != nullptr) request_->interrupt();
  }
  int get_descriptor() const { return socket_->get(); }

 private:
  static constexpr size_t kMaxDirectAcceptCount = 1024;

  // The ring accepts one connection per iteration of the loop. A busy loop would then reach each connection of a long
  // queue only after its client has given up (journal/bugs/busy-leader-accepted-no-connection.md). Returns -1 if none
  // is queued. Nothing else accepts from this socket, so the call does not block.
  int accept_queued_connection() {
    pollfd entry{.fd = socket_->get(), .events = POLLIN};
    if (++direct_accept_count_ > kMaxDirectAcceptCount || ::poll(&entry, 1, 0) != 1 || entry.revents != POLLIN)
      return -1;
    return ::accept4(socket_->get(), nullptr, nullptr, SOCK_CLOEXEC);
  }

  size_t direct_accept_count_ = 0;  // Since the last suspension.
  ListenerTable& table_;
  IoRing& ring_;
  std::shared_ptr<FileDescriptor> socket_;
  std::multimap<std::string, LinuxListener*>::iterator entry_;
  IoRing::Request* request_ = nullptr;
};

void ListenerTable::pause_listeners(std::string exempt_address) {
  exempt_address_ = std::move(exempt_address);
  for (const auto& [address, listener] : listeners_) {
    if (is_paused(address)) listener->interrupt_accept();
  }
}

void ListenerTable::resume_listeners() {
  exempt_address_.reset();
  resumed_.notify_all();
}

std::map<std::string, int> ListenerTable::list_paused_descriptors() const {
  std::map<std::string, int> descriptors;
  for (const auto& [address, listener] : listeners_) {
    if (is_paused(address)) descriptors[address] = listener->get_descriptor();
  }
  return descriptors;
}

Result<std::unique_ptr<Listener>> ListenerTable::open_listener(IoRing& ring, const std::string& address) {
  if (auto inherited = inherited_sockets_.extract(address)) {
    return std::make_unique<LinuxListener>(*this, ring, std::move(inherited.mapped()), address);
  }
  ASSIGN_OR_RETURN(const Address parsed, parse_address(address));
  ASSIGN_OR_RETURN(const std::vector<SocketAddress> candidates, resolve_address(parsed, NameLookup::kBlocking));
  const SocketAddress& target = candidates.front();
  ASSIGN_OR_RETURN(FileDescriptor socket, create_socket(target));
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  for (Duration elapsed{};; elapsed += kReleasePollInterval) {
    if (parsed.is_unix()) remove_stale_socket(parsed.unix_path, target);
    if (::bind(socket.get(), target.get(), target.size) == 0) break;
    if (errno != EADDRINUSE || elapsed >= kReleaseTimeout) {
      return make_system_error(ErrorCode::kUnavailable, "listen on", address);
    }
    std::this_thread::sleep_for(kReleasePollInterval);
  }
  if (::listen(socket.get(), SOMAXCONN) != 0) return make_system_error(ErrorCode::kUnavailable, "listen on", address);
  return std::make_unique<LinuxListener>(*this, ring, std::move(socket), address);
}

Task<Result<std::unique_ptr<Socket>>> connect_socket(SocketAddress address, std::string name) {
  struct Attempt {
    FileDescriptor socket;
    SocketAddress address;
  };
  CO_ASSIGN_OR_RETURN(FileDescriptor socket, create_socket(address));
  enlarge_unix_send_buffer(socket);
  const auto attempt = std::make_shared<Attempt>(std::move(socket), address);
  IoRing::Request request(get_ring(co_await get_executor()), attempt);
  io_uring_prep_connect(request.allocate_entry(), attempt->socket.get(), attempt->address.get(), address.size);
  const int result = co_await request;
  if (result < 0) co_return make_system_error(ErrorCode::kUnavailable, "connect to", name, -result);
  co_return std::make_unique<LinuxSocket>(std::move(attempt->socket));
}

}  // namespace strew
