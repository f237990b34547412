#include "controller/http/volume_api.h"

#include "controller/http/client_reports.h"
#include "controller/http/fence_api.h"
#include "controller/http/flatten_api.h"
#include "controller/http/limits_api.h"
#include "controller/http/volume_query.h"
#include "controller/store/request_history.h"

namespace strew::api {
namespace {

constexpr size_t kVolumesPerYield = 1000;

Json describe_lineage(const ControlState& state, const VolumeCatalog::Volume& volume) {
  const VolumeCatalog::Volume* parent = state.catalog.find_volume(VolumeId{volume.durable.parent_volume()});
  return {{"snapshot_count", volume.durable.snapshots_size()},
          {"snapshot_bytes", volume.durable.usage().snapshot_bytes()},
          {"parent_volume", parent != nullptr ? parent->get_record().name() : ""},
          {"parent_snapshot", volume.durable.parent_snapshot()}};
}

Json describe_with_clients(const ControlState& state, const VolumeCatalog::Volume& volume,
                           const ClientReports& clients) {
  const wire::VolumeRecord& record = volume.get_record();
  Json description = {{"id", record.id()},
                      {"name", record.name()},
                      {"export_name", record.export_name()},
                      {"size_bytes", record.size_bytes()},
                      {"gateway", get_gateway_name(state, volume)},
                      {"live_bytes", volume.durable.usage().live_bytes()},
                      {"stored_bytes", volume.durable.usage().stored_bytes()},
                      {"is_usage_current", is_usage_current(state, volume)}};
  description.update(describe_limits(record.limits()));
  description["clients"] = ClientCatalog::list_clients(volume);
  description.update(describe_lineage(state, volume));
  description.update(clients.describe_clients(VolumeId{record.id()}));
  description["reads"].update(
      {{"request_count", volume.traffic.read_count()}, {"total_bytes", volume.traffic.read_bytes()}});
  description["writes"].update(
      {{"request_count", volume.traffic.write_count()}, {"total_bytes", volume.traffic.written_bytes()}});
  return description;
}

Result<uint64_t> get_size_field(Json& body) {
  if (body["size_bytes"].is_number_unsigned()) return body["size_bytes"].get<uint64_t>();
  return make_error(ErrorCode::kInvalidArgument, "size_bytes must be a positive integer");
}

Result<> change_volume(ControlState& state, const wire::ApiRequest& request, const wire::VolumeRecord& record) {
  ASSIGN_OR_RETURN(Json body,
                   parse_body(request.json(), {"size_bytes", kIopsLimitField, kBandwidthLimitField, kWaitField}));
  ASSIGN_OR_RETURN(const auto limits, parse_limits(body, record.limits()));
  if (!limits || body.contains("size_bytes")) {
    ASSIGN_OR_RETURN(const uint64_t size_bytes, get_size_field(body));
    RETURN_IF_ERROR(state.catalog.grow_volume(record.name(), size_bytes));
  }
  return limits ? state.catalog.set_limits(record.name(), *limits) : Result<>();
}

Task<Result<Json>> delete_volume(ControlState& state, const wire::ApiRequest& request) {
  CO_ASSIGN_OR_RETURN(const Json body, parse_body(request.json(), {"force"}));
  CO_ASSIGN_OR_RETURN(const std::optional<bool> force, get_boolean_field(body, "force"));
  CO_ASSIGN_OR_RETURN(const auto* volume, state.catalog.find_volume(request.path().substr(kVolumePathPrefix.size())));
  const VolumeId id = volume->get_id();
  if (force != true) CO_RETURN_IF_ERROR(co_await check_no_clients(state, id, {.unreachable = true}));
  CO_ASSIGN_OR_RETURN(volume, find_volume_by_id(state, id));
  const std::string name = volume->get_record().name();
  Json description = describe_volume(state, *volume);
  CO_RETURN_IF_ERROR(state.catalog.delete_volume(name, request.request_id()));
  co_return description;
}

Task<Result<Json>> handle_fence_request(ControlState& state, const wire::ApiRequest& request, std::string name) {
  CO_RETURN_IF_ERROR(parse_body(request.json(), {}));
  CO_ASSIGN_OR_RETURN(const auto* volume, state.catalog.find_volume(name));
  const VolumeId id = volume->get_id();
  CO_RETURN_IF_ERROR(co_await fence_volume(state, id, request.request_id()));
  CO_ASSIGN_OR_RETURN(volume, find_volume_by_id(state, id));
  co_return describe_volume(state, *volume);
}

Task<Result<Json>> handle_flatten_request(ControlState& state, const wire::ApiRequest& request, std::string name) {
  CO_RETURN_IF_ERROR(parse_body(request.json(), {}));
  CO_ASSIGN_OR_RETURN(const auto* volume, state.catalog.find_volume(name));
  CO_ASSIGN_OR_RETURN(const auto progress, co_await flatten_volume(state, volume->get_id()));
  co_return Json{{"is_complete", progress.is_complete()}, {"copied_bytes", progress.copied_bytes()}};
}

Result<Json> handle_rename_request(ControlState& state, const wire::ApiRequest& request, const std::string& name) {
  ASSIGN_OR_RETURN(const std::string new_name, get_name_field(request));
  if (const auto renamed = state.catalog.find_volume(new_name);
      renamed && is_repeated_request((*renamed)->durable.rename_request_ids(), request.request_id())) {
    return describe_volume(state, **renamed);
  }
  ASSIGN_OR_RETURN(const auto* volume, state.catalog.find_volume(name));
  RETURN_IF_ERROR(state.catalog.rename_volume(*volume, new_name, request.request_id()));
  return describe_volume(state, *volume);
}

}  // namespace

Json describe_volume(const ControlState& state, const VolumeCatalog::Volume& volume) {
  return describe_with_clients(state, volume, ClientReports(state, volume.get_id()));
}

Task<Result<std::string>> serialize_volumes(const ControlState& state, std::string query_json) {
  const ClientReports clients(state);
  CO_ASSIGN_OR_RETURN(const auto ids, co_await select_volumes(state, clients, std::move(query_json)));
  std::string text = "[";
  size_t volume_count = 0;
  for (const VolumeId id : ids) {
    const VolumeCatalog::Volume* volume = state.catalog.find_volume(id);
    if (volume == nullptr) continue;
    if (volume_count++ > 0) text += ',';
    text += serialize(describe_with_clients(state, *volume, clients));
    if (volume_count % kVolumesPerYield == 0) co_await yield_to_io();
  }
  co_return text + ']';
}

Result<Json> create_volume(ControlState& state, const wire::ApiRequest& request) {
  ASSIGN_OR_RETURN(
      Json body, parse_body(request.json(), {"name", "size_bytes", kIopsLimitField, kBandwidthLimitField, kWaitField}));
  ASSIGN_OR_RETURN(const auto limits, parse_limits(body, {}));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, get_size_field(body));
  if (!body["name"].is_string()) return make_error(ErrorCode::kInvalidArgument, "name must be a string");
  ASSIGN_OR_RETURN(const auto* volume, state.catalog.create_volume(body["name"], size_bytes, request.request_id()));
  if (limits) RETURN_IF_ERROR(state.catalog.set_limits(body["name"], *limits));
  return describe_volume(state, *volume);
}

Task<Result<Json>> handle_volume_request(ControlState& state, const wire::ApiRequest& request) {
  if (request.method() == "POST") {
    const std::string path = request.path().substr(kVolumePathPrefix.size());
    const std::string name = path.substr(0, path.find('/'));
    if (path == name + "/fence") co_return co_await handle_fence_request(state, request, name);
    if (path == name + "/flatten") co_return co_await handle_flatten_request(state, request, name);
    if (path == name + "/rename") co_return handle_rename_request(state, request, name);
  }
  if (request.method() == "DELETE") co_return co_await delete_volume(state, request);
  if (request.method() != "GET" && request.method() != "PATCH") co_return make_route_error(request);
  CO_ASSIGN_OR_RETURN(const auto* volume, state.catalog.find_volume(request.path().substr(kVolumePathPrefix.size())));
  if (request.method() == "PATCH") CO_RETURN_IF_ERROR(change_volume(state, request, volume->get_record()));
  co_return describe_volume(state, *volume);
}

}  // namespace strew::api
