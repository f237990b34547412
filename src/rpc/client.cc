// A connection is owned by the task that runs it, and is registered in the pool from its first call until it closes.
#include "rpc/client.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <optional>

#include "base/scope_exit.h"
#include "rpc/frame_stream.h"
#include "rpc/handshake.h"
#include "runtime/thread.h"

namespace strew {
namespace {

constexpr size_t kChannelCount = std::to_underlying(Channel::kBackground) + 1;

// Each idempotent call earns one credit and each resend costs kCreditsPerResend, so resends add at most 10% of load.
constexpr size_t kCreditsPerResend = 10;
constexpr size_t kMaxResendDebt = 1024 * kCreditsPerResend;

// Without a bound, the handshakes of a starting cluster share the processors until all of them time out.
constexpr size_t kMaxTlsHandshakesPerThread = 2;

// A peer that works sends a frame every second. If several connections resume after a longer silence, the cause is on
// this host or its link, such as TCP's backoff after losses. New connections and resent requests would only add to it.
class CongestionDetector {
 public:
  static constexpr Duration kMinSilence = 1500ms;
  static constexpr int kReceiveTimeoutFactor = 3;

  void record_resumption(TimePoint now) {
    std::shift_left(resumption_times_.begin(), resumption_times_.end(), 1);
    resumption_times_.back() = now;
  }
  bool is_congested(TimePoint now) const { return now - kPeriod < resumption_times_.front(); }

 private:
  static constexpr Duration kPeriod = 5s;

  // A node has at most 2 connections from one thread, so one paused node is no evidence.
  std::array<TimePoint, 3> resumption_times_{TimePoint::min(), TimePoint::min(), TimePoint::min()};
};

struct Connection;

struct PendingCall : ListHook {
  PendingCall(Connection& owner, const FrameHeader& header, google::protobuf::MessageLite& response_body);
  PendingCall(const PendingCall&) = delete;
  PendingCall& operator=(const PendingCall&) = delete;
  ~PendingCall();

  void finish(Result<BufferChain> outcome);

  Connection& connection;  // Valid until the call has finished.
  FrameHeader request;
  google::protobuf::MessageLite& response;
  FlowId flow = 0;
  std::unique_ptr<FairOrder::Ticket> response_ticket;
  bool is_leader_call = false;
  bool is_cross_cluster = false;
  bool restarts_timeout_in_handshake = false;
  bool was_connection_reset = false;
  std::optional<Result<BufferChain>> result;
  Condition advanced;
};

struct Connection {
  Connection(Runtime& owner, Executor& loop, const RpcSettings& settings, std::string_view peer_address)
      : runtime(owner),
        executor(loop),
        identity(settings.identity.get()),
        address(peer_address),
        stream(loop, *settings.link, identity) {}
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() { fail_calls({ErrorCode::kUnavailable, "the RPC client has stopped"}); }

  Result<> handle_frame(Frame& frame);
  void deliver_answer(PendingCall& call, Result<BufferChain> answer);
  void record_answer(uint32_t call_id);
  void cancel_call(uint32_t call_id);
  void fail_calls(const Error& error);

