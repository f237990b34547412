#include "gateway/routing/client_registry.h"

namespace strew {
namespace {

constexpr Duration kReportTimeout = 1s;
constexpr Duration kReportRetryDelay = 100ms;
constexpr size_t kMaxClientsPerReport = 256;

// The kernel reports a peer outside this PID namespace as process 0.
bool is_single_process(const std::string& identity) {
  return identity.starts_with("process ") && identity != "process 0";
}

}  // namespace

ClientRegistry::ClientRegistry(Runtime& runtime, ControllerClient& controller, std::string gateway_name)
    : runtime_(runtime),
      controller_(controller),
      gateway_name_(std::move(gateway_name)),
      start_id_(runtime.generate_random()),
      tasks_(runtime) {
  tasks_.spawn(send_reports());
}

Result<> ClientRegistry::add_connection(Connection& connection, uint32_t rollback_count) {
  const Key& key = connection.key;
  const auto [entry, is_new] = clients_.try_emplace(key);
  Client& client = entry->second;
  if (client.interrupted_count > 0) {
    if (client.used_rollback_count.value_or(rollback_count) < rollback_count) {
      runtime_.count_event("gateway.reconnect_refused");
      return make_error(ErrorCode::kConflict,
                        "volume {} was rolled back while {} used it: stop that client, and run `strew volume fence`",
                        key.volume, key.identity);
    }
    --client.interrupted_count;
    connection.may_be_reconnect = true;
  }
  ++client.connection_count;
  if (std::exchange(client.is_unreachable, false) || is_new) schedule_report(key);
  return {};
}

Task<> ClientRegistry::wait_until_reported(Key key) {
  const TimePoint deadline = runtime_.now() + kReportTimeout;
  while (!has_report_failed_ && (changed_keys_.contains(key) || keys_in_flight_.contains(key))) {
    if (!co_await report_ended_.wait(deadline)) break;
  }
}

void ClientRegistry::remove_closed_connection(const Connection& connection) {
  const Key& key = connection.key;
  Client& client = clients_.at(key);
  if (connection.has_written) writer_keys_.insert(key);
  if (connection.may_be_reconnect && !connection.has_written && !is_single_process(key.identity)) {
    ++client.interrupted_count;
  }
  if (--client.connection_count > 0 || client.interrupted_count > 0) return;
  clients_.erase(key);
  schedule_report(key);
}

void ClientRegistry::remove_interrupted_connection(const Connection& connection,
                                                   std::optional<uint32_t> used_rollback_count, bool is_unreachable) {
  const Key& key = connection.key;
  Client& client = clients_.at(key);
  if (connection.has_written) writer_keys_.insert(key);
  --client.connection_count;
  ++client.interrupted_count;
  if (used_rollback_count) client.used_rollback_count = used_rollback_count;
  client.is_unreachable = is_unreachable && client.connection_count == 0;
  if (client.is_unreachable) schedule_report(key);
}

void ClientRegistry::schedule_report(const Key& key) {
  changed_keys_.insert(key);
  key_changed_.notify_all();
}

Task<> ClientRegistry::send_reports() {
  while (true) {
    while (changed_keys_.empty()) co_await key_changed_.wait();
    wire::ReportClientsRequest request;
    request.set_gateway_name(gateway_name_);
    request.set_start_id(start_id_);
    request.set_sequence(++sequence_);
    while (!changed_keys_.empty() && keys_in_flight_.size() < kMaxClientsPerReport) {
      const Key& key = *keys_in_flight_.insert(changed_keys_.extract(changed_keys_.begin())).position;
      wire::ReportClientsRequest::Client& client = *request.add_clients();
      client.set_volume(key.volume);
      client.set_fence_count(key.fence_count);
      client.set_identity(key.identity);
      client.set_uses_volume_name(key.uses_volume_name);
      client.set_has_disconnected(!clients_.contains(key));
      client.set_is_unreachable(clients_.contains(key) && clients_.at(key).is_unreachable);
      client.set_is_identified(is_single_process(key.identity) || writer_keys_.contains(key));
    }
    has_report_failed_ = !co_await controller_.call(kReportClients, request, kReportTimeout);
    if (has_report_failed_) changed_keys_.merge(keys_in_flight_);
    for (const Key& key : std::exchange(keys_in_flight_, {})) {
      if (!clients_.contains(key) && !changed_keys_.contains(key)) writer_keys_.erase(key);
    }
    report_ended_.notify_all();
    if (has_report_failed_) co_await sleep_for(kReportRetryDelay);
  }
}

}  // namespace strew
