#include "controller/api.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include "controller/client_reports.h"
#include "controller/credentials.h"
#include "controller/health.h"
#include "controller/limits_api.h"
#include "controller/membership_api.h"
#include "controller/snapshot_api.h"

namespace strew {
namespace {

using api::ClientReports;
using api::Json;
using api::parse_body;
using api::serialize;

constexpr std::string_view kVolumePathPrefix = "/v1/volumes/";
constexpr size_t kVolumesPerYield = 1000;

Json describe_status(const ControlState& state) {
  const HealthReport report = assess_health(state);
  std::map<std::string, size_t> disk_counts = {
      {"up", 0}, {"suspect", 0}, {"failed", 0}, {"draining", 0}, {"drained", 0}};
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  for (const auto& [id, disk] : state.disks.get_disks()) {
    if (disk.is_removed) continue;
    ++disk_counts[api::get_disk_state_name(state, disk)];
    if (disk.state == wire::DISK_FAILED) continue;
    capacity_bytes += disk.capacity_bytes;
    used_bytes += disk.used_bytes;
  }
  return {{"health", format_as(report.health)},
          {"problems", report.problems},
          {"is_writable", report.is_writable},
          {"is_full", report.is_full},
          {"cluster_id", absl::BytesToHexString(state.registry.get_cluster_id())},
          {"leader", state.settings.name},
          {"term", state.store.get_term()},
          {"machine_count", std::ranges::count_if(state.registry.get_machines(),
                                                  [](const auto& entry) { return !entry.second.disks.empty(); })},
          {"disk_counts", disk_counts},
          {"volume_count", state.catalog.get_ids_by_name().size()},
          {"capacity_bytes", capacity_bytes},
          {"used_bytes", used_bytes}};
}

Json describe_gateways(const ControlState& state) {
  std::map<std::string, const JournalTable::Journal*> up_journals;
  for (const auto& [id, journal] : state.journals.get_journals()) {
    if (state.journals.is_gateway_up(journal)) up_journals[journal.record.gateway_name()] = &journal;
  }
  Json gateways = Json::array();
  for (const auto& [name, gateway] : state.journals.get_gateways()) {
    gateways.push_back({{"name", name},
                        {"nbd_address", gateway.nbd_address()},
                        {"address", gateway.address()},
                        {"is_up", up_journals.contains(name)}});
    if (!up_journals.contains(name)) continue;
    if (const auto& report = up_journals.at(name)->report)
      gateways.back().update(api::describe_gateway_io(*report, up_journals.at(name)->clients));
  }
  return gateways;
}

Json describe_volume(const ControlState& state, const VolumeCatalog::Volume& volume, const ClientReports& clients) {
  const wire::VolumeRecord& record = volume.get_record();
  const JournalTable::Journal* serving = state.journals.find_serving_journal(JournalId{record.journal()});
  Json description = {{"id", record.id()},
                      {"name", record.name()},
                      {"export_name", record.export_name()},
                      {"size_bytes", record.size_bytes()},
                      {"gateway", serving != nullptr ? serving->record.gateway_name() : ""},
                      {"live_bytes", volume.live_bytes},
                      {"stored_bytes", volume.stored_bytes}};
  description.update(api::describe_limits(record.limits()));
  description.update(api::describe_lineage(state, volume));
  description.update(clients.describe_clients(VolumeId{record.id()}));
  return description;
}

// Yields to other requests, so the list is no snapshot. It has every volume that exists throughout.
Task<std::string> serialize_volumes(const ControlState& state) {
  const std::map<std::string, VolumeId>& ids = state.catalog.get_ids_by_name();
  const ClientReports clients(state);
  std::string text = "[";
  size_t volume_count = 0;
  for (auto entry = ids.begin(); entry != ids.end();) {
    if (volume_count++ > 0) text += ',';
    text += serialize(describe_volume(state, *state.catalog.find_volume(entry->second), clients));
    const std::string name = entry->first;
    if (volume_count % kVolumesPerYield == 0) co_await yield_to_io();
    entry = ids.upper_bound(name);
  }
  co_return text + ']';
}

Result<uint64_t> get_size_field(Json& body) {
  if (body["size_bytes"].is_number_unsigned()) return body["size_bytes"].get<uint64_t>();
  return make_error(ErrorCode::kInvalidArgument, "size_bytes must be a positive integer");
}

Result<Json> create_volume(ControlState& state, const wire::ApiRequest& request) {
  ASSIGN_OR_RETURN(Json body,
                   parse_body(request.json(), {"name", "size_bytes", api::kIopsLimitField, api::kBandwidthLimitField}));
  ASSIGN_OR_RETURN(const auto limits, api::parse_limits(body, {}));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, get_size_field(body));
  if (!body["name"].is_string()) return make_error(ErrorCode::kInvalidArgument, "name must be a string");
  ASSIGN_OR_RETURN(const auto* volume, state.catalog.create_volume(body["name"], size_bytes, request.request_id()));
  if (limits) RETURN_IF_ERROR(state.catalog.set_limits(body["name"], *limits));
  return describe_volume(state, *volume);
}

Result<Json> handle_volume_request(ControlState& state, const wire::ApiRequest& request, const std::string& name) {
  ASSIGN_OR_RETURN(const auto* volume, state.catalog.find_volume(name));
  if (request.method() == "PATCH") {
    ASSIGN_OR_RETURN(Json body,
                     parse_body(request.json(), {"size_bytes", api::kIopsLimitField, api::kBandwidthLimitField}));
    ASSIGN_OR_RETURN(const auto limits, api::parse_limits(body, volume->get_record().limits()));
    if (!limits || body.contains("size_bytes")) {
      ASSIGN_OR_RETURN(const uint64_t size_bytes, get_size_field(body));
      RETURN_IF_ERROR(state.catalog.grow_volume(name, size_bytes));
    }
    if (limits) RETURN_IF_ERROR(state.catalog.set_limits(name, *limits));
  }
  return describe_volume(state, *volume);
}

Task<Result<Json>> delete_volume(ControlState& state, const wire::ApiRequest& request) {
  CO_ASSIGN_OR_RETURN(const Json body, parse_body(request.json(), {"force"}));
  CO_ASSIGN_OR_RETURN(const std::optional<bool> force, api::get_boolean_field(body, "force"));
  CO_ASSIGN_OR_RETURN(const auto* volume, state.catalog.find_volume(request.path().substr(kVolumePathPrefix.size())));
  // The wait must not end on a successor of the same name.
  const std::string name = volume->get_record().export_name();
  std::vector<std::string> gateways;
  if (force != true) gateways = co_await api::wait_for_disconnection(state, volume->get_id());
  CO_ASSIGN_OR_RETURN(volume, state.catalog.find_volume(name));
  if (!gateways.empty()) {
    co_return make_error(ErrorCode::kConflict,
                         "volume {} has client connections on gateway {}: close them, or use --force",
                         volume->get_record().name(), fmt::join(gateways, ", "));
  }
  Json description = describe_volume(state, *volume);
  CO_RETURN_IF_ERROR(state.catalog.delete_volume(name));
  co_return description;
}

Result<Json> route_request(ControlState& state, const wire::ApiRequest& request) {
  const std::string& method = request.method();
  const std::string& path = request.path();
  if (method == "GET" && path == "/v1/status") return describe_status(state);
  if (method == "GET" && path == "/v1/repair") return state.placement.describe_repair();
  if (method == "GET" && path == "/v1/gateways") return describe_gateways(state);
  if (method == "POST" && path == "/v1/volumes") return create_volume(state, request);
  if ((method == "GET" || method == "PATCH") && path.starts_with(kVolumePathPrefix)) {
    return handle_volume_request(state, request, path.substr(kVolumePathPrefix.size()));
  }
  if (path.starts_with(kCredentialsPathPrefix)) return handle_credentials_request(state, request);
  if (method == "DELETE" && path == "/v1/possible-losses") {
    state.journals.clear_possible_losses();
    return Json::object();
  }
  if (std::optional<Result<Json>> reply = api::route_membership_request(state, request)) return *reply;
  return make_route_error(request);
}

}  // namespace

