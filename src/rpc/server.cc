#include "rpc/server.h"

#include "base/scope_exit.h"
#include "rpc/handshake.h"

namespace strew {
namespace {

constexpr Duration kAcceptBackoff = 100ms;
constexpr Duration kMinLogInterval = 100ms;

}  // namespace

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
  const size_t thread_index = choose_thread_index(client->channel);
  if (thread_index == 0) co_return co_await serve_connection(std::move(*client));
  runtime_.get_thread(thread_index).spawn([this, owned = std::move(*client)]() mutable {
    return serve_connection(std::move(owned));
  });
}

// Takes the threads of the channel's kind in rotation, or the main thread if there is none.
size_t RpcServer::choose_thread_index(Channel channel) {
  if (channel == Channel::kForeground) {
    const size_t thread_count = runtime_.get_latency_thread_count();
    return thread_count == 0 ? 0 : kFirstLatencyThreadIndex + foreground_connection_count_++ % thread_count;
  }
  const size_t thread_count = runtime_.get_bulk_thread_count();
  return thread_count == 0 ? 0 : 1 + bulk_connection_count_++ % thread_count;
}

Task<> RpcServer::serve_connection(AuthenticatedSocket client) {
  Executor& executor = co_await get_executor();
  const auto connection =
      std::make_shared<ServerConnection>(runtime_, executor, *settings_.link, budget_, settings_.identity.get());
  connection->key = client.key;
  TaskScope monitor(executor);
  monitor.spawn(monitor_connection(*connection));
  log_protocol_error(co_await connection->stream.run(
      std::move(client.socket), [&](Frame& frame) { return dispatch_frame(connection, frame); },
      settings_.max_unsent_bytes, choose_frame_format(client.key)));
  for (ServerCall& call : connection->calls) call.cancel();
}

Task<Result<RpcServer::AuthenticatedSocket>> RpcServer::authenticate_client(std::unique_ptr<Socket> socket) {
  if (handshakes_.size() >= settings_.max_handshakes) {
    // A client that has the key keeps its turn. Otherwise a crowd would evict each of its members before its end.
    if (const PendingHandshake oldest = handshakes_.extract(handshakes_.begin()).mapped(); !*oldest.is_proven) {
      runtime_.count_event("rpc.handshake_evicted");
      oldest.ended->set();
    }
  }
  Event ended;
  const uint64_t handshake_id = next_handshake_id_++;
  const auto is_proven = std::make_shared<std::atomic<bool>>(false);
  handshakes_.emplace(handshake_id, PendingHandshake{&ended, is_proven});
  const ScopeExit unregister([&] { handshakes_.erase(handshake_id); });

  Result<AuthenticatedSocket> result = make_error(ErrorCode::kTimeout, "the handshake was evicted");
  TaskScope scope(runtime_);
  scope.spawn([&]() -> Task<> {
    result = co_await runtime_.choose_bulk_thread().run(
        [this, is_proven, owned = std::move(socket)]() mutable -> Task<Result<AuthenticatedSocket>> {
          const HandshakeLimits limits =
              tls_slots_.make_limits(runtime_.now() + settings_.handshake_timeout, is_proven);
          CO_ASSIGN_OR_RETURN(const AuthenticatedClient client,
                              co_await authenticate_as_server(runtime_, owned, key_, limits));
          co_await owned->release_thread();
          co_return AuthenticatedSocket{std::move(owned), client.channel, client.key};
        });
    ended.set();
  });
  co_await ended.wait();
  if (has_error(result, ErrorCode::kTimeout)) {
    co_return make_error(ErrorCode::kUnauthenticated, "the peer did not authenticate in time");
  }
  co_return result;
}

// Lets the client tell a slow handler or a slow link from a dead server, and a long queue from a hung one. Closes the
// connection when it is idle, or when an unresponsive client holds credit.
Task<> RpcServer::monitor_connection(ServerConnection& connection) {
  FrameStream& stream = connection.stream;
  for (Duration time_without_bytes{}; time_without_bytes < 2 * settings_.receive_timeout;) {
    const uint64_t frame_count = stream.get_appended_frame_count();
    const uint64_t received_bytes = stream.get_received_bytes();
    if (connection.calls.empty() && !stream.get_pacer().has_transfers() &&
        !co_await stream.wait_for_bytes(runtime_.now() + 4 * settings_.idle_timeout)) {
      stream.close({ErrorCode::kClosed, "the connection is idle"});
      co_return;
    }
    co_await sleep_for(settings_.keepalive_interval);
    const bool has_new_bytes = stream.get_received_bytes() != received_bytes;
    time_without_bytes =
        has_new_bytes || !stream.get_pacer().has_transfers() ? 0s : time_without_bytes + settings_.keepalive_interval;
    if (!connection.bulk_calls.empty() && (has_new_bytes || !stream.is_sending())) {
      for (ServerCall& call : connection.calls) call.report_progress();
    }
    if (stream.get_appended_frame_count() == frame_count && !stream.is_sending()) {
      stream.append_notice(FrameType::kKeepalive);
    }
  }
  runtime_.count_event("rpc.unresponsive_client_closed");
  stream.close({ErrorCode::kTimeout, "the client does not continue its transfers"});
}

