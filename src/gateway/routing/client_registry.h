// Has the controller record which clients use each volume through this gateway, so that it refuses a rollback or a
// deletion under a client that is only waiting to reconnect.
//
// Invariant: a client is reported as disconnected only when it has itself closed each of its connections, or when
// its process has closed a later connection and exited. Nothing tells a reconnect from a further connection, so an
// interrupted connection is never taken as replaced.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "chunk/cluster_view.h"
#include "gateway/settings.h"
#include "protocol/controller_client.h"
#include "protocol/volume_service.pb.h"
#include "runtime/task_scope.h"

namespace strew {

class ClientRegistry {
 public:
  using Key = ClientKey;

  ClientRegistry(Runtime& runtime, RpcClient& rpc, ControllerClient& controller, const ClusterView& view,
                 const GatewaySettings& settings);

  // Returns kConflict if the client is reconnecting, and has used the volume before a rollback. That happens only if no
  // controller could be told of the client.
  Result<> add_connection(const Key& key, uint32_t rollback_count);
  // Succeeds when the controller has the client's record or, if none answers, the state directory and 5 nodes have it.
  Task<Result<>> wait_until_reported(Key key, uint32_t rollback_count, std::string volume_name);
  void remove_closed_connection(const Key& key);
  // used_rollback_count is the session's, if any of its requests has succeeded.
  void remove_interrupted_connection(const Key& key, std::optional<uint32_t> used_rollback_count, bool is_unreachable);
  bool has_client(const Key& key) const { return clients_.contains(key); }
  bool has_unreported_changes() const { return !changed_keys_.empty() || !keys_in_flight_.empty(); }

 private:
  struct Client {
    size_t connection_count = 0;
    size_t interrupted_count = 0;  // Connections that the client has neither closed nor replaced.
    std::optional<uint32_t> used_rollback_count;
    size_t timeout_count = 0;  // Those of the interrupted connections that have ended with a TCP timeout.

    bool is_unreachable() const { return connection_count == 0 && timeout_count == interrupted_count; }
  };

  void schedule_report(const Key& key);
  wire::ReportClientsRequest make_report(const std::set<Key>& keys);
  Task<> send_reports();
  // Adds to node_addresses the nodes that have queued the report.
  Task<> relay_report(wire::ReportClientsRequest request, std::set<std::string>& node_addresses);
  void report_exited_processes();

  Runtime& runtime_;
  RpcClient& rpc_;
  ControllerClient& controller_;
  const ClusterView& view_;
  std::string gateway_name_;
  uint64_t gateway_id_;
  std::shared_ptr<UnreportedClients> unreported_clients_;
  bool has_host_;  // False in the simulator, which has neither files nor client processes.
  uint64_t start_id_;
  uint64_t sequence_ = 0;
  std::map<Key, Client> clients_;
  std::set<Key> closed_process_keys_;  // Processes that have closed their last connection, and may still run.
  std::set<Key> changed_keys_;
  std::set<Key> keys_in_flight_;
  bool has_report_failed_ = false;
  Condition key_changed_;
  Condition report_ended_;
  TaskScope tasks_;
};

}  // namespace strew