  Runtime& runtime;
  Executor& executor;
  ClusterIdentity* identity;
  std::string_view address;
  FrameStream stream;
  std::optional<Error> failure;  // Set during the backoff that follows a failure to connect.
  TimePoint handshake_end_time = kNoDeadline;
  std::optional<ConnectionKey> key;  // Set by the handshake.
  bool needs_cluster_key = false;    // It has had a call that no gateway serves.
  uint64_t call_count = 0;
  uint64_t unanswered_count = 0;  // Includes calls that timed out or were cancelled.
  std::optional<uint32_t> newest_answered_id;
  TimePoint answer_time = TimePoint::min();
  Condition call_started;
  absl::flat_hash_map<uint32_t, PendingCall*> calls_by_id;
  IntrusiveList<PendingCall> calls_by_age;
};

PendingCall::PendingCall(Connection& owner, const FrameHeader& header, google::protobuf::MessageLite& response_body)
    : connection(owner), request(header), response(response_body) {
  connection.calls_by_id.emplace(request.call_id, this);
  connection.calls_by_age.push_back(*this);
  ++connection.call_count;
  ++connection.unanswered_count;
  connection.call_started.notify_all();
}

PendingCall::~PendingCall() {
  if (result) return;
  connection.calls_by_id.erase(request.call_id);
  if (request.may_be_paced()) connection.cancel_call(request.call_id);
}

void PendingCall::finish(Result<BufferChain> outcome) {
  connection.calls_by_id.erase(request.call_id);
  unlink();
  result = std::move(outcome);
  advanced.notify_all();
}

Result<> Connection::handle_frame(Frame& frame) {
  const FrameHeader& header = frame.header;
  const auto entry = calls_by_id.find(header.call_id);
  PendingCall* call = entry == calls_by_id.end() ? nullptr : entry->second;
  if (header.type == FrameType::kProgress) {
    if (call != nullptr) call->advanced.notify_all();
    return {};
  }
  if (header.type == FrameType::kRequest || header.type == FrameType::kCancel || unanswered_count == 0) {
    return make_error(ErrorCode::kInvalidArgument, "the server sent a frame that answers no request");
  }
  stream.get_pacer().drop_offer(header.call_id);
  if (call != nullptr && frame.is_offer()) {
    RETURN_IF_ERROR(parse_body(frame.body, call->response));
    return stream.get_pacer().accept_offer(header, call->flow, std::move(call->response_ticket));
  }
  --unanswered_count;
  record_answer(header.call_id);
  if (call == nullptr) {
    if (frame.is_offer()) stream.append_notice(FrameType::kCancel, header.call_id);
  } else if (header.type == FrameType::kError) {
    deliver_answer(
        *call, std::unexpected(Error{static_cast<ErrorCode>(header.code), std::string(to_string_view(frame.body))}));
  } else {
    if (!header.is_paced()) RETURN_IF_ERROR(parse_body(frame.body, call->response));
    deliver_answer(*call, std::move(frame.payload));
  }
  return {};
}

// Call IDs wrap around.
bool is_later_call(uint32_t call_id, uint32_t other_id) { return static_cast<int32_t>(call_id - other_id) > 0; }

void Connection::record_answer(uint32_t call_id) {
  if (!newest_answered_id || is_later_call(call_id, *newest_answered_id)) newest_answered_id = call_id;
  answer_time = executor.now();
}

// The server has checked the IDs too, but either one may have changed since the request was sent.
void Connection::deliver_answer(PendingCall& call, Result<BufferChain> answer) {
  ConnectionClusters& clusters = stream.get_clusters();
  if (answer && call.is_leader_call && identity != nullptr) identity->adopt_id(clusters.get_peer_id());
  Result<> checked = clusters.check_same_cluster(/*is_caller=*/true);
  if (checked || (answer && call.is_cross_cluster)) return call.finish(std::move(answer));
  runtime.count_event("rpc.foreign_server_refused");
  if (clusters.claim_refusal_log()) {
    runtime.get_logger().warn("rpc_foreign_server_refused address={:?} error={:?}", address, checked.error().message);
  }
  if (call.is_cross_cluster) checked.error().message += ": " + answer.error().message;
  call.finish(std::unexpected(std::move(checked.error())));
}

// A payload whose transfer has started is completed, because its pieces or grants may be in flight.
void Connection::cancel_call(uint32_t call_id) {
  PayloadPacer& pacer = stream.get_pacer();
  if (pacer.has_offer(call_id) && !pacer.withdraw_offer(call_id)) return;
  if (const std::optional<size_t> granted_bytes = pacer.find_granted_bytes(call_id)) {
    if (*granted_bytes > 0) return;
    pacer.stop_receiving(call_id);
    --unanswered_count;
  }
  stream.append_notice(FrameType::kCancel, call_id);
}

void Connection::fail_calls(const Error& error) {
  while (!calls_by_age.empty()) calls_by_age.front().finish(std::unexpected(error));
}

}  // namespace

struct RpcClient::State {
  using Pool = absl::flat_hash_map<std::string, Connection*>;

