// The client's end of one connection of the workload. It acts while its gateway is paused or has stopped reading.
#pragma once

#include <map>

#include "runtime/runtime.h"
#include "tests/simulation/harness/history.h"

namespace strew {

// The session uses it as the socket, of which it reads only the state.
class RemoteClient final : public Socket, public ListHook {
 public:
  RemoteClient(History& history, std::string export_name, bool has_queue)
      : history_(history), export_name_(std::move(export_name)), has_queue_(has_queue) {}

  Task<Result<size_t>> receive(Buffer /*destination*/) override { std::terminate(); }
  Task<Result<>> send(BufferChain /*data*/) override { std::terminate(); }
  PeerState get_peer_state() const override { return has_closed_ ? PeerState::kClosed : PeerState::kConnected; }

  const std::string& get_export_name() const { return export_name_; }
  // Its writes reach the session late, and it closes the connection early.
  bool has_queue() const { return has_queue_; }
  bool has_closed() const { return has_closed_; }
  bool is_fenced() const { return is_fenced_; }

  // A write that starts after a fence is not recorded, so a read of its data violates linearizability.
  void record_write_start(ClientRequest& request) {
    history_.record_start(request);
    if (!is_fenced_) pending_writes_[request.id] = request;
  }
  void record_write_end(const ClientRequest& request, bool is_acknowledged) {
    if (pending_writes_.erase(request.id) > 0) history_.record_write_end(request, is_acknowledged);
  }

  // Both end the pending writes in the history, although the gateway still holds them.
  void close_connection() {
    has_closed_ = true;
    end_pending_writes();
  }
  void record_fence() {
    is_fenced_ = true;
    end_pending_writes();
  }

 private:
  void end_pending_writes() {
    for (const auto& [id, request] : std::exchange(pending_writes_, {})) history_.record_write_end(request, false);
  }

  History& history_;
  std::string export_name_;
  std::map<uint32_t, ClientRequest> pending_writes_;
  bool has_queue_;
  bool has_closed_ = false;
  bool is_fenced_ = false;
};

}  // namespace strew
