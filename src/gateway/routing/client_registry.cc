#include "gateway/routing/client_registry.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <csignal>

#include "protocol/volume_methods.h"

namespace strew {
namespace {

constexpr Duration kReportTimeout = 1s;
constexpr Duration kReportRetryDelay = 100ms;
// A client that is admitted without a record costs its volume a fence, so it first waits for an election.
constexpr Duration kLeaderChangeTimeout = 5s;
constexpr Duration kBusyLeaderTimeout = 30s;
constexpr Duration kExitPollInterval = 100ms;
constexpr size_t kMaxClientsPerReport = 256;

// The kernel reports a peer outside this PID namespace as process 0.
bool is_single_process(const std::string& identity) {
  return identity.starts_with("process ") && identity != "process 0";
}

// Requires is_single_process(identity).
bool has_process_exited(const std::string& identity) {
  pid_t process_id = 0;
  return absl::SimpleAtoi(identity.substr(identity.find(' ')), &process_id) && ::kill(process_id, 0) != 0 &&
         errno == ESRCH;
}

}  // namespace

ClientRegistry::ClientRegistry(Runtime& runtime, ControllerClient& controller, const GatewaySettings& settings)
    : runtime_(runtime),
      controller_(controller),
      settings_(settings),
      start_id_(runtime.generate_random()),
      tasks_(runtime) {
  tasks_.spawn(send_reports());
  if (settings_.has_client_processes) {
    tasks_.spawn([this]() -> Task<> {
      for (;; co_await sleep_for(kExitPollInterval)) report_exited_processes();
    });
  }
}

Task<> ClientRegistry::report_stored_clients() {
  const StoredClients& stored = settings_.stored_clients;
  if (!stored.record_delivery || settings_.name.contains('/')) co_return;  // The first thread reports for all.
  for (const StoredClients::Client& client : stored.clients) {
    ++clients_[client.key].interrupted_count;
    schedule_report(client.key);
  }
  for (const StoredClients::Client& client : stored.clients) {
    while (is_unreported(client.key)) co_await report_succeeded_.wait();
  }
  stored.record_delivery();
}

void ClientRegistry::add_connection(const Key& key) {
  const auto known = clients_.find(key);
  const bool needs_report = known == clients_.end() || known->second.is_unreachable();
  Client& client = clients_[key];
  closed_process_keys_.erase(key);
  ++client.connection_count;
  if (needs_report) schedule_report(key);
}

void ClientRegistry::add_kept_connection(const Key& key) {
  add_connection(key);
  Client& client = clients_.at(key);
  if (client.interrupted_count > client.timeout_count) --client.interrupted_count;
}

wire::KeptClients ClientRegistry::save_clients() {
  tasks_.cancel_all();
  wire::KeptClients kept;
  kept.set_start_id(start_id_);
  kept.set_last_sequence(last_sequence_);
  std::set<Key> keys = changed_keys_;
  keys.insert(keys_in_flight_.begin(), keys_in_flight_.end());
  keys.insert(closed_process_keys_.begin(), closed_process_keys_.end());
  for (const auto& [key, client] : clients_) keys.insert(key);
  for (const Key& key : keys) {
    const Client client = clients_.contains(key) ? clients_.at(key) : Client();
    wire::KeptClients::Client& entry = *kept.add_clients();
    entry.set_volume(key.volume);
    entry.set_fence_count(key.fence_count);
    entry.set_identity(key.identity);
    entry.set_uses_volume_name(key.uses_volume_name);
    entry.set_interrupted_count(client.interrupted_count + client.connection_count);
    entry.set_timeout_count(client.timeout_count);
    entry.set_is_closed_process(closed_process_keys_.contains(key));
    entry.set_is_unreported(is_unreported(key));
  }
  return kept;
}

void ClientRegistry::restore_clients(const wire::KeptClients& kept) {
  STREW_CHECK(last_sequence_ == 0 && clients_.empty());
  start_id_ = kept.start_id();
  last_sequence_ = kept.last_sequence();
  for (const wire::KeptClients::Client& entry : kept.clients()) {
    const Key key{entry.volume(), entry.fence_count(), entry.identity(), entry.uses_volume_name()};
    if (entry.interrupted_count() > 0) clients_[key] = {0, entry.interrupted_count(), entry.timeout_count()};
    if (entry.is_closed_process()) closed_process_keys_.insert(key);
    if (entry.is_unreported()) schedule_report(key);
  }
}

Task<bool> ClientRegistry::wait_until_reported(Key key, TimePoint last_contact_time) {
  const TimePoint max_deadline = runtime_.now() + kBusyLeaderTimeout;
  while (is_unreported(key)) {
    // The report gets one attempt in any case, because the outage may just have ended.
    const TimePoint outage_deadline =
        std::clamp(last_contact_time + kLeaderChangeTimeout, progress_time_ + kReportTimeout,
                   progress_time_ + kLeaderChangeTimeout);
    const TimePoint deadline =
        std::max(outage_deadline, std::min(last_busy_time_ + kLeaderChangeTimeout, max_deadline));
    if (runtime_.now() >= deadline) break;
    co_await report_succeeded_.wait(deadline);
  }
  co_return !is_unreported(key);
}

void ClientRegistry::remove_closed_connection(const Key& key) {
  Client& client = clients_.at(key);
  --client.connection_count;
  if (client.connection_count == 0 && is_single_process(key.identity)) {
    closed_process_keys_.insert(key);
    if (!settings_.has_client_processes) return report_exited_processes();
  }
  if (client.connection_count > 0 || client.interrupted_count > client.timeout_count) return;
  if (client.interrupted_count == 0) clients_.erase(key);
  schedule_report(key);
}

void ClientRegistry::remove_interrupted_connection(const Key& key, bool is_unreachable) {
  Client& client = clients_.at(key);
  --client.connection_count;
  ++client.interrupted_count;
  if (is_unreachable) ++client.timeout_count;
  if (client.is_unreachable()) schedule_report(key);
}

void ClientRegistry::report_exited_processes() {
  std::erase_if(closed_process_keys_, [&](const Key& key) {
    if (settings_.has_client_processes && !has_process_exited(key.identity)) return false;
    clients_.erase(key);
    schedule_report(key);
    return true;
  });
}

void ClientRegistry::schedule_report(const Key& key) {
  if (!has_unreported_changes()) progress_time_ = runtime_.now();
  changed_keys_.insert(key);
  key_changed_.notify_all();
}

wire::ReportClientsRequest ClientRegistry::make_report(const std::set<Key>& keys) const {
  wire::ReportClientsRequest request;
  request.set_gateway_name(settings_.name);
  request.set_gateway_id(settings_.id);
  request.set_start_id(start_id_);
  for (const Key& key : keys) {
    wire::ReportClientsRequest::Client& client = *request.add_clients();
    client.set_volume(key.volume);
    client.set_fence_count(key.fence_count);
    client.set_identity(key.identity);
    client.set_uses_volume_name(key.uses_volume_name);
    client.set_has_disconnected(!clients_.contains(key));
    const bool has_exited = is_single_process(key.identity) && !closed_process_keys_.contains(key);
    client.set_is_unreachable(clients_.contains(key) ? clients_.at(key).is_unreachable() : has_exited);
    client.set_is_single_process(is_single_process(key.identity));
  }
  return request;
}

// A report is repeated unchanged until it succeeds, so that a leader which has applied it stages nothing again.
Task<> ClientRegistry::send_reports() {
  while (true) {
    while (changed_keys_.empty()) co_await key_changed_.wait();
    while (!changed_keys_.empty() && keys_in_flight_.size() < kMaxClientsPerReport) {
      keys_in_flight_.insert(changed_keys_.extract(changed_keys_.begin()));
    }
    wire::ReportClientsRequest request = make_report(keys_in_flight_);
    request.set_sequence(++last_sequence_);
    for (;; co_await sleep_for(kReportRetryDelay)) {
      const Result<wire::Empty> reply = co_await controller_.call(kReportClients, request, kReportTimeout);
      if (reply) break;
      if (has_error(reply, ErrorCode::kBusy)) last_busy_time_ = runtime_.now();
    }
    keys_in_flight_.clear();
    progress_time_ = runtime_.now();
    report_succeeded_.notify_all();
  }
}

}  // namespace strew