  Pool& get_pool(Channel channel) { return pools[Executor::get_current_thread_index()][std::to_underlying(channel)]; }
  TaskScope& get_scope() {
    return Executor::get_current_thread_index() == 0 ? scope : runtime.get_current_thread().get_scope();
  }

  Connection* find_connection(const std::string& address, Channel channel) {
    const auto& pool = get_pool(channel);
    const auto entry = pool.find(address);
    return entry == pool.end() ? nullptr : entry->second;
  }

  struct KeyedSocket {
    std::unique_ptr<Socket> socket;
    ConnectionKey key;
  };

  Task<Result<KeyedSocket>> open_socket(const std::string& address, Channel channel,
                                        std::shared_ptr<std::atomic<bool>> is_proven) {
    Thread& thread =
        Executor::get_current_thread_index() == 0 ? runtime.choose_bulk_thread() : runtime.get_current_thread();
    const TimePoint deadline = runtime.now() + settings.handshake_timeout;
    return thread.run([this, address, channel, deadline, is_proven]() -> Task<Result<KeyedSocket>> {
      const HandshakeLimits limits = tls_slots.make_limits(deadline, is_proven);
      CO_ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket,
                          co_await await_with_deadline(runtime.connect(address), deadline));
      CO_ASSIGN_OR_RETURN(const ConnectionKey connection_key,
                          co_await authenticate_as_client(runtime, socket, key, channel, limits, peer_key_source));
      ++handshake_count;
      co_await socket->release_thread();
      co_return KeyedSocket{std::move(socket), connection_key};
    });
  }

  // A peer that has proved its key is alive, and the connection then only waits for its turn.
  Task<> report_handshake_progress(Connection& connection, std::shared_ptr<std::atomic<bool>> is_proven) {
    while (true) {
      const uint64_t previous_count = handshake_count;
      co_await sleep_for(settings.keepalive_interval);
      if (!*is_proven || handshake_count == previous_count) continue;
      for (PendingCall& call : connection.calls_by_age) {
        if (call.restarts_timeout_in_handshake) call.advanced.notify_all();
      }
    }
  }

  Task<Result<KeyedSocket>> establish_connection(Connection& connection, const std::string& address, Channel channel) {
    const auto is_proven = std::make_shared<std::atomic<bool>>(false);
    TaskScope reporter(connection.executor);
    reporter.spawn(report_handshake_progress(connection, is_proven));
    co_return co_await open_socket(address, channel, is_proven);
  }

  // Returns false after idle_timeout without a call.
  Task<bool> wait_for_call(Connection& connection) {
    const uint64_t call_count = connection.call_count;
    const TimePoint start_time = runtime.now();
    co_await connection.call_started.wait(start_time + settings.buffer_timeout);
    if (connection.call_count != call_count) co_return true;
    connection.stream.append_notice(FrameType::kKeepalive);
    co_await connection.call_started.wait(start_time + settings.idle_timeout);
    co_return connection.call_count != call_count;
  }

  bool is_congested() const {
    return congestion_detectors[Executor::get_current_thread_index()].is_congested(runtime.now());
  }

  // For CallOptions::restarts_timeout_on_progress. Returns TimePoint::min() if a later call has been answered.
  TimePoint find_progress_time(const Connection& connection, uint32_t call_id) const {
    if (connection.newest_answered_id && is_later_call(*connection.newest_answered_id, call_id))
      return TimePoint::min();
    return connection.key && is_congested() ? runtime.now() : connection.answer_time;
  }