Json describe_volume(const ControlState& state, const VolumeCatalog::Volume& volume) {
  return describe_volume(state, volume, ClientReports(state, VolumeId{volume.get_record().id()}));
}

std::unexpected<Error> make_route_error(const wire::ApiRequest& request) {
  return make_error(ErrorCode::kNotFound, "the API has no route {}",
                    serialize((request.method() + ' ' + request.path()).substr(0, 200)));
}

Task<Result<wire::ApiResponse>> handle_api_request(ControlState& state, const wire::ApiRequest& request) {
  wire::ApiResponse response;
  if (request.method() == "GET" && request.path() == "/v1/volumes") {
    response.set_json(co_await serialize_volumes(state));
  } else if (request.method() == "GET" && request.path() == "/v1/disks") {
    response.set_json(co_await api::serialize_disks(state));
  } else if ((request.method() == "GET" || request.method() == "PATCH") &&
             request.path().starts_with(api::kMachinePathPrefix)) {
    CO_ASSIGN_OR_RETURN(const Json body, co_await api::handle_machine_request(state, request));
    response.set_json(serialize(body));
  } else if (request.path().starts_with(api::kSnapshotPathPrefix)) {
    CO_ASSIGN_OR_RETURN(const Json body, co_await api::handle_snapshot_request(state, request));
    response.set_json(serialize(body));
  } else if (request.method() == "DELETE" && request.path().starts_with(kVolumePathPrefix)) {
    CO_ASSIGN_OR_RETURN(const Json body, co_await delete_volume(state, request));
    response.set_json(serialize(body));
  } else {
    CO_ASSIGN_OR_RETURN(const Json body, route_request(state, request));
    response.set_json(serialize(body));
  }
  co_return response;
}

}  // namespace strew
