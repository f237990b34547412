#include "controller/membership/version_monitor.h"

#include <ranges>

#include "controller/text.h"
#include "rpc/handshake.h"

namespace strew {
namespace {

constexpr Duration kGreetingPassInterval = 5s;
constexpr Duration kGreetingTimeout = 2s;
constexpr size_t kMaxConcurrentGreetingCount = 16;
constexpr Duration kVersionRefusalLifetime = 10s;
constexpr size_t kMaxVersionRefusalCount = 1000;
constexpr size_t kMaxProcessNameBytes = 200;

// The threads of a gateway are named NAME/N.
std::string describe_process(std::string_view role, const std::string& name) {
  return fmt::format("{} {}", role,
                     truncate_text(role == "gateway" ? name.substr(0, name.find('/')) : name, kMaxProcessNameBytes));
}

}  // namespace

VersionMonitor::VersionMonitor(Runtime& runtime, const DiskRegistry& registry, const JournalTable& journals)
    : runtime_(runtime), registry_(registry), journals_(journals), tasks_(runtime) {
  tasks_.spawn(read_greetings());
}

Result<> VersionMonitor::admit_process(std::string_view role, const std::string& name,
                                       const ClusterVersionInterval& versions) {
  const std::string process = describe_process(role, name);
  Result<> result = check_version_fits(process, versions, registry_.get_active_version());
  refusals_.erase(process);
  greeting_messages_.erase(process);
  if (result) return result;
  runtime_.count_event("controller.incompatible_process_refused");
  if (refusals_.size() < kMaxVersionRefusalCount) refusals_[process] = {result.error().message, runtime_.now()};
  return result;
}

std::vector<std::string> VersionMonitor::list_incompatible_processes() const {
  std::map<std::string, std::string> messages = greeting_messages_;
  for (const auto& [process, refusal] : refusals_) messages[process] = refusal.message;
  const auto values = std::views::values(messages);
  return {values.begin(), values.end()};
}

std::map<std::string, std::string> VersionMonitor::list_silent_processes() const {
  std::map<std::string, std::string> addresses;
  for (const auto& [name, gateway] : journals_.get_gateways()) {
    if (!name.contains('/') && !gateway.address().empty())
      addresses[describe_process("gateway", name)] = gateway.address();
  }
  for (const auto& [id, journal] : journals_.get_journals()) {
    if (journals_.is_gateway_up(journal)) addresses.erase(describe_process("gateway", journal.record.gateway_name()));
  }
  for (const auto& [id, machine] : registry_.get_machines()) {
    if (!machine.record.is_silent() || machine.disks.empty()) continue;
    addresses[describe_process("node", machine.record.name())] = machine.record.address();
  }
  return addresses;
}

Task<> VersionMonitor::read_greetings() {
  while (true) {
    co_await sleep_for(kGreetingPassInterval);
    std::erase_if(refusals_, [&](const auto& entry) {
      return runtime_.now() - entry.second.refused_at > kVersionRefusalLifetime;
    });
    std::map<std::string, std::string> messages;
    const auto read_greeting = [&](std::string process, std::string address) -> Task<> {
      const Result<PeerVersions> peer =
          co_await await_with_deadline(read_peer_versions(runtime_, address), runtime_.now() + kGreetingTimeout);
      if (!peer) co_return;
      if (peer->rpc_version != kRpcVersion) {
        messages[process] = fmt::format(
            "{} speaks RPC version {}, and the cluster speaks {}: install the cluster's release and restart it",
            process, peer->rpc_version, kRpcVersion);
      } else if (const Result<> fit =
                     check_version_fits(process, peer->cluster_versions, registry_.get_active_version());
                 !fit) {
        messages[process] = fit.error().message;
      }
    };
    TaskScope reads(runtime_);
    for (const auto& [process, address] : list_silent_processes()) {
      reads.spawn(read_greeting(process, address));
      co_await reads.join(kMaxConcurrentGreetingCount - 1);
    }
    co_await reads.join();
    greeting_messages_ = std::move(messages);
  }
}

}  // namespace strew
