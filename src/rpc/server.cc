#include "rpc/server.h"

#include "base/scope_exit.h"
#include "rpc/handshake.h"

namespace strew {
namespace {

constexpr Duration kAcceptBackoff = 100ms;
constexpr Duration kMinLogInterval = 100ms;

}  // namespace

struct RpcServer::Connection {
  Connection(Executor& loop, LinkScheduler& link) : executor(loop), stream(loop, link) {}

  Executor& executor;
  size_t thread_index = Executor::get_current_thread_index();
  FrameStream stream;
  std::atomic<size_t> running_handlers = 0;
  std::atomic<size_t> running_bytes = 0;
};

RpcServer::Responder::Responder(std::shared_ptr<Connection> connection, const FrameHeader& request)
    : connection_(std::move(connection)),
      call_id_(request.call_id),
      priority_(request.priority),
      request_bytes_(size_t{request.body_bytes} + request.payload_bytes) {
  ++connection_->running_handlers;
  connection_->running_bytes += request_bytes_;
}

RpcServer::Responder::~Responder() {
  if (connection_ == nullptr) return;
  --connection_->running_handlers;
  connection_->running_bytes -= request_bytes_;
}

bool RpcServer::Responder::is_on_connection_thread() const {
  return connection_->thread_index == Executor::get_current_thread_index();
}

void RpcServer::Responder::send_response(const google::protobuf::MessageLite& body, BufferChain payload) {
  const FrameHeader header{.type = FrameType::kResponse, .priority = priority_, .call_id = call_id_};
  const auto append = [header](FrameStream& stream, const auto& content, BufferChain data) {
    const Result<> appended = stream.append_message(header, content, std::move(data));
    if (!appended) stream.append_error(header.call_id, appended.error());
  };
  if (is_on_connection_thread()) return append(connection_->stream, body, std::move(payload));
  connection_->executor.post(
      [append, connection = connection_, encoded = body.SerializeAsString(), data = std::move(payload)]() mutable {
        append(connection->stream, to_bytes(encoded), std::move(data));
      });
}

void RpcServer::Responder::send_error(const Error& error) {
  if (is_on_connection_thread()) return connection_->stream.append_error(call_id_, error);
  connection_->executor.post(
      [connection = connection_, call_id = call_id_, error] { connection->stream.append_error(call_id, error); });
}

void RpcServer::Responder::close_connection(Error cause) {
  if (is_on_connection_thread()) return connection_->stream.close(std::move(cause));
  connection_->executor.post([connection = connection_, cause] { connection->stream.close(cause); });
}

RpcServer::RpcServer(Runtime& runtime, const ClusterKey& key, RpcSettings settings)
    : runtime_(runtime), key_(key), settings_(add_missing_link(runtime, std::move(settings))), scope_(runtime) {}

Result<> RpcServer::listen(const std::string& address) {
  ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, runtime_.listen(address));
  scope_.spawn(accept_connections(std::move(listener)));
  return {};
}

Task<> RpcServer::accept_connections(std::unique_ptr<Listener> listener) {
  while (true) {
    Result<std::unique_ptr<Socket>> socket = co_await listener->accept();
    if (socket) {
      scope_.spawn(start_connection(std::move(*socket)));
    } else {
      runtime_.get_logger().warn("rpc_accept_failed error={:?}", socket.error().message);
      co_await sleep_for(kAcceptBackoff);
    }
  }
}

Task<> RpcServer::start_connection(std::unique_ptr<Socket> socket) {
  Result<AuthenticatedSocket> client = co_await authenticate_client(std::move(socket));
  if (!client) co_return log_protocol_error(client.error());
  const size_t thread_count = runtime_.get_bulk_thread_count();
  if (client->channel == Channel::kForeground || thread_count == 0)
    co_return co_await serve_connection(std::move(client->socket));
  runtime_.get_thread(1 + bulk_connection_count_++ % thread_count)
      .spawn([this, owned = std::move(client->socket)]() mutable { return serve_connection(std::move(owned)); });
}

Task<> RpcServer::serve_connection(std::unique_ptr<Socket> socket) {
  const auto connection = std::make_shared<Connection>(co_await get_executor(), *settings_.link);
  TaskScope keepalive_scope(connection->executor);
  keepalive_scope.spawn(send_keepalives(*connection));
  log_protocol_error(co_await connection->stream.run(
      std::move(socket), [&](Frame& frame) { return dispatch_frame(connection, frame); }, settings_.max_unsent_bytes));
}

