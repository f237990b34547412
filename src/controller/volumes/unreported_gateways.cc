#include "controller/volumes/unreported_gateways.h"

namespace strew {
namespace {

constexpr char kUnreportedGatewayPrefix[] = "unreported-gateway/";
constexpr char kRelayIntervalKey[] = "relay-interval";  // Only f58c9f2 wrote it.

// The first thread of a gateway reports the stored clients of all its threads.
bool is_first_thread(const std::string& gateway_name) { return !gateway_name.contains('/'); }

}  // namespace

Task<Result<>> UnreportedGateways::load() {
  CO_ASSIGN_OR_RETURN(const auto gateways, co_await store_.load<stored::UnreportedGateway>(kUnreportedGatewayPrefix));
  for (const stored::UnreportedGateway& gateway : gateways) gateways_[gateway.id()] = gateway;
  std::vector<std::string> migrated_names;
  for (const auto& [name, record] : journals_.get_gateways()) {
    // A gateway without an ID had no state directory.
    if (record.is_migrated() || record.id() == 0 || !is_first_thread(name)) continue;
    stored::UnreportedGateway& gateway = gateways_[record.id()];
    gateway.set_id(record.id());
    // A record without an address is that of a replaced gateway, and already has such a name.
    gateway.set_name(record.address().empty() ? name : fmt::format("{}@{:016x}", name, record.id()));
    gateway.set_last_volume(catalog_.get_last_volume_id());
    gateway.set_catalog_cursor(catalog_.get_cursor());
    store_.stage_put(make_numbered_key(kUnreportedGatewayPrefix, gateway.id()), gateway);
    migrated_names.push_back(name);
  }
  if (!migrated_names.empty()) store_.stage_erase(kRelayIntervalKey);
  for (const std::string& name : migrated_names) journals_.migrate_gateway(name);
  co_return {};
}

void UnreportedGateways::apply_journal_request(const wire::OpenJournalRequest& request) {
  if (is_first_thread(request.gateway_name())) erase_gateway(request.gateway_id());
}

Result<> UnreportedGateways::remove_gateway(const std::string& name) {
  for (const auto& [id, gateway] : gateways_) {
    if (gateway.name() != name) continue;
    erase_gateway(id);
    return {};
  }
  const auto record = journals_.get_gateways().find(name);
  const uint64_t id = record != journals_.get_gateways().end() && is_first_thread(name) ? record->second.id() : 0;
  RETURN_IF_ERROR(journals_.remove_gateway(name));
  erase_gateway(id);
  return {};
}

Result<> UnreportedGateways::check_clients_reported(const VolumeCatalog::Volume& volume) const {
  for (const auto& [id, gateway] : gateways_) {
    if (volume.get_record().id() > gateway.last_volume() || volume.durable.fence_cursor() > gateway.catalog_cursor())
      continue;
    return make_error(ErrorCode::kConflict,
                      "volume {0} may have a client that only gateway {1} has recorded, which has not started since "
                      "the upgrade: start it, use --force or `strew volume fence`, or stop its clients and run `strew "
                      "gateway remove {1}`",
                      volume.get_record().name(), gateway.name());
  }
  return {};
}

void UnreportedGateways::erase_gateway(uint64_t id) {
  if (gateways_.erase(id) > 0) store_.stage_erase(make_numbered_key(kUnreportedGatewayPrefix, id));
}

}  // namespace strew
