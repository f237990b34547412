// Has the controller record which clients use each volume through this gateway, so that it refuses a rollback or a
// deletion under a client that is only waiting to reconnect.
//
// Invariant: a client is reported as disconnected only when it has itself closed each of its connections, or when
// its process has closed a later connection and exited. Nothing tells a reconnect from a further connection, so an
// interrupted connection is never taken as replaced.
#pragma once

#include <map>
#include <set>

#include "gateway/settings.h"
#include "protocol/controller_client.h"
#include "protocol/volume_service.pb.h"
#include "runtime/task_scope.h"

namespace strew {

class ClientRegistry {
 public:
  using Key = ClientKey;

  ClientRegistry(Runtime& runtime, ControllerClient& controller, const GatewaySettings& settings);

  void add_connection(const Key& key);
  // For a connection that was open at save_clients, in the program before a reload.
  void add_kept_connection(const Key& key);
  // Returns whether the controller has the client's record. It waits for as long as a change of leader takes, counted
  // from the first report that has not been answered, or from last_contact_time if that is earlier. It waits
  // longer for a leader that is only overloaded.
  Task<bool> wait_until_reported(Key key, TimePoint last_contact_time);
  void remove_closed_connection(const Key& key);
  void remove_interrupted_connection(const Key& key, bool is_unreachable);
  // Returns when the controller has the clients that an earlier release has left in the state directory.
  Task<> report_stored_clients();
  // Ends the reports.
  wire::KeptClients save_clients();
  // Precedes any other call.
  void restore_clients(const wire::KeptClients& kept);
  bool has_unreported_changes() const { return !changed_keys_.empty() || !keys_in_flight_.empty(); }

 private:
  struct Client {
    size_t connection_count = 0;
    size_t interrupted_count = 0;  // Connections that the client has neither closed nor replaced.
    size_t timeout_count = 0;      // Those of the interrupted connections that have ended with a TCP timeout.

    bool is_unreachable() const { return connection_count == 0 && timeout_count == interrupted_count; }
  };

  bool is_unreported(const Key& key) const { return changed_keys_.contains(key) || keys_in_flight_.contains(key); }
  void schedule_report(const Key& key);
  wire::ReportClientsRequest make_report(const std::set<Key>& keys) const;
  Task<> send_reports();
  void report_exited_processes();

  Runtime& runtime_;
  ControllerClient& controller_;
  const GatewaySettings& settings_;
  uint64_t start_id_;
  uint64_t last_sequence_ = 0;
  std::map<Key, Client> clients_;
  std::set<Key> closed_process_keys_;  // Processes that have closed their last connection, and may still run.
  std::set<Key> changed_keys_;
  std::set<Key> keys_in_flight_;
  TimePoint progress_time_;  // When a report last succeeded, or the first change after that was scheduled.
  TimePoint last_busy_time_ = TimePoint::min();
  Condition key_changed_;
  Condition report_succeeded_;
  TaskScope tasks_;
};

}  // namespace strew