  // Counts intervals instead of reading the clock, so that a pause of this process does not count against the peer.
  Task<> close_when_unresponsive_or_idle(Connection& connection) {
    Duration time_without_bytes{};
    while (time_without_bytes <
           settings.receive_timeout * (is_congested() ? CongestionDetector::kReceiveTimeoutFactor : 1)) {
      if (connection.unanswered_count == 0) {
        if (!co_await wait_for_call(connection)) {
          connection.stream.close({ErrorCode::kClosed, "the connection is idle"});
          co_return;
        }
        time_without_bytes = {};
      }
      const uint64_t received_bytes = connection.stream.get_received_bytes();
      co_await sleep_for(settings.keepalive_interval);
      if (connection.stream.get_pacer().has_transfers() && !connection.stream.is_sending()) {
        connection.stream.append_notice(FrameType::kKeepalive);
      }
      if (connection.stream.get_received_bytes() == received_bytes) {
        time_without_bytes += settings.keepalive_interval;
      } else if (std::exchange(time_without_bytes, 0s) >= CongestionDetector::kMinSilence) {
        runtime.count_event("rpc.silent_connection_resumed");
        congestion_detectors[Executor::get_current_thread_index()].record_resumption(runtime.now());
      }
    }
    runtime.count_event("rpc.unresponsive_connection_closed");
    connection.stream.close(
        {ErrorCode::kTimeout, fmt::format("the peer sent nothing for {} s", to_seconds(time_without_bytes))});
  }

  Task<Error> exchange_frames(Connection& connection, std::unique_ptr<Socket> socket) {
    TaskScope monitor(co_await get_executor());
    monitor.spawn(close_when_unresponsive_or_idle(connection));
    co_return co_await connection.stream.run(
        std::move(socket), [&](Frame& frame) { return connection.handle_frame(frame); }, SIZE_MAX,
        choose_frame_format(*connection.key));
  }

  // Unregisters the connection only after a suspension, so the caller that spawned this task finds it.
  Task<> run_connection(std::string address, Channel channel) {
    Connection connection(runtime, co_await get_executor(), settings, address);
    auto& pool = get_pool(channel);
    pool[address] = &connection;
    const ScopeExit unregister([&] {
      if (find_connection(address, channel) == &connection) pool.erase(address);
    });

    auto socket = co_await establish_connection(connection, address, channel);
    if (socket && socket->key.peer_id != GatewayKeyId{} && connection.needs_cluster_key) {
      socket = make_error(ErrorCode::kUnauthenticated, "it has only a gateway key");
    }
    if (!socket) {
      runtime.count_event("rpc.connect_failed");
      connection.failure = {ErrorCode::kUnavailable,
                            fmt::format("cannot connect to {}: {}", address, socket.error().message)};
      connection.fail_calls(*connection.failure);
      co_await sleep_for(settings.reconnect_backoff);
      co_return;
    }
    connection.handshake_end_time = runtime.now();
    connection.key = socket->key;
    const Error cause = co_await exchange_frames(connection, std::move(socket->socket));
    if (cause.code == ErrorCode::kInvalidArgument) {
      runtime.count_event("rpc.response_malformed");
      runtime.get_logger().warn("rpc_response_malformed address={:?} error={:?}", address, cause.message);
    }
    for (PendingCall& call : connection.calls_by_age) call.was_connection_reset = cause.code != ErrorCode::kTimeout;
    connection.fail_calls(
        {ErrorCode::kUnavailable, fmt::format("the connection to {} failed: {}", address, cause.message)});
  }

  // A connection with a key that is no longer active finishes its calls, and closes when it has been idle.
  bool has_outdated_key(Connection& connection) const {
    const uint64_t generation = key.get_generation();
    if (!connection.key || std::exchange(connection.key->generation, generation) == generation) return false;
    return connection.key->own_key != key.get_keys().active || key.is_revoked(connection.key->peer_id);
  }

