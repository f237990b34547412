// Keeps a connection from each repair thread to each other node open, so that a rebuild starts without handshakes.
//
// It connects to one new peer at a time, and pauses in proportion to the time that this has taken. The handshakes of a
// starting cluster therefore take a bounded share of the processors, and slow down when a peer or this node is busy.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "rpc/client.h"
#include "runtime/task_scope.h"

namespace strew {

// Calls kEcho with size_bytes of payload, on the connection of the repair thread with that rank.
Task<Result<>> send_echo(RpcClient& rpc, size_t thread_rank, std::string address, size_t size_bytes, Duration timeout);

class StandbyConnections {
 public:
  StandbyConnections(RpcClient& rpc, size_t max_connection_count)
      : runtime_(rpc.get_runtime()), rpc_(rpc), max_connection_count_(max_connection_count), tasks_(runtime_) {}

  // Ignores a new address at the limit of connections.
  void add_peer(const std::string& address);
  // Returns nullopt while it needs no further addresses: at that limit, or while enough wait for their first attempt.
  std::optional<size_t> get_peer_count_if_ready() const;

 private:
  size_t count_repair_threads() const { return std::max<size_t>(1, runtime_.get_bulk_thread_count()); }
  bool has_capacity() const {
    return (announcement_times_.size() + 1) * count_repair_threads() <= max_connection_count_;
  }
  Task<> connect_new_peers();
  Task<> keep_connected(std::string address, std::shared_ptr<Event> first_attempt_ended);
  Task<bool> send_echoes(const std::string& address);

  Runtime& runtime_;
  RpcClient& rpc_;
  size_t max_connection_count_;
  std::map<std::string, TimePoint> announcement_times_;  // Of the last add_peer call, for each peer.
  std::deque<std::string> new_addresses_;                // connect_new_peers runs while it is not empty.
  TaskScope tasks_;
};

}  // namespace strew
