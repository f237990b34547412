#include "cli/http_listener.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <future>

#include "base/scope_exit.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/stream.h"
#include "runtime/tls/tls_socket.h"

namespace strew {
namespace {

constexpr size_t kWorkerCount = 16;
constexpr size_t kMaxConnectionCount = 1024;
constexpr size_t kMaxHeaderBytes = 32 * kKiB;
constexpr size_t kMaxUnsentBytes = 512 * kMiB;
constexpr size_t kSendSliceBytes = 256 * kKiB;
// For receiving a request, and for sending each slice of its response.
constexpr Duration kClientTimeout = 10s;
constexpr Duration kLogInterval = 10s;
constexpr std::string_view kHeaderEnd = "\r\n\r\n";

class MemoryStream final : public httplib::Stream {
 public:
  MemoryStream(std::string_view input, std::string& output, std::string_view peer_host)
      : input_(input), output_(output), peer_host_(peer_host) {}

  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  ssize_t read(char* destination, size_t size) override {
    const size_t copied_bytes = input_.copy(destination, size);
    input_.remove_prefix(copied_bytes);
    return static_cast<ssize_t>(copied_bytes);
  }
  ssize_t write(const char* source, size_t size) override {
    output_.append(source, size);
    return static_cast<ssize_t>(size);
  }
  void get_remote_ip_and_port(std::string& ip, int& /*port*/) const override { ip = peer_host_; }
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return INVALID_SOCKET; }

 private:
  std::string_view input_;
  std::string& output_;
  std::string_view peer_host_;
};

// header is in lower case and ends with kHeaderEnd. Returns an empty string for an absent field.
std::string find_header_value(const std::string& header, const std::string& name) {
  const std::string prefix = "\r\n" + name + ":";
  const size_t index = header.find(prefix);
  if (index == std::string::npos) return {};
  const size_t value_index = index + prefix.size();
  return header.substr(value_index, header.find("\r\n", value_index) - value_index);
}

// Finds only the end of the request. The router validates it.
Task<Result<std::string>> receive_request(Socket& socket) {
  StreamReader reader(socket);
  size_t end_index = std::string_view::npos;
  while (end_index == std::string_view::npos) {
    const size_t searched_bytes = reader.get_buffered().size();
    CO_RETURN_IF_ERROR(co_await reader.fill(searched_bytes + 1));
    const std::string_view text = to_string_view(reader.get_buffered()).substr(0, kMaxHeaderBytes);
    end_index = text.find(kHeaderEnd, searched_bytes - std::min(searched_bytes, kHeaderEnd.size()));
    const bool is_oversized = end_index == std::string_view::npos && text.size() == kMaxHeaderBytes;
    if (is_oversized || !absl::ascii_isupper(text.front())) co_return std::string(text);
  }
  std::string header(to_string_view(reader.get_buffered().first(end_index + kHeaderEnd.size())));
  absl::AsciiStrToLower(&header);
  size_t body_bytes = 0;
  if (!absl::SimpleAtoi(find_header_value(header, "content-length"), &body_bytes) ||
      body_bytes > HttpListener::kMaxBodyBytes) {
    body_bytes = 0;
  }
  if (body_bytes > 0 && find_header_value(header, "expect").contains("100-continue")) {
    CO_RETURN_IF_ERROR(co_await socket.send({Buffer::copy_from(to_bytes("HTTP/1.1 100 Continue\r\n\r\n"))}));
  }
  CO_RETURN_IF_ERROR(co_await reader.fill(header.size() + body_bytes));
  co_return std::string(to_string_view(reader.get_buffered().first(header.size() + body_bytes)));
}

// Closing a socket that has unread input resets the connection, which may discard the response.
Task<Result<>> wait_for_peer_close(Socket& transport) {
  ::shutdown(transport.get_descriptor(), SHUT_WR);
  const Buffer discarded = Buffer::allocate(kBlockBytes);
  while (true) CO_RETURN_IF_ERROR(co_await transport.receive(discarded));
}

class HttpConnectionSet {
 public:
  HttpConnectionSet(LinuxRuntime& runtime, std::optional<TlsContext> tls_context, HttpRouter& router)
      : runtime_(runtime), tls_context_(std::move(tls_context)), router_(router), connections_(runtime) {}
  HttpConnectionSet(const HttpConnectionSet&) = delete;
  HttpConnectionSet& operator=(const HttpConnectionSet&) = delete;
  ~HttpConnectionSet() { workers_.shutdown(); }

  Task<> run(Listener& listener, Event& should_stop) {
    TaskScope scope(runtime_);
    scope.spawn(accept_connections(listener));
    co_await should_stop.wait();
  }

 private:
  // It is in waiting_clients_ except while its request is at the workers.
  struct HttpClient : ListHook {
    Event ended;
    size_t response_bytes = 0;
  };

  Task<> accept_connections(Listener& listener) {
    while (true) {
      Result<std::unique_ptr<Socket>> socket = co_await listener.accept();
      if (socket) connections_.spawn(serve_connection(std::move(*socket)));
      if (socket && connections_.get_task_count() <= kMaxConnectionCount) continue;
      evict_client(0, socket ? "the limit of connections is reached" : socket.error().message);
    }
  }

