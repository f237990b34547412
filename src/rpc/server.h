// Serves calls from authenticated peers.
//
// Handlers start in the order in which requests finish arriving, run concurrently, and run to completion even if the
// caller has gone. Destroying the server cancels them, so it is declared after everything that they use, and
// before the BulkThreads.
#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <type_traits>

#include "rpc/frame_stream.h"
#include "rpc/message.h"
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

  enum class Affinity : uint8_t { kMainThread, kConnectionThread };

  // The server keeps handler alive, so it may be a coroutine lambda with captures.
  template <typename Request, typename Response>
  void add_handler(Method<Request, Response> method, std::type_identity_t<Handler<Request, Response>> handler,
                   Affinity affinity = Affinity::kMainThread) {
    auto dispatcher = [handler = std::move(handler)](Responder responder, Frame& frame) {
      return run_handler<Request, Response>(handler, std::move(responder), frame);
    };
    STREW_CHECK(dispatchers_.emplace(method.number, Dispatcher{std::move(dispatcher), affinity}).second);
  }

 private:
  struct Connection;

  // Answers one request, and counts it against its connection's limits while it exists. Any thread may use it.
  class Responder {
   public:
    Responder(std::shared_ptr<Connection> connection, const FrameHeader& request);
    Responder(Responder&&) = default;
    ~Responder();

    void send_response(const google::protobuf::MessageLite& body, BufferChain payload);
    void send_error(const Error& error);
    void close_connection(Error cause);

   private:
    bool is_on_connection_thread() const;

    std::shared_ptr<Connection> connection_;
    uint32_t call_id_;
    Priority priority_;
    size_t request_bytes_;
  };

  struct Dispatcher {
    std::function<Task<>(Responder, Frame&)> start_handler;
    Affinity affinity;
  };

  struct AuthenticatedSocket {
    std::unique_ptr<Socket> socket;
    Channel channel;
  };

  // frame is not used after the first suspension.
  template <typename Request, typename Response>
  static Task<> run_handler(const Handler<Request, Response>& handler, Responder responder, Frame& frame) {
    Message<Request> request{.payload = std::move(frame.payload)};
    if (Result<> parsed = parse_body(frame.body, request.body); !parsed) {
      responder.close_connection(std::move(parsed.error()));
      co_return;
    }
    Result<Message<Response>> response = co_await handler(std::move(request));
    if (response) {
      responder.send_response(response->body, std::move(response->payload));
    } else {
      responder.send_error(response.error());
    }
  }

  Task<> accept_connections(std::unique_ptr<Listener> listener);
  Task<> serve_connection(std::unique_ptr<Socket> socket);
  Task<> start_connection(std::unique_ptr<Socket> socket);
  Task<Result<AuthenticatedSocket>> authenticate_client(std::unique_ptr<Socket> socket);
  void start_handler(const Dispatcher& dispatcher, Responder responder, Frame& frame);
  Task<> send_keepalives(Connection& connection);
  Result<> dispatch_frame(const std::shared_ptr<Connection>& connection, Frame& frame);
  void log_protocol_error(const Error& error);

  Runtime& runtime_;
  ClusterKey key_;
  RpcSettings settings_;
  std::map<uint16_t, Dispatcher> dispatchers_;
  std::map<uint64_t, Event*> handshakes_;  // By age. Setting the event ends the handshake.
  uint64_t next_handshake_id_ = 0;
  size_t bulk_connection_count_ = 0;
  std::atomic<TimePoint> next_log_time_{};
  TaskScope scope_;
};

}  // namespace strew