Result<> RpcServer::dispatch_frame(const std::shared_ptr<ServerConnection>& connection, Frame& frame) {
  const FrameHeader& header = frame.header;
  FrameStream& stream = connection->stream;
  if (stream.is_closed()) return make_error(ErrorCode::kClosed, "the connection is closed");
  if (connection->key.generation != key_.get_generation()) RETURN_IF_ERROR(check_connection_key(*connection));
  if (is_peer_outdated(runtime_, connection->key)) {
    return make_error(ErrorCode::kInvalidArgument, "the peer supports no cluster version above {}",
                      connection->key.max_version);
  }
  ServerCall* call = connection->find_bulk_call(header.call_id);
  if (header.type == FrameType::kCancel) {
    stream.get_pacer().stop_receiving(header.call_id);
    stream.get_pacer().drop_offer(header.call_id);
    if (call != nullptr) call->cancel();
  } else if (header.type != FrameType::kRequest) {
    return make_error(ErrorCode::kInvalidArgument, "a client sent a frame of type {}", std::to_underlying(header.type));
  } else if (call != nullptr) {
    if (!header.is_paced() || frame.is_offer()) {
      return make_error(ErrorCode::kInvalidArgument, "call ID {} is already in use", header.call_id);
    }
    if (frame.is_damaged) {
      call->refuse(report_damaged_request(header));
    } else {
      call->deliver_payload(std::move(frame.payload));
    }
  } else if (frame.is_damaged) {
    stream.append_error(header.call_id, report_damaged_request(header));
  } else if (const Result<> admitted = check_caller_cluster(*connection, header.code); !admitted) {
    stream.append_error(header.call_id, admitted.error());
  } else if (connection->key.peer_id != GatewayKeyId{} && !key_.ring->get_policy().may_call(header.code)) {
    runtime_.count_event("rpc.method_denied");
    stream.append_error(header.call_id, {ErrorCode::kPermissionDenied,
                                         fmt::format("a gateway key does not allow RPC method {}", header.code)});
  } else if (const auto dispatcher = dispatchers_.find(header.code); dispatcher != dispatchers_.end()) {
    TaskScope& scope = Executor::get_current_thread_index() == 0 ? scope_ : runtime_.get_current_thread().get_scope();
    scope.spawn(dispatcher->second(connection, frame));
  } else {
    stream.append_error(header.call_id,
                        {ErrorCode::kInvalidArgument, fmt::format("the peer has no RPC method {}", header.code)});
  }
  return {};
}

Result<> RpcServer::check_connection_key(ServerConnection& connection) const {
  connection.key.generation = key_.get_generation();
  if (key_.get_keys().contains(connection.key.own_key) && !key_.is_revoked(connection.key.peer_id)) return {};
  return make_error(ErrorCode::kUnauthenticated, "the connection's key is retired or revoked");
}

// kBusy tells the caller that no handler has run. A closed connection would leave the outcome of its writes unknown.
Error RpcServer::report_damaged_request(const FrameHeader& request) {
  runtime_.count_event("rpc.request_damaged");
  if (is_log_allowed()) runtime_.get_logger().warn("rpc_request_damaged method={}", request.code);
  return {ErrorCode::kBusy, "the request fails its checksum: it was damaged in transit"};
}

Result<> RpcServer::check_caller_cluster(ServerConnection& connection, uint16_t method_number) {
  ConnectionClusters& clusters = connection.stream.get_clusters();
  Result<> checked = clusters.check_same_cluster(/*is_caller=*/false);
  if (checked || cross_cluster_methods_.contains(method_number)) return {};
  runtime_.count_event("rpc.foreign_caller_refused");
  if (clusters.claim_refusal_log()) {
    runtime_.get_logger().warn("rpc_foreign_caller_refused method={} error={:?}", method_number,
                               checked.error().message);
  }
  return checked;
}

bool RpcServer::is_log_allowed() {
  if (runtime_.now() < next_log_time_.load()) return false;
  next_log_time_ = runtime_.now() + kMinLogInterval;
  return true;
}

void RpcServer::log_refusal(const FrameHeader& request, const RequestDemand& demand, const Error& error) {
  runtime_.count_event("rpc.server_busy");
  if (!is_log_allowed()) return;
  runtime_.get_logger().warn("rpc_request_refused method={} resource={} error={:?}", request.code, demand.resource,
                             error.message);
}

// Ignores ordinary disconnects.
void RpcServer::log_protocol_error(const Error& error) {
  if (error.code != ErrorCode::kInvalidArgument && error.code != ErrorCode::kUnauthenticated) return;
  runtime_.count_event("rpc.connection_rejected");
  if (is_log_allowed()) runtime_.get_logger().warn("rpc_connection_rejected error={:?}", error.message);
}

}  // namespace strew
