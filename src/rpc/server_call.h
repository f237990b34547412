// The server's side of a connection and of its calls. Both belong to the connection's thread.
//
// A call takes credit, receives its paced payload, runs its handler and sends its response, in this order. It holds its
// memory until the response has been sent. Cancellation ends every step but the handler.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>

#include "rpc/frame_stream.h"
#include "rpc/key_ring.h"
#include "rpc/request_budget.h"

namespace strew {

// What a request needs, as far as its body tells.
struct RequestDemand {
  uint32_t resource = 0;  // The ID of the disk or volume that it waits for, or 0.
  FlowId flow = 0;
  size_t response_bytes = 0;
};

struct ServerConnection;

class ServerCall : public ListHook {
 public:
  ServerCall(std::shared_ptr<ServerConnection> connection, const FrameHeader& request, const RequestDemand& demand);
  ServerCall(const ServerCall&) = delete;
  ServerCall& operator=(const ServerCall&) = delete;
  ~ServerCall();

  // Returns whether the handler may start without wait_until_ready, or kBusy.
  Result<bool> admit_request();
  // Waits for credit and for a paced payload. Returns false if the call was cancelled, and has then answered it.
  Task<bool> wait_until_ready(BufferChain& payload);
  // Returns whether the call may end without wait_until_sent.
  bool send_response(const google::protobuf::MessageLite& body, BufferChain payload, bool is_ciphertext);
  void send_error(const Error& error);
  Task<> wait_until_sent();

  void deliver_payload(BufferChain payload);
  void cancel();
  // For a call whose paced payload is incomplete or unusable. It is answered with error, and its handler never runs.
  void refuse(Error error);
  const bool* get_cancellation_flag() const { return &is_cancelled_; }
  // Restarts the caller's timeout if a call of the same queue has succeeded since the previous report.
  void report_progress();

 private:
  size_t get_credit_bytes() const {
    return demand_.response_bytes + (request_.is_paced() ? request_.payload_bytes : 0);
  }
  RequestBudget::Queue* find_queue() const;
  void start_step(TaskScope& scope, Task<> task);
  Task<> wait_for_client(auto is_done);
  void send_cancellation();

  const std::shared_ptr<ServerConnection> connection_;
  const FrameHeader request_;
  const RequestDemand demand_;
  RequestBudget::Queue* const queue_ = find_queue();
  RequestBudget::Reservation reservation_;
  BufferChain paced_payload_;
  std::optional<uint64_t> reported_success_count_;
  bool has_credit_ = false;
  bool has_succeeded_ = false;
  bool is_cancelled_ = false;
  std::optional<Error> refusal_;
  Condition changed_;
};

struct ServerConnection {
  ServerConnection(Runtime& owner, Executor& loop, LinkScheduler& link, RequestBudget& request_budget,
                   const ClusterIdentity* identity)
      : runtime(owner), budget(request_budget), stream(loop, link, identity) {}

  ServerCall* find_bulk_call(uint32_t call_id) const {
    const auto entry = bulk_calls.find(call_id);
    return entry == bulk_calls.end() ? nullptr : entry->second;
  }

  Runtime& runtime;
  RequestBudget& budget;
  RequestBudget::Account account;
  FrameStream stream;
  ConnectionKey key;
  IntrusiveList<ServerCall> calls;
  absl::flat_hash_map<uint32_t, ServerCall*> bulk_calls;  // Those whose payloads may be paced.
};

}  // namespace strew