Task<Result<RpcServer::AuthenticatedSocket>> RpcServer::authenticate_client(std::unique_ptr<Socket> socket) {
  if (handshakes_.size() >= settings_.max_handshakes) {
    runtime_.count_event("rpc.handshake_evicted");
    handshakes_.extract(handshakes_.begin()).mapped()->set();
  }
  Event ended;
  const uint64_t handshake_id = next_handshake_id_++;
  handshakes_.emplace(handshake_id, &ended);
  const ScopeExit unregister([&] { handshakes_.erase(handshake_id); });

  Result<AuthenticatedSocket> result = make_error(ErrorCode::kUnauthenticated, "the peer did not authenticate in time");
  TaskScope scope(runtime_);
  scope.spawn([&]() -> Task<> {
    result = co_await runtime_.choose_bulk_thread().run(
        [this, owned = std::move(socket)]() mutable -> Task<Result<AuthenticatedSocket>> {
          CO_ASSIGN_OR_RETURN(const Channel channel, co_await authenticate_as_server(runtime_, owned, key_));
          co_await owned->release_thread();
          co_return AuthenticatedSocket{std::move(owned), channel};
        });
    ended.set();
  });
  co_await ended.wait(runtime_.now() + settings_.handshake_timeout);
  co_return result;
}

// Lets the client tell a slow handler or a slow link from a dead server. Also closes the connection when it is idle.
Task<> RpcServer::send_keepalives(Connection& connection) {
  FrameStream& stream = connection.stream;
  while (true) {
    const uint64_t frame_count = stream.get_appended_frame_count();
    if (connection.running_handlers == 0 && !stream.has_paced_transfers() &&
        !co_await stream.wait_for_bytes(runtime_.now() + 4 * settings_.idle_timeout)) {
      stream.close({ErrorCode::kClosed, "the connection is idle"});
      co_return;
    }
    co_await sleep_for(settings_.keepalive_interval);
    if (stream.get_appended_frame_count() == frame_count && !stream.is_sending()) stream.append_keepalive();
  }
}

Result<> RpcServer::dispatch_frame(const std::shared_ptr<Connection>& connection, Frame& frame) {
  const FrameHeader& header = frame.header;
  if (connection->stream.is_closed()) return make_error(ErrorCode::kClosed, "the connection is closed");
  if (header.type != FrameType::kRequest) {
    return make_error(ErrorCode::kInvalidArgument, "a client sent a frame of type {}", std::to_underlying(header.type));
  }
  const auto dispatcher = dispatchers_.find(header.code);
  if (dispatcher == dispatchers_.end()) {
    connection->stream.append_error(
        header.call_id, {ErrorCode::kInvalidArgument, fmt::format("the peer has no RPC method {}", header.code)});
  } else if (connection->running_handlers >= settings_.max_running_handlers ||
             connection->running_bytes >= settings_.max_running_bytes ||
             (header.priority != Priority::kClient &&
              connection->stream.get_unsent_bytes() > settings_.max_unsent_bytes)) {
    runtime_.count_event("rpc.server_busy");
    connection->stream.append_error(header.call_id, {ErrorCode::kBusy, "the peer has too many requests in progress"});
  } else {
    start_handler(dispatcher->second, Responder(connection, header), frame);
  }
  return {};
}

void RpcServer::start_handler(const Dispatcher& dispatcher, Responder responder, Frame& frame) {
  if (Executor::get_current_thread_index() == 0)
    return scope_.spawn(dispatcher.start_handler(std::move(responder), frame));
  if (dispatcher.affinity == Affinity::kConnectionThread) {
    return runtime_.get_current_thread().get_scope().spawn(dispatcher.start_handler(std::move(responder), frame));
  }
  const Buffer body = Buffer::copy_from(frame.body);
  frame.body = body.span();
  runtime_.get_main_thread().spawn(
      [&dispatcher, owned = std::move(responder), body, request = std::move(frame)]() mutable {
        return dispatcher.start_handler(std::move(owned), request);
      });
}

// Ignores ordinary disconnects.
void RpcServer::log_protocol_error(const Error& error) {
  if (error.code != ErrorCode::kInvalidArgument && error.code != ErrorCode::kUnauthenticated) return;
  runtime_.count_event("rpc.connection_rejected");
  if (runtime_.now() < next_log_time_.load()) return;
  next_log_time_ = runtime_.now() + kMinLogInterval;
  runtime_.get_logger().warn("rpc_connection_rejected error={:?}", error.message);
}

}  // namespace strew
