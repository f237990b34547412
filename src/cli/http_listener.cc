#include "cli/http_listener.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <future>

#include "base/scope_exit.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/stream.h"
#include "runtime/thread.h"
#include "runtime/tls/tls_socket.h"

namespace strew {
namespace {

constexpr size_t kMaxHeaderBytes = 32 * kKiB;
constexpr size_t kMaxUnsentBytes = 512 * kMiB;
constexpr size_t kSendSliceBytes = 256 * kKiB;
// For receiving a request, and for sending each slice of its response.
constexpr Duration kClientTimeout = 10s;
// Between two requests. It is above the usual intervals of Prometheus.
constexpr Duration kIdleConnectionTimeout = 75s;
constexpr Duration kLogInterval = 10s;
// Each request has its own connection. With P-384 a handshake takes 4 ms, and one thread would allow 240 a second.
constexpr size_t kHttpsHandshakeThreadCount = 3;
constexpr std::string_view kHeaderEnd = "\r\n\r\n";
// Every response starts with it.
constexpr std::string_view kResponsePrefix = "HTTP/1.1 ";
constexpr Duration kMaxAcknowledgementPollInterval = 20ms;

thread_local std::shared_ptr<HttpPeer> current_peer;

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

struct ReceivedRequest {
  std::string bytes;
  bool is_last = true;
};

// Whether the next request certainly starts after body_bytes, and the client expects the connection to stay open.
bool is_connection_reusable(const std::string& header, size_t body_bytes) {
  // The names are searched anywhere, so that an odd spelling of a field closes the connection too.
  const size_t length_index = header.find("content-length");
  const bool is_length_certain =
      length_index == std::string::npos ||
      (length_index == header.rfind("content-length") &&
       absl::StripAsciiWhitespace(find_header_value(header, "content-length")) == std::to_string(body_bytes));
  return is_length_certain && !header.contains("transfer-encoding") &&
         header.substr(0, header.find("\r\n")).ends_with(" http/1.1") &&
         !find_header_value(header, "connection").contains("close");
}

// A server may ignore Range. The library would parse it recursively, and copy the response once for each range, before
// any token is checked. It also starts a line after a bare LF. header is the start of request, in lower case.
void remove_range_fields(const std::string& header, std::string& request) {
  constexpr std::string_view kField = "\nrange:";
  for (size_t index = header.rfind(kField); index != std::string::npos; index = header.rfind(kField, index - 1)) {
    request.erase(index + 1, header.find('\n', index + 1) - index);
  }
}

// Finds only the end of the request. The router validates it.
Task<Result<ReceivedRequest>> receive_request(StreamReader& reader) {
  size_t end_index = std::string_view::npos;
  for (size_t searched_bytes = 0; end_index == std::string_view::npos; searched_bytes = reader.get_buffered().size()) {
    CO_RETURN_IF_ERROR(co_await reader.fill(searched_bytes + 1));
    const std::string_view text = to_string_view(reader.get_buffered()).substr(0, kMaxHeaderBytes);
    end_index = text.find(kHeaderEnd, searched_bytes - std::min(searched_bytes, kHeaderEnd.size()));
    const bool is_oversized = end_index == std::string_view::npos && text.size() == kMaxHeaderBytes;
    if (is_oversized || !absl::ascii_isupper(text.front())) co_return ReceivedRequest{std::string(text)};
  }
  std::string header(to_string_view(reader.get_buffered().first(end_index + kHeaderEnd.size())));
  absl::AsciiStrToLower(&header);
  size_t body_bytes = 0;
  if (!absl::SimpleAtoi(find_header_value(header, "content-length"), &body_bytes) ||
      body_bytes > HttpListener::kMaxBodyBytes) {
    body_bytes = 0;
  }
  if (body_bytes > 0 && find_header_value(header, "expect").contains("100-continue")) {
    CO_RETURN_IF_ERROR(
        co_await reader.get_socket().send({Buffer::copy_from(to_bytes("HTTP/1.1 100 Continue\r\n\r\n"))}));
  }
  CO_RETURN_IF_ERROR(co_await reader.fill(header.size() + body_bytes));
  ReceivedRequest request{std::string(to_string_view(reader.get_buffered().first(header.size() + body_bytes))),
                          !is_connection_reusable(header, body_bytes)};
  reader.consume(request.bytes.size());
  remove_range_fields(header, request.bytes);
  co_return request;
}

// Closing a socket that has unread input resets the connection, which may discard the response.
Task<Result<>> wait_for_peer_close(Socket& transport) {
  ::shutdown(transport.get_descriptor(), SHUT_WR);
  const Buffer discarded = Buffer::allocate(kBlockBytes);
  while (true) CO_RETURN_IF_ERROR(co_await transport.receive(discarded));
}

// Returns once the peer's kernel has acknowledged all that was sent. A closed socket answers with a reset instead.
Task<Result<>> wait_for_acknowledgement(const Socket& transport) {
  for (Duration interval = 100us;; interval = std::min(2 * interval, kMaxAcknowledgementPollInterval)) {
    int unacknowledged_bytes = 0;
    pollfd request{.fd = transport.get_descriptor()};
    if (::ioctl(request.fd, SIOCOUTQ, &unacknowledged_bytes) != 0 || ::poll(&request, 1, 0) > 0) {
      co_return make_error(ErrorCode::kClosed, "the client has closed its connection");
    }
    if (unacknowledged_bytes == 0) co_return {};
    co_await sleep_for(interval);
  }
}

// What a handler's thread and the loop exchange. Only probe() is called outside the loop.
struct PendingResponse final : HttpPeer, std::enable_shared_from_this<PendingResponse> {
  explicit PendingResponse(std::shared_ptr<Mailbox> loop_mailbox) : mailbox(std::move(loop_mailbox)) {}

