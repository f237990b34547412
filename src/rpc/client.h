// Calls to other processes, over a pool of authenticated connections.
#pragma once

#include <google/protobuf/message_lite.h>

#include <atomic>
#include <memory>
#include <string>

#include "rpc/handshake.h"
#include "rpc/message.h"
#include "rpc/settings.h"
#include "runtime/runtime.h"

namespace strew {

struct CallOptions {
  // Off the foreground channel, it restarts whenever the server reports that the call's queue has advanced, and while
  // the connection waits behind TLS handshakes that succeed.
  Duration timeout = 5s;
  Channel channel = Channel::kForeground;
  BufferChain payload;
  // Below kClient and on Channel::kBulk, a large payload of the request or the response is paced, and later calls may
  // overtake it. If the caller stops waiting before its first grant, the payload is not sent.
  Priority priority = Priority::kClient;
  FlowId flow = 0;
  // On Channel::kBulk, the expected size of the response's payload. If it is set, the responses of a flow are granted
  // in the order of their calls instead of their offers, so that the server with the longest backlog is never idle.
  size_t response_bytes = 0;
  // Allows one more attempt if the connection is reset.
  bool is_idempotent = false;
  // For the foreground channel. The timeout restarts while the connection waits behind TLS handshakes that succeed, and
  // with each answer to an earlier call on it, until a later call is answered. So a backlog alone does not fail the
  // call.
  bool restarts_timeout_on_progress = false;
  // If not null, it is set whenever the timeout restarts. Not for Channel::kBackground, whose calls change threads.
  std::atomic<TimePoint>* progress_time = nullptr;
  bool is_payload_ciphertext = false;  // As in Message.
  // The peer succeeds only if it is the leader. A process without a cluster ID then adopts the peer's.
  bool is_leader_call = false;
  bool is_cross_cluster = false;  // RpcClient::call copies it from the method.
};

// Any thread of the runtime may call, and each has its own connections.
class RpcClient {
 public:
  RpcClient(Runtime& runtime, const ClusterKey& key, RpcSettings settings = {});
  ~RpcClient();

  // Sends the request at most once, unless it is idempotent. Returns the handler's error, kTimeout, kUnavailable if the
  // connection failed or the peer belongs to another cluster, or kBusy if this end or the peer has no memory for it or
  // it has arrived damaged. address and request are not used after the first suspension, except that an idempotent
  // request must outlive the call.
  template <typename Request, typename Response>
  Task<Result<Message<Response>>> call(Method<Request, Response> method, const std::string& address,
                                       const Request& request, CallOptions options = {}) {
    Message<Response> response;
    options.is_cross_cluster = method.is_cross_cluster;
    CO_ASSIGN_OR_RETURN(response.payload,
                        co_await route_call(method.number, address, request, response.body, std::move(options)));
    co_return response;
  }

  // Of the calling thread's connection. Returns kNoDeadline during the handshake, and TimePoint::min() without one.
  TimePoint get_handshake_end_time(const std::string& address, Channel channel) const;
  // Of the calling thread's connection, or 0 without one.
  size_t get_unsent_bytes(const std::string& address, Channel channel) const;
  // The thread that makes the main thread's background calls to the address. On a bulk thread, Channel::kBulk uses
  // the connection of Channel::kBackground, so calls from there add no connection. Only for the main thread.
  Thread& get_bulk_thread(const std::string& address);
  const LinkScheduler& get_link() const;
  Runtime& get_runtime() const;
  const ClusterKey& get_cluster_key() const;
  // Precedes the first call. source runs on the main thread.
  void set_peer_key_source(PeerKeySource source);

 private:
  struct State;

  // Moves a background call of the main thread to a bulk thread.
  Task<Result<BufferChain>> route_call(uint16_t method_number, const std::string& address,
                                       const google::protobuf::MessageLite& request,
                                       google::protobuf::MessageLite& response, CallOptions options);
  Task<Result<BufferChain>> call_on_bulk_thread(uint16_t method_number, const std::string& address,
                                                const google::protobuf::MessageLite& request,
                                                google::protobuf::MessageLite& response, CallOptions options);
  Task<Result<BufferChain>> call_untyped(uint16_t method_number, const std::string& address,
                                         const google::protobuf::MessageLite& request,
                                         google::protobuf::MessageLite& response, CallOptions options);

  std::unique_ptr<State> state_;
};

}  // namespace strew