  // Before the handshake has ended, run_connection makes the check instead.
  Result<> check_server_key(Connection& connection, uint16_t method_number) const {
    if (key.ring == nullptr || (connection.key && connection.key->peer_id == GatewayKeyId{}) ||
        key.ring->get_policy().may_serve(method_number)) {
      return {};
    }
    connection.needs_cluster_key = true;
    if (!connection.key) return {};
    return make_error(ErrorCode::kUnavailable, "a gateway key does not serve RPC method {}", method_number);
  }

  Result<Connection*> open_connection(const std::string& address, Channel channel) {
    Connection* connection = find_connection(address, channel);
    if (connection == nullptr || connection->stream.is_closed() || has_outdated_key(*connection) ||
        (connection->key && is_peer_outdated(runtime, *connection->key))) {
      get_scope().spawn(run_connection(address, channel));
      connection = find_connection(address, channel);
    }
    if (connection->failure) return std::unexpected(*connection->failure);
    if (connection->stream.get_unsent_bytes() <= settings.max_unsent_bytes) return connection;
    runtime.count_event("rpc.client_busy");
    return make_error(ErrorCode::kBusy, "{} bytes are unsent to {}", connection->stream.get_unsent_bytes(), address);
  }

  Runtime& runtime;
  ClusterKey key;
  RpcSettings settings;
  PeerKeySource peer_key_source;
  std::array<std::array<Pool, kChannelCount>, kMaxThreadCount> pools;
  // Shared by all connections, because the payload pacer orders responses by it.
  std::atomic<uint32_t> next_call_id = 0;
  std::array<size_t, kMaxThreadCount> resend_debts{};
  std::array<CongestionDetector, kMaxThreadCount> congestion_detectors;
  TlsSlotTable tls_slots{kMaxTlsHandshakesPerThread};
  std::atomic<uint64_t> handshake_count = 0;               // Of those that have succeeded.
  absl::flat_hash_map<std::string, size_t> address_ranks;  // In the order of their first get_bulk_thread.
  TaskScope scope;
};

RpcClient::RpcClient(Runtime& runtime, const ClusterKey& key, RpcSettings settings)
    : state_(new State{.runtime = runtime,
                       .key = key,
                       .settings = add_missing_link(runtime, std::move(settings)),
                       .scope = TaskScope(runtime)}) {}

RpcClient::~RpcClient() = default;

Task<Result<BufferChain>> RpcClient::route_call(uint16_t method_number, const std::string& address,
                                                const google::protobuf::MessageLite& request,
                                                google::protobuf::MessageLite& response, CallOptions options) {
  const bool is_moved = options.channel == Channel::kBackground && Executor::get_current_thread_index() == 0 &&
                        state_->runtime.get_bulk_thread_count() > 0;
  return is_moved ? call_on_bulk_thread(method_number, address, request, response, std::move(options))
                  : call_untyped(method_number, address, request, response, std::move(options));
}

Task<Result<BufferChain>> RpcClient::call_on_bulk_thread(uint16_t method_number, const std::string& address,
                                                         const google::protobuf::MessageLite& request,
                                                         google::protobuf::MessageLite& response, CallOptions options) {
  const std::shared_ptr<google::protobuf::MessageLite> owned_request(request.New());
  const std::shared_ptr<google::protobuf::MessageLite> owned_response(response.New());
  owned_request->CheckTypeAndMergeFrom(request);
  CO_ASSIGN_OR_RETURN(BufferChain payload,
                      co_await get_bulk_thread(address).run([=, this, owned_options = std::move(options)]() mutable {
                        return call_untyped(method_number, address, *owned_request, *owned_response,
                                            std::move(owned_options));
                      }));
  response.CheckTypeAndMergeFrom(*owned_response);
  co_return payload;
}

TimePoint RpcClient::get_handshake_end_time(const std::string& address, Channel channel) const {
  const Connection* connection = state_->find_connection(address, channel);
  return connection == nullptr || connection->failure ? TimePoint::min() : connection->handshake_end_time;
}

size_t RpcClient::get_unsent_bytes(const std::string& address, Channel channel) const {
  const Connection* connection = state_->find_connection(address, channel);
  return connection == nullptr ? 0 : connection->stream.get_unsent_bytes();
}

