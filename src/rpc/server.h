// Serves calls from authenticated peers.
//
// The handlers of one connection and affinity start in the order in which requests have credit and finish arriving, run
// concurrently, and run to completion even if the caller has gone. Destroying the server cancels them, so it is
// declared after everything that they use, and before the WorkerThreads.
#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <type_traits>

#include "rpc/handshake.h"
#include "rpc/message.h"
#include "rpc/server_call.h"
#include "rpc/settings.h"
#include "runtime/runtime.h"
#include "runtime/thread.h"

namespace strew {

class RpcServer {
 public:
  template <typename Request, typename Response>
  using Handler = std::function<Task<Result<Message<Response>>>(Message<Request>)>;

  RpcServer(Runtime& runtime, const ClusterKey& key, RpcSettings settings = {});

  // Accepts connections from now on.
  Result<> listen(const std::string& address);

  // Where a handler runs. kLatencyThread is the thread of the connection, unless that is a bulk thread, whose requests
  // go to the main thread.
  enum class Affinity : uint8_t { kMainThread, kLatencyThread, kConnectionThread };

  template <typename Request>
  using DemandFunction = RequestDemand (*)(const Request&);

  // The server keeps handler alive, so it may be a coroutine lambda with captures.
  template <typename Request, typename Response>
  void add_handler(Method<Request, Response> method, std::type_identity_t<Handler<Request, Response>> handler,
                   std::type_identity_t<DemandFunction<Request>> get_demand = nullptr,
                   Affinity affinity = Affinity::kMainThread) {
    if (affinity != Affinity::kConnectionThread)
      handler = bind_to_thread<Request, Response>(std::move(handler), affinity);
    auto dispatcher = [this, handler = std::move(handler), get_demand](std::shared_ptr<ServerConnection> connection,
                                                                       Frame& frame) {
      return serve_call<Request, Response>(handler, get_demand, std::move(connection), frame);
    };
    STREW_CHECK(dispatchers_.emplace(method.number, std::move(dispatcher)).second);
    if (method.is_cross_cluster) cross_cluster_methods_.insert(method.number);
  }

 private:
  using Dispatcher = std::function<Task<>(std::shared_ptr<ServerConnection>, Frame&)>;

  struct PendingHandshake {
    Event* ended;  // Setting it ends the handshake.
    std::shared_ptr<std::atomic<bool>> is_proven;
  };

  struct AuthenticatedSocket {
    std::unique_ptr<Socket> socket;
    Channel channel;
    ConnectionKey key;
  };

  template <typename Request, typename Response>
  Handler<Request, Response> bind_to_thread(Handler<Request, Response> unbound, Affinity affinity) {
    return [this, handler = std::move(unbound), affinity](Message<Request> request) {
      const ThreadKind kind = Executor::get_current_thread_kind();
      if (kind == ThreadKind::kMain || (kind == ThreadKind::kLatency && affinity == Affinity::kLatencyThread)) {
        return handler(std::move(request));
      }
      return runtime_.get_main_thread().run(
          [&handler, owned = std::move(request)]() mutable { return handler(std::move(owned)); });
    };
  }

  // frame is not used after the first suspension.
  template <typename Request, typename Response>
  Task<> serve_call(const Handler<Request, Response>& handler, DemandFunction<Request> get_demand,
                    std::shared_ptr<ServerConnection> connection, Frame& frame) {
    Message<Request> request{.payload = std::move(frame.payload)};
    if (Result<> parsed = parse_body(frame.body, request.body); !parsed) {
      co_return connection->stream.close(std::move(parsed.error()));
    }
    const RequestDemand demand = get_demand == nullptr ? RequestDemand() : get_demand(request.body);
    ServerCall call(std::move(connection), frame.header, demand);
    const Result<bool> is_ready = call.admit_request();
    if (!is_ready) {
      log_refusal(frame.header, demand, is_ready.error());
      co_return call.send_error(is_ready.error());
    }
    if (!*is_ready) {
      const bool may_start = co_await call.wait_until_ready(request.payload);
      if (!may_start) co_return;
    }
    request.is_cancelled = call.get_cancellation_flag();
    Result<Message<Response>> response = co_await handler(std::move(request));
    if (!response) co_return call.send_error(response.error());
    if (!call.send_response(response->body, std::move(response->payload), response->is_payload_ciphertext)) {
      co_await call.wait_until_sent();
    }
  }

  Task<> accept_connections(std::unique_ptr<Listener> listener);
  Task<> serve_connection(AuthenticatedSocket client);
  Task<> start_connection(std::unique_ptr<Socket> socket);
  size_t choose_thread_index(Channel channel);
  Task<Result<AuthenticatedSocket>> authenticate_client(std::unique_ptr<Socket> socket);
  Task<> monitor_connection(ServerConnection& connection);
  Result<> dispatch_frame(const std::shared_ptr<ServerConnection>& connection, Frame& frame);
  Result<> check_connection_key(ServerConnection& connection) const;
  Error report_damaged_request(const FrameHeader& request);
  Result<> check_caller_cluster(ServerConnection& connection, uint16_t method_number);
  bool is_log_allowed();
  void log_refusal(const FrameHeader& request, const RequestDemand& demand, const Error& error);
  void log_protocol_error(const Error& error);

  Runtime& runtime_;
  ClusterKey key_;
  RpcSettings settings_;
  RequestBudget budget_{settings_.request_memory_bytes};
  std::map<uint16_t, Dispatcher> dispatchers_;
  std::set<uint16_t> cross_cluster_methods_;
  std::map<uint64_t, PendingHandshake> handshakes_;  // By age.
  TlsSlotTable tls_slots_{/*slot_count=*/1};
  uint64_t next_handshake_id_ = 0;
  size_t bulk_connection_count_ = 0;
  size_t foreground_connection_count_ = 0;
  std::atomic<TimePoint> next_log_time_{};
  TaskScope scope_;
};

}  // namespace strew
