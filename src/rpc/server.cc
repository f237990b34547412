#include "rpc/server.h"

#include "base/scope_exit.h"
#include "rpc/handshake.h"

namespace strew {
namespace {

constexpr Duration kAcceptBackoff = 100ms;
constexpr Duration kMinLogInterval = 100ms;

}  // namespace

struct RpcServer::Connection {
  Connection(Executor& executor, LinkScheduler& link) : stream(executor, link) {}

  FrameStream stream;
  size_t running_handlers = 0;
  size_t running_bytes = 0;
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

void RpcServer::Responder::send_response(const google::protobuf::MessageLite& body, BufferChain payload) {
  const Result<> appended = connection_->stream.append_message(
      {.type = FrameType::kResponse, .priority = priority_, .call_id = call_id_}, body, std::move(payload));
  if (!appended) send_error(appended.error());
}

void RpcServer::Responder::send_error(const Error& error) { connection_->stream.append_error(call_id_, error); }

void RpcServer::Responder::close_connection(Error cause) { connection_->stream.close(std::move(cause)); }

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
      scope_.spawn(serve_connection(std::move(*socket)));
    } else {
      runtime_.get_logger().warn("rpc_accept_failed error={:?}", socket.error().message);
      co_await sleep_for(kAcceptBackoff);
    }
  }
}

Task<> RpcServer::serve_connection(std::unique_ptr<Socket> socket) {
  if (const Result<> authenticated = co_await authenticate_client(socket); !authenticated) {
    log_protocol_error(authenticated.error());
    co_return;
  }
  const auto connection = std::make_shared<Connection>(runtime_, *settings_.link);
  TaskScope keepalive_scope(runtime_);
  keepalive_scope.spawn(send_keepalives(*connection));
  log_protocol_error(co_await connection->stream.run(
      std::move(socket), [&](Frame& frame) { return dispatch_frame(connection, frame); }, settings_.max_unsent_bytes));
}

Task<Result<>> RpcServer::authenticate_client(std::unique_ptr<Socket>& socket) {
  if (handshakes_.size() >= settings_.max_handshakes) {
    runtime_.count_event("rpc.handshake_evicted");
    handshakes_.extract(handshakes_.begin()).mapped()->set();
  }
  Event ended;
  const uint64_t handshake_id = next_handshake_id_++;
  handshakes_.emplace(handshake_id, &ended);
  const ScopeExit unregister([&] { handshakes_.erase(handshake_id); });

  Result<> result = make_error(ErrorCode::kUnauthenticated, "the peer did not authenticate in time");
  TaskScope scope(runtime_);
  scope.spawn([&]() -> Task<> {
    result = co_await authenticate_as_server(runtime_, socket, key_);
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
    scope_.spawn(dispatcher->second(Responder(connection, header), frame));
  }
  return {};
}

// Ignores ordinary disconnects.
void RpcServer::log_protocol_error(const Error& error) {
  if (error.code != ErrorCode::kInvalidArgument && error.code != ErrorCode::kUnauthenticated) return;
  runtime_.count_event("rpc.connection_rejected");
  if (runtime_.now() < next_log_time_) return;
  next_log_time_ = runtime_.now() + kMinLogInterval;
  runtime_.get_logger().warn("rpc_connection_rejected error={:?}", error.message);
}

}  // namespace strew