Thread& RpcClient::get_bulk_thread(const std::string& address) {
  const size_t thread_count = state_->runtime.get_bulk_thread_count();
  if (thread_count <= 1) return state_->runtime.get_thread(thread_count);
  const size_t rank = state_->address_ranks.try_emplace(address, state_->address_ranks.size()).first->second;
  return state_->runtime.get_thread(1 + rank % thread_count);
}

const LinkScheduler& RpcClient::get_link() const { return *state_->settings.link; }

const ClusterKey& RpcClient::get_cluster_key() const { return state_->key; }

void RpcClient::set_peer_key_source(PeerKeySource source) {
  state_->peer_key_source = [&runtime = state_->runtime, owned = std::move(source)](KeySet keys, GatewayKeyId id) {
    return runtime.get_main_thread().run([owned, keys, id] { return owned(keys, id); });
  };
}

Runtime& RpcClient::get_runtime() const { return state_->runtime; }

Task<Result<BufferChain>> RpcClient::call_untyped(uint16_t method_number, const std::string& address,
                                                  const google::protobuf::MessageLite& request,
                                                  google::protobuf::MessageLite& response, CallOptions options) {
  size_t& resend_debt = state_->resend_debts[Executor::get_current_thread_index()];
  if (options.is_idempotent && resend_debt > 0) --resend_debt;
  const std::string resend_address = options.is_idempotent ? address : "";
  const bool is_shared = options.channel == Channel::kBulk && Executor::get_current_thread_kind() == ThreadKind::kBulk;
  const Channel channel = is_shared ? Channel::kBackground : options.channel;
  for (bool is_resend = false;; is_resend = true) {
    CO_ASSIGN_OR_RETURN(Connection * connection,
                        state_->open_connection(is_resend ? resend_address : address, channel));
    CO_RETURN_IF_ERROR(state_->check_server_key(*connection, method_number));
    const FrameHeader header{.type = FrameType::kRequest,
                             .priority = options.priority,
                             .is_bulk = options.channel == Channel::kBulk,
                             .code = method_number,
                             .call_id = state_->next_call_id++};
    BufferChain payload = options.is_idempotent ? options.payload : std::exchange(options.payload, {});
    CO_RETURN_IF_ERROR(connection->stream.append_message(
        header, request, std::move(payload), {.flow = options.flow, .is_ciphertext = options.is_payload_ciphertext}));
    PendingCall call(*connection, header, response);
    call.flow = options.flow;
    call.is_leader_call = options.is_leader_call;
    call.is_cross_cluster = options.is_cross_cluster;
    call.restarts_timeout_in_handshake = options.restarts_timeout_on_progress || channel != Channel::kForeground;
    if (header.is_bulk && options.response_bytes > 0) {
      call.response_ticket = connection->stream.get_pacer().create_ingress_ticket(options.flow, options.response_bytes);
    }
    for (TimePoint start_time = state_->runtime.now();;) {
      const bool has_advanced =
          co_await call.advanced.wait(start_time + std::min(options.timeout, kNoDeadline - start_time));
      if (call.result) break;
      if (has_advanced) {
        start_time = state_->runtime.now();
      } else {
        const TimePoint progress_time = state_->find_progress_time(*connection, header.call_id);
        if (!options.restarts_timeout_on_progress || progress_time <= start_time) break;
        start_time = progress_time;
      }
      if (options.progress_time != nullptr) *options.progress_time = start_time;
    }
    if (!call.result) {
      co_return make_error(ErrorCode::kTimeout, "RPC method {} got no answer within {} s", method_number,
                           to_seconds(options.timeout));
    }
    if (!options.is_idempotent || !call.was_connection_reset || is_resend || resend_debt >= kMaxResendDebt) {
      co_return std::move(*call.result);
    }
    resend_debt += kCreditsPerResend;
    state_->runtime.count_event("rpc.call_resent");
  }
}

}  // namespace strew