  void evict_client(size_t min_response_bytes, std::string_view cause) {
    const auto oldest = std::ranges::find_if(
        waiting_clients_, [&](const HttpClient& client) { return client.response_bytes >= min_response_bytes; });
    if (oldest != waiting_clients_.end()) {
      oldest->ended.set();
      oldest->unlink();
    }
    if (runtime_.now() < next_log_time_) return;
    next_log_time_ = runtime_.now() + kLogInterval;
    runtime_.get_logger().warn("api_overloaded cause={:?} connection_count={} unsent_bytes={}", cause,
                               connections_.get_task_count(), unsent_bytes_);
  }

  Task<> serve_connection(std::unique_ptr<Socket> socket) {
    HttpClient client;
    waiting_clients_.push_back(client);
    TaskScope scope(runtime_);
    scope.spawn([&]() -> Task<> {
      (void)co_await serve_client(client, std::move(socket));
      client.ended.set();
    });
    co_await client.ended.wait();
  }

  Task<Result<>> serve_client(HttpClient& client, std::unique_ptr<Socket> owned_transport) {
    Socket& transport = *owned_transport;
    std::optional<TlsSocket> tls_socket;
    if (tls_context_) {
      tls_socket.emplace(std::move(owned_transport), *tls_context_);
      const auto find_no_key = [](std::string_view /*identity*/) { return std::optional<Secret>(); };
      CO_RETURN_IF_ERROR(co_await apply_timeout(tls_socket->handshake_as_server(find_no_key)));
    }
    Socket& socket = tls_socket ? *tls_socket : transport;
    CO_ASSIGN_OR_RETURN(std::string request, co_await apply_timeout(receive_request(socket)));
    client.unlink();
    std::string response = co_await route_on_worker(std::move(request), transport.get_peer_identity());
    CO_RETURN_IF_ERROR(co_await send_response(client, socket, std::move(response)));
    if (tls_socket) CO_RETURN_IF_ERROR(co_await apply_timeout(tls_socket->shut_down()));
    co_return co_await apply_timeout(wait_for_peer_close(transport));
  }

  Task<std::string> route_on_worker(std::string request, std::string peer_host) {
    struct RoutedResponse {
      std::string bytes;
      Event finished;
    };
    const Semaphore::Permit worker = co_await idle_workers_.acquire();
    auto response = std::make_shared<RoutedResponse>();
    workers_.enqueue([this, response, request = std::move(request), peer_host = std::move(peer_host)]() mutable {
      response->bytes = router_.route_request(request, peer_host);
      runtime_.get_mailbox()->post([response = std::move(response)] { response->finished.set(); });
    });
    co_await response->finished.wait();
    co_return std::move(response->bytes);
  }

  // A response above kMaxUnsentBytes is sent alone.
  Task<Result<>> send_response(HttpClient& client, Socket& socket, std::string response) {
    while (unsent_bytes_ > 0 && response.size() > kSendSliceBytes &&
           unsent_bytes_ + response.size() > kMaxUnsentBytes) {
      evict_client(1, "the limit of unsent responses is reached");
      co_await yield_to_io();
    }
    waiting_clients_.push_back(client);
    client.response_bytes = response.size();
    unsent_bytes_ += response.size();
    const ScopeExit release_bytes([&] { unsent_bytes_ -= std::exchange(client.response_bytes, 0); });
    for (size_t offset = 0; offset < response.size(); offset += kSendSliceBytes) {
      const Buffer slice = Buffer::copy_from(to_bytes(std::string_view(response).substr(offset, kSendSliceBytes)));
      CO_RETURN_IF_ERROR(co_await apply_timeout(socket.send({slice})));
    }
    co_return {};
  }

  template <typename T>
  Task<Result<T>> apply_timeout(Task<Result<T>> task) {
    return await_with_deadline(std::move(task), runtime_.now() + kClientTimeout);
  }

  LinuxRuntime& runtime_;
  std::optional<TlsContext> tls_context_;
  HttpRouter& router_;
  httplib::ThreadPool workers_{kWorkerCount};
  Semaphore idle_workers_{kWorkerCount};
  IntrusiveList<HttpClient> waiting_clients_;  // Oldest first.
  size_t unsent_bytes_ = 0;
  TimePoint next_log_time_ = TimePoint::min();
  TaskScope connections_;
};

}  // namespace

std::string HttpRouter::route_request(std::string_view request, std::string_view peer_host) {
  std::string response;
  MemoryStream stream(request, response, peer_host);
  bool is_closed = false;
  process_request(stream, /*close_connection=*/true, is_closed, nullptr);
  return response;
}

HttpListener::~HttpListener() {
  if (mailbox_ != nullptr) mailbox_->post([this] { should_stop_.set(); });
}

Result<> HttpListener::listen(const std::string& address, const std::optional<TlsContext>& tls_context,
                              HttpRouter& router, const std::string& process_name) {
  // The references to the arguments are not used after the promise has its value.
  const auto serve_address = [&](std::promise<Result<>>& listening) -> Result<> {
    ASSIGN_OR_RETURN(const auto runtime, LinuxRuntime::create(process_name));
    ASSIGN_OR_RETURN(const auto listener, runtime->listen(address));
    HttpConnectionSet connections(*runtime, tls_context, router);
    mailbox_ = runtime->get_mailbox();
    listening.set_value({});
    runtime->run_until_complete(connections.run(*listener, should_stop_));
    return {};
  };
  std::promise<Result<>> promise;
  std::future<Result<>> future = promise.get_future();
  thread_ = std::jthread([serve_address, listening = std::move(promise)]() mutable {
    if (Result<> result = serve_address(listening); !result) listening.set_value(std::move(result));
  });
  return future.get();
}

}  // namespace strew
