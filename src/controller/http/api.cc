#include "controller/http/api.h"

#include <absl/strings/escaping.h>

#include "base/version.h"
#include "controller/http/access_api.h"
#include "controller/http/attachment_api.h"
#include "controller/http/client_reports.h"
#include "controller/http/command_routes.h"
#include "controller/http/credential_api.h"
#include "controller/http/health.h"
#include "controller/http/key_api.h"
#include "controller/http/loss_api.h"
#include "controller/http/membership_api.h"
#include "controller/http/recovery_api.h"
#include "controller/http/report_coverage.h"
#include "controller/http/snapshot_api.h"
#include "controller/http/space_api.h"
#include "controller/http/space_summary.h"
#include "controller/http/tenant_api.h"
#include "controller/http/trash_api.h"
#include "controller/http/upgrade_api.h"
#include "controller/http/volume_api.h"
#include "controller/keys/plaintext_summary.h"

namespace strew::api {
namespace {

Json describe_status(const ControlState& state) {
  const HealthReport report = assess_health(state);
  std::map<std::string, size_t> disk_counts = {
      {"up", 0}, {"suspect", 0}, {"failed", 0}, {"draining", 0}, {"drained", 0}};
  for (const auto& [id, disk] : state.disks.get_disks()) {
    if (!disk.is_removed) ++disk_counts[get_disk_state_name(state, disk)];
  }
  const SpaceSummary space = summarize_space(state);
  const Trash::Usage trash = state.trash.sum_usage();
  const size_t unreported_gateway_count = list_unreported_gateways(state).size();
  Json unknown_fields = Json::array();
  if (!report.is_health_known) unknown_fields.push_back("health");
  if (!report.is_tolerated_failure_count_known) unknown_fields.push_back("tolerated_failure_count");
  const bool may_be_writable = report.health < Health::kReadOnly && unreported_gateway_count > 0;
  if (!report.is_writable && (may_be_writable || !report.is_health_known)) unknown_fields.push_back("is_writable");
  if (!space.free_bytes && report.has_free_space) unknown_fields.push_back("free_bytes");
  return {{"health", format_as(report.health)},
          {"problems", report.problems},
          {"unknown_fields", unknown_fields},
          {"unreported_gateway_count", unreported_gateway_count},
          {"tolerated_failure_count", report.tolerated_failure_count},
          {"down_controller_count", state.control_plane.get_controllers().errors.size()},
          {"down_etcd_member_count", state.control_plane.get_store_members().errors.size()},
          {"is_writable", report.is_writable},
          {"is_full", report.is_full},
          {"cluster_id", absl::BytesToHexString(state.registry.get_cluster_id())},
          {"data_key_ids", state.data_keys.list_key_ids()},
          {"plaintext_bytes", count_plaintext_bytes(state)},
          {"leader", state.settings.name},
          {"version", get_version()},
          {"term", state.store.get_term()},
          {"control_copy_count", state.holders.count_copies()},
          {"machine_count", std::ranges::count_if(state.registry.get_machines(),
                                                  [](const auto& entry) { return !entry.second.disks.empty(); })},
          {"disk_counts", disk_counts},
          {"volume_count", state.catalog.get_ids_by_name().size()},
          {"trash_volume_count", state.catalog.get_trash().size()},
          {"trash_bytes", trash.entry_bytes},
          {"retained_for_clones_bytes", trash.retained_bytes},
          {"capacity_bytes", space.capacity_bytes},
          {"used_bytes", space.used_bytes},
          {"free_bytes", report.has_free_space ? space.free_bytes.value_or(0) : 0}};
}

// A tenant needs the addresses for URIs, and does not see the traffic of others.
Json describe_gateways(const ControlState& state, bool is_for_tenant) {
  std::map<std::string, const JournalTable::Journal*> up_journals;
  std::set<std::string> owner_names;
  for (const auto& [id, journal] : state.journals.get_journals()) {
    if (state.catalog.has_volumes(id)) owner_names.insert(journal.record.gateway_name());
    if (state.journals.is_gateway_up(journal)) up_journals[journal.record.gateway_name()] = &journal;
  }
  Json gateways = Json::array();
  for (const auto& [name, gateway] : state.journals.get_gateways()) {
    const bool is_up = up_journals.contains(name);
    gateways.push_back({{"name", name},
                        {"nbd_address", gateway.nbd_address()},
                        {"nvme_address", gateway.nvme_address()},
                        {"address", gateway.address()},
                        {"is_up", is_up},
                        {"has_volumes", owner_names.contains(name)},
                        {"is_in_maintenance", gateway.is_in_maintenance()},
                        {"is_io_current", is_up && has_current_clients(state, *up_journals.at(name))}});
    if (is_for_tenant) gateways.back().erase("address");
    if (!is_up || is_for_tenant) continue;
    if (const auto& report = up_journals.at(name)->report)
      gateways.back().update(describe_gateway_io(*report, up_journals.at(name)->clients));
  }
  return gateways;
}

Task<Result<Json>> route_query(ControlState& state, const wire::ApiRequest& request) {
  const std::string& path = request.path();
  if (path == "/v1/status") co_return describe_status(state);
  if (path == "/v1/space") co_return co_await describe_space(state);
  if (path == "/v1/repair") co_return state.placement.describe_repair();
  if (path == "/v1/placement") co_return co_await state.placement.describe_machine_sets();
  if (path == "/v1/gateways") co_return describe_gateways(state, !request.sender().tenant().empty());
  if (path == "/v1/top-volumes") co_return ClientReports(state).describe_top_volumes(state.catalog);
  if (path == "/v1/upgrade") co_return co_await handle_upgrade_query(state);
  if (path == "/v1/keys") co_return co_await handle_key_query(state);
  if (path == "/v1/tokens") co_return describe_tokens(state);
  if (path == "/v1/tenants" || path.starts_with(kTenantPathPrefix))
    co_return co_await handle_tenant_query(state, request);
  if (path == "/v1/audit") co_return describe_audit_entries(state, request);
  if (path == "/v1/losses") co_return describe_losses(state);
  if (path.starts_with(kLossPathPrefix)) co_return co_await handle_loss_range_query(state, request);
  if (is_recovery_request(request)) co_return describe_completed_recovery(state);
  if (path.starts_with(kVolumePathPrefix)) co_return handle_volume_query(state, request);
  if (path.starts_with(kSnapshotPathPrefix)) co_return handle_snapshot_query(state, request);
  if (path.starts_with(kCredentialsPathPrefix)) co_return handle_credentials_query(state, request);
  if (path.starts_with(kAttachmentsPathPrefix)) co_return handle_attachments_query(state, request);
  if (!request.sender().tenant().empty()) co_return make_route_error(request);
  co_return co_await handle_membership_query(state, request);
}

}  // namespace

Task<Result<wire::ApiResponse>> handle_request(ControlState& state, wire::ApiRequest request) {
  CO_RETURN_IF_ERROR(authorize_request(state, request));
  if (request.method() != "GET" && !is_recovery_request(request)) co_return co_await handle_command(state, request);
  wire::ApiResponse response;
  if (request.path().starts_with("/v1/volumes")) co_await wait_for_first_usages(state);
  if (request.path() == "/v1/volumes") co_return co_await serialize_volumes(state, request);
  if (request.path() == "/v1/trash" || request.path() == "/v1/deleted-volumes")
    co_return co_await serialize_deleted_volumes(state, request, request.path() == "/v1/deleted-volumes");
  if (request.path() == "/v1/disks") {
    response.set_json(co_await serialize_disks(state));
  } else {
    CO_ASSIGN_OR_RETURN(const Json body, co_await route_query(state, request));
    response.set_json(serialize(body));
  }
  co_return response;
}

}  // namespace strew::api