  void probe(Callback callback) override {
    mailbox->post([self = shared_from_this(), callback = std::move(callback)]() mutable {
      self->probe_callback = std::move(callback);
      self->changed.notify_all();
    });
  }

  const std::shared_ptr<Mailbox> mailbox;
  Callback probe_callback;
  std::optional<std::string> bytes;
  Condition changed;
};

class HttpConnectionSet {
 public:
  HttpConnectionSet(LinuxRuntime& runtime, std::optional<TlsContext> tls_context, HttpRouter& router)
      : runtime_(runtime), tls_context_(std::move(tls_context)), router_(router), connections_(runtime) {}

  Task<> run(Listener& listener, Event& should_stop) {
    TaskScope scope(runtime_);
    scope.spawn(accept_connections(listener));
    co_await should_stop.wait();
  }

 private:
  // It is in waiting_clients_ except while its request is at its handler.
  struct HttpClient : ListHook {
    Event ended;
    size_t response_bytes = 0;
  };

  Task<> accept_connections(Listener& listener) {
    while (true) {
      Result<std::unique_ptr<Socket>> socket = co_await listener.accept();
      if (socket) connections_.spawn(serve_connection(std::move(*socket)));
      if (socket && connections_.get_task_count() <= HttpListener::kMaxConnectionCount) continue;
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
    std::unique_ptr<TlsSocket> tls_socket;
    if (tls_context_) {
      CO_ASSIGN_OR_RETURN(tls_socket, co_await apply_timeout(accept_tls(std::move(owned_transport))));
    }
    Socket& socket = tls_socket ? *tls_socket : transport;
    StreamReader reader(socket);
    while (true) {
      CO_ASSIGN_OR_RETURN(ReceivedRequest request, co_await apply_timeout(receive_request(reader)));
      if (client.ended.is_set()) co_return {};
      const bool is_last = request.is_last;
      client.unlink();
      CO_ASSIGN_OR_RETURN(std::string response, co_await route_on_thread(std::move(request), socket, transport));
      CO_RETURN_IF_ERROR(co_await send_response(client, socket, std::move(response)));
      if (is_last) break;
      if (reader.get_buffered().empty()) reader.release_buffer();
      CO_RETURN_IF_ERROR(co_await await_with_deadline(reader.fill(1), runtime_.now() + kIdleConnectionTimeout));
    }
    if (tls_socket) CO_RETURN_IF_ERROR(co_await apply_timeout(tls_socket->shut_down()));
    co_return co_await apply_timeout(wait_for_peer_close(transport));
  }

  Task<Result<std::unique_ptr<TlsSocket>>> accept_tls(std::unique_ptr<Socket> transport) {
    return runtime_.choose_bulk_thread().run(
        [context = *tls_context_, owned = std::move(transport)]() mutable -> Task<Result<std::unique_ptr<TlsSocket>>> {
          auto socket = std::make_unique<TlsSocket>(std::move(owned), context);
          const auto find_no_key = [](std::string_view /*identity*/) { return std::optional<Secret>(); };
          CO_RETURN_IF_ERROR(co_await socket->handshake_as_server(find_no_key));
          co_await socket->release_thread();
          co_return socket;
        });
  }

  // Returns the part of the response that no probe has sent.
  Task<Result<std::string>> route_on_thread(ReceivedRequest request, Socket& socket, const Socket& transport) {
    const auto response = std::make_shared<PendingResponse>(runtime_.get_mailbox());
    ThreadFunction route = [this, response, request = std::move(request), host = transport.get_peer_identity()] {
      response->mailbox->post(
          [response, bytes = router_.route_request(request.bytes, request.is_last, host, response)]() mutable {
            response->bytes = std::move(bytes);
            response->changed.notify_all();
          });
    };
    const Result<std::jthread> thread = try_start_thread(route);
    if (!thread) {
      evict_client(0, "no thread can be started");
      co_return std::unexpected(thread.error());
    }
    size_t sent_bytes = 0;
    while (!response->bytes) {
      if (HttpPeer::Callback callback = std::exchange(response->probe_callback, nullptr)) {
        callback(co_await probe_client(socket, transport, sent_bytes));
      } else {
        co_await response->changed.wait();
      }
    }
    co_return std::move(response->bytes->erase(0, sent_bytes));
  }

  // Sends one byte of the response early. The absence of a FIN proves less, because a FIN can be lost, and a client
  // that has only finished sending sends one too.
  //
  // After a TLS handshake, Linux delays the acknowledgement of one small segment by 40 ms, but acknowledges a second
  // one as soon as the client has read it. So the first probe sends two.
  Task<bool> probe_client(Socket& socket, const Socket& transport, size_t& sent_bytes) {
    if (sent_bytes == kResponsePrefix.size()) co_return transport.get_peer_state() == PeerState::kConnected;
    do {
      const Buffer byte = Buffer::copy_from(to_bytes(kResponsePrefix.substr(sent_bytes++, 1)));
      if (!co_await apply_timeout(socket.send({byte}))) co_return false;
    } while (sent_bytes < 2);
    co_return (co_await apply_timeout(wait_for_acknowledgement(transport))).has_value();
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
  IntrusiveList<HttpClient> waiting_clients_;  // Oldest first.
  size_t unsent_bytes_ = 0;
  TimePoint next_log_time_ = TimePoint::min();
  WorkerThreads threads_{runtime_, tls_context_ ? kHttpsHandshakeThreadCount : 0};
  TaskScope connections_;
};

}  // namespace

// The library only announces these.
HttpRouter::HttpRouter() { set_keep_alive_timeout(kIdleConnectionTimeout / 1s).set_keep_alive_max_count(INT32_MAX); }

std::string HttpRouter::route_request(std::string_view request, bool is_last, std::string_view peer_host,
                                      std::shared_ptr<HttpPeer> peer) {
  current_peer = std::move(peer);
  const ScopeExit forget_peer([] { current_peer.reset(); });
  std::string response;
  MemoryStream stream(request, response, peer_host);
  bool is_closed = false;
  process_request(stream, /*close_connection=*/is_last, is_closed, nullptr);
  return response;
}

std::shared_ptr<HttpPeer> HttpRouter::get_current_peer() { return current_peer; }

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
  thread_ = start_thread([serve_address, listening = std::move(promise)]() mutable {
    if (Result<> result = serve_address(listening); !result) listening.set_value(std::move(result));
  });
  return future.get();
}

}  // namespace strew
