#include "gateway/routing/client_registry.h"

#include <absl/strings/numbers.h>

#include <csignal>

#include "protocol/client_relay.h"
#include "protocol/volume_methods.h"

namespace strew {
namespace {

constexpr Duration kReportTimeout = 1s;
constexpr Duration kReportRetryDelay = 100ms;
constexpr Duration kStoreTimeout = 4s;
constexpr Duration kStorePollInterval = 5ms;
constexpr Duration kExitPollInterval = 100ms;
constexpr size_t kMaxClientsPerReport = 256;
constexpr size_t kRelayCallCount = 2 * kClientRelayQuorum - 1;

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

ClientRegistry::ClientRegistry(Runtime& runtime, RpcClient& rpc, ControllerClient& controller, const ClusterView& view,
                               const GatewaySettings& settings)
    : runtime_(runtime),
      rpc_(rpc),
      controller_(controller),
      view_(view),
      gateway_name_(settings.name),
      gateway_id_(settings.id),
      unreported_clients_(settings.unreported_clients ? settings.unreported_clients
                                                      : std::make_shared<UnreportedClients>()),
      has_host_(settings.unreported_clients != nullptr),
      start_id_(runtime.generate_random()),
      tasks_(runtime) {
  tasks_.spawn(send_reports());
  if (has_host_) {
    tasks_.spawn([this]() -> Task<> {
      for (;; co_await sleep_for(kExitPollInterval)) report_exited_processes();
    });
  }
  if (gateway_name_.contains('/')) return;  // The first thread reports for all.
  for (const auto& [key, rollback_count] : unreported_clients_->list_earlier_clients()) {
    clients_[key].interrupted_count = 1;
    schedule_report(key);
  }
}

Result<> ClientRegistry::add_connection(const Key& key, uint32_t rollback_count) {
  const auto known = clients_.find(key);
  const bool is_interrupted = known != clients_.end() && known->second.interrupted_count > 0;
  if ((is_interrupted && known->second.used_rollback_count.value_or(rollback_count) < rollback_count) ||
      unreported_clients_->has_missed_rollback(key, rollback_count)) {
    runtime_.count_event("gateway.reconnect_refused");
    return make_error(ErrorCode::kConflict,
                      "volume {} was rolled back while {} used it: stop that client, and run `strew volume fence`",
                      key.volume, key.identity);
  }
  const bool needs_report = known == clients_.end() || known->second.is_unreachable();
  Client& client = clients_[key];
  closed_process_keys_.erase(key);
  ++client.connection_count;
  if (needs_report) schedule_report(key);
  return {};
}

Task<Result<>> ClientRegistry::wait_until_reported(Key key, uint32_t rollback_count, std::string volume_name) {
  const auto is_unreported = [&] { return changed_keys_.contains(key) || keys_in_flight_.contains(key); };
  const TimePoint deadline = runtime_.now() + kReportTimeout;
  while (!has_report_failed_ && is_unreported()) {
    if (!co_await report_ended_.wait(deadline)) break;
  }
  for (; is_unreported(); co_await sleep_for(kStorePollInterval)) {
    unreported_clients_->add_client(key, rollback_count, volume_name);
    if (!has_host_ || unreported_clients_->is_stored(key)) break;
    if (runtime_.now() < deadline + kStoreTimeout) continue;
    runtime_.count_event("gateway.unrecorded_client_refused");
    co_return make_error(ErrorCode::kUnavailable,
                         "no controller answers, and the gateway cannot record {} without a writable --state-directory",
                         key.identity);
  }
  // The state directory is of no use while this gateway is down, and the client may then reconnect to another one.
  for (std::set<std::string> node_addresses; is_unreported() && node_addresses.size() < kClientRelayQuorum;) {
    if (runtime_.now() >= deadline + 2 * kStoreTimeout) {
      co_return make_error(ErrorCode::kUnavailable, "no controller answers, and only {} of {} nodes have recorded {}",
                           node_addresses.size(), kClientRelayQuorum, key.identity);
    }
    co_await relay_report(make_report({key}), node_addresses);
  }
  co_return {};
}

void ClientRegistry::remove_closed_connection(const Key& key) {
  Client& client = clients_.at(key);
  --client.connection_count;
  if (client.connection_count == 0 && is_single_process(key.identity)) {
    closed_process_keys_.insert(key);
    if (!has_host_) return report_exited_processes();
  }
  if (client.connection_count > 0 || client.interrupted_count > client.timeout_count) return;
  if (client.interrupted_count == 0) {
    clients_.erase(key);
    unreported_clients_->remove_client(key, /*has_exited=*/false);
  }
  schedule_report(key);
}

void ClientRegistry::remove_interrupted_connection(const Key& key, std::optional<uint32_t> used_rollback_count,
                                                   bool is_unreachable) {
  Client& client = clients_.at(key);
  --client.connection_count;
  ++client.interrupted_count;
  if (is_unreachable) ++client.timeout_count;
  if (used_rollback_count) {
    client.used_rollback_count = std::min(client.used_rollback_count.value_or(UINT32_MAX), *used_rollback_count);
  }
  if (client.is_unreachable()) schedule_report(key);
}

void ClientRegistry::report_exited_processes() {
  std::erase_if(closed_process_keys_, [&](const Key& key) {
    if (has_host_ && !has_process_exited(key.identity)) return false;
    clients_.erase(key);
    unreported_clients_->remove_client(key, /*has_exited=*/true);
    schedule_report(key);
    return true;
  });
}

void ClientRegistry::schedule_report(const Key& key) {
  changed_keys_.insert(key);
  key_changed_.notify_all();
}

wire::ReportClientsRequest ClientRegistry::make_report(const std::set<Key>& keys) {
  wire::ReportClientsRequest request;
  request.set_gateway_name(gateway_name_);
  request.set_gateway_id(gateway_id_);
  request.set_start_id(start_id_);
  request.set_sequence(++sequence_);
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

// The view does not change without a controller, so its up disks may be down.
Task<> ClientRegistry::relay_report(wire::ReportClientsRequest request, std::set<std::string>& node_addresses) {
  request.set_is_relayed(true);
  std::set<std::string> candidates;
  for (const auto& [id, disk] : view_.get_disks()) {
    if (disk.state() != wire::DISK_FAILED && !node_addresses.contains(disk.address()))
      candidates.insert(disk.address());
  }
  Event has_quorum;
  TaskScope calls(runtime_);
  for (size_t call_count = 0; call_count < kRelayCallCount && !candidates.empty(); ++call_count) {
    const auto index = static_cast<ptrdiff_t>(runtime_.generate_random() % candidates.size());
    calls.spawn([&, address = candidates.extract(std::next(candidates.begin(), index)).value()]() -> Task<> {
      if (co_await rpc_.call(kReportClients, address, request, {.timeout = kReportTimeout}))
        node_addresses.insert(address);
      if (node_addresses.size() >= kClientRelayQuorum) has_quorum.set();
    });
  }
  co_await has_quorum.wait(runtime_.now() + kReportTimeout);
}

Task<> ClientRegistry::send_reports() {
  while (true) {
    while (changed_keys_.empty()) co_await key_changed_.wait();
    while (!changed_keys_.empty() && keys_in_flight_.size() < kMaxClientsPerReport) {
      keys_in_flight_.insert(changed_keys_.extract(changed_keys_.begin()));
    }
    const wire::ReportClientsRequest request = make_report(keys_in_flight_);
    has_report_failed_ = !co_await controller_.call(kReportClients, request, kReportTimeout);
    if (has_report_failed_) changed_keys_.merge(keys_in_flight_);
    keys_in_flight_.clear();
    report_ended_.notify_all();
    if (has_report_failed_) co_await sleep_for(kReportRetryDelay);
  }
}

}  // namespace strew
