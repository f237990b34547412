#include "controller/http/volume_api.h"

#include <ranges>

#include "controller/http/client_check.h"
#include "controller/http/client_reports.h"
#include "controller/http/fence_api.h"
#include "controller/http/flatten_api.h"
#include "controller/http/limits_api.h"
#include "controller/http/record_confirmation.h"
#include "controller/http/tenant_api.h"
#include "controller/http/volume_query.h"
#include "protocol/volume_name.h"

namespace strew::api {
namespace {

constexpr size_t kVolumesPerYield = 1000;
constexpr size_t kVolumesPerPage = 5000;

double convert_microseconds(uint64_t microseconds) { return static_cast<double>(microseconds) / 1e6; }

// A gateway of release 0.3.0 does not know the suffix.
std::string get_guest_export_name(const ControlState& state, const wire::VolumeRecord& record) {
  const bool has_suffix = state.registry.get_active_version() >= kSecondClusterVersion;
  return record.export_name() + std::string(has_suffix ? kExclusiveSuffix : "");
}

Json describe_lineage(const ControlState& state, const VolumeCatalog::Volume& volume) {
  const VolumeCatalog::Volume* parent = state.catalog.find_volume(VolumeId{volume.durable.parent_volume()});
  return {{"snapshot_count", std::ranges::distance(SnapshotCatalog::list_snapshots(volume))},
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
                      {"guest_export_name", get_guest_export_name(state, record)},
                      {"tenant", volume.durable.tenant()},
                      {"size_bytes", record.size_bytes()},
                      {"gateway", get_gateway_name(state, volume)},
                      {"live_bytes", volume.durable.usage().live_bytes()},
                      {"stored_bytes", volume.durable.usage().stored_bytes()},
                      {"is_usage_current", is_usage_current(state, volume)},
                      {"is_io_current", clients.list_unreported_gateways(volume).empty()}};
  description.update(describe_limits(record.limits()));
  description["clients"] = ClientCatalog::list_clients(volume);
  if (volume.is_receiving()) description["receive_id"] = volume.durable.receive().id();
  description.update(describe_lineage(state, volume));
  description.update(clients.describe_clients(VolumeId{record.id()}));
  description["reads"].update({{"request_count", volume.traffic.read_count()},
                               {"total_bytes", volume.traffic.read_bytes()},
                               {"total_latency_seconds", convert_microseconds(volume.traffic.read_latency_us())}});
  description["writes"].update({{"request_count", volume.traffic.write_count()},
                                {"total_bytes", volume.traffic.written_bytes()},
                                {"total_latency_seconds", convert_microseconds(volume.traffic.write_latency_us())}});
  description["throttled_seconds"] = convert_microseconds(volume.traffic.throttled_us());
  return description;
}

Result<> change_volume(ControlState& state, const Json& body, const wire::VolumeRecord& record) {
  ASSIGN_OR_RETURN(const auto limits, parse_limits(body, record.limits()));
  if (!limits || body.contains("size_bytes")) {
    ASSIGN_OR_RETURN(const uint64_t size_bytes, get_size_field(body));
    RETURN_IF_ERROR(state.catalog.grow_volume(record.name(), size_bytes));
  }
  return limits ? state.catalog.set_limits(record.name(), *limits) : Result<>();
}

}  // namespace

Result<uint64_t> get_size_field(const Json& body) {
  if (body.value("size_bytes", Json()).is_number_unsigned()) return body.at("size_bytes").get<uint64_t>();
  return make_error(ErrorCode::kInvalidArgument, "size_bytes must be a positive integer");
}

Json describe_volume(const ControlState& state, const VolumeCatalog::Volume& volume) {
  return describe_with_clients(state, volume, ClientReports(state, volume.get_id()));
}

Task<Result<wire::ApiResponse>> serialize_volumes(const ControlState& state, const wire::ApiRequest& request) {
  const ClientReports clients(state);
  std::vector<VolumeId> ids;
  for (const uint32_t id : request.volume_ids()) ids.push_back(VolumeId{id});
  if (ids.empty()) {
    CO_ASSIGN_OR_RETURN(ids, co_await select_volumes(state, clients, request.json(), request.sender().tenant()));
  }
  const auto describe = [&](const VolumeCatalog::Volume& volume) {
    return volume.is_deleted() || !volume.is_visible_to(request.sender().tenant())
               ? Json()
               : describe_with_clients(state, volume, clients);
  };
  co_return co_await serialize_volume_page(state, std::move(ids), describe);
}

Task<wire::ApiResponse> serialize_volume_page(const ControlState& state, std::vector<VolumeId> ids,
                                              absl::FunctionRef<Json(const VolumeCatalog::Volume&)> describe) {
  wire::ApiResponse response;
  for (const VolumeId id : ids | std::views::drop(kVolumesPerPage))
    response.add_remaining_volume_ids(std::to_underlying(id));
  std::string text = "[";
  size_t volume_count = 0;
  for (const VolumeId id : ids | std::views::take(kVolumesPerPage)) {
    const VolumeCatalog::Volume* volume = state.catalog.find_volume(id);
    const Json description = volume != nullptr ? describe(*volume) : Json();
    if (description.is_null()) continue;
    if (volume_count++ > 0) text += ',';
    text += serialize(description);
    if (volume_count % kVolumesPerYield == 0) co_await yield_to_io();
  }
  response.set_json(text + ']');
  co_return response;
}

Result<Json> describe_created_volume(const ControlState& state, const Command& command) {
  ASSIGN_OR_RETURN(const std::string name, get_name_field(command.get_body()));
  const auto volume = find_visible_volume(state, command.get_request(), name);
  if (volume && (*volume)->durable.request_id() == command.get_request().request_id()) {
    return describe_volume(state, **volume);
  }
  return make_error(ErrorCode::kConflict, "volume {} was created, and another request has renamed or deleted it", name);
}

Result<Json> handle_volume_query(const ControlState& state, const wire::ApiRequest& request) {
  ASSIGN_OR_RETURN(const auto* volume,
                   find_visible_volume(state, request, request.path().substr(kVolumePathPrefix.size())));
  return describe_volume(state, *volume);
}

Task<Result<Json>> handle_volume_creation(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const auto limits, parse_limits(command.get_body(), {}));
  if (limits && (limits->requests_per_second() != 0 || limits->bytes_per_second() != 0))
    CO_RETURN_IF_ERROR(check_caller_has_no_tenant(command, "change I/O limits"));
  CO_ASSIGN_OR_RETURN(const uint64_t size_bytes, get_size_field(command.get_body()));
  CO_ASSIGN_OR_RETURN(const std::string name, get_name_field(command.get_body()));
  CO_ASSIGN_OR_RETURN(const std::string tenant, choose_tenant(command, ""));
  const auto create_volume = [&]() -> Result<> {
    RETURN_IF_ERROR(state.catalog.create_volume(name, size_bytes, command.get_request().request_id(), tenant));
    return limits ? state.catalog.set_limits(name, *limits) : Result<>();
  };
  CO_RETURN_IF_ERROR(co_await apply_with_name(state, command, name, create_volume));
  co_return describe_created_volume(state, command);
}

Task<Result<Json>> handle_volume_change(ControlState& state, Command& command) {
  // The limits protect the other tenants.
  if (command.get_body().contains(kIopsLimitField) || command.get_body().contains(kBandwidthLimitField))
    CO_RETURN_IF_ERROR(check_caller_has_no_tenant(command, "change I/O limits"));
  CO_ASSIGN_OR_RETURN(const auto* volume, command.find_volume());
  CO_RETURN_IF_ERROR(command.apply([&] { return change_volume(state, command.get_body(), volume->get_record()); }));
  Json description = describe_volume(state, *volume);
  CO_RETURN_IF_ERROR(co_await confirm_record(state, command.get_volume_id()));
  co_await announce_limits(state, command.get_volume_id());
  co_return description;
}

std::string record_deletion(ControlState& state, const Command& command, const VolumeCatalog::Volume& volume,
                            bool is_permanent) {
  wire::VolumeRecord record = volume.get_record();  // The deletion may erase the volume.
  state.trash.delete_volume(volume, is_permanent, command.get_request().unix_seconds());
  const VolumeCatalog::Volume* deleted = state.catalog.find_volume(VolumeId{record.id()});
  if (deleted != nullptr && !record.credential_ids().empty()) state.credentials.revoke_credentials(*deleted, {});
  if (record.journal() != 0) {
    const auto& journals = state.journals.get_journals();
    const auto journal = journals.find(JournalId{record.journal()});
    const JournalId recoverer{journal != journals.end() ? journal->second.record.recoverer() : 0};
    state.deletions.add_deletion(command.get_request().request_id(), std::move(record), recoverer);
  }
  return deleted != nullptr && deleted->is_in_trash() ? deleted->get_record().name() : "";
}

Task<Result<Json>> handle_volume_deletion(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const std::optional<bool> force, get_boolean_field(command.get_body(), "force"));
  CO_ASSIGN_OR_RETURN(const std::optional<bool> permanent, get_boolean_field(command.get_body(), "permanent"));
  CO_RETURN_IF_ERROR(co_await prepare_deletion(state, command, force == true));
  CO_ASSIGN_OR_RETURN(const auto* volume, command.find_volume());
  const wire::VolumeRecord record = volume->get_record();
  const auto delete_volume = [&]() -> Result<Json> {
    Json description = describe_volume(state, *volume);
    description["trash_entry"] = record_deletion(state, command, *volume, permanent == true);
    return description;
  };
  CO_ASSIGN_OR_RETURN(Json description, command.apply_deletion(delete_volume));
  CO_RETURN_IF_ERROR(co_await fence_deleted_volume(state, record));
  co_return description;
}

Task<Result<Json>> handle_fence_request(ControlState& state, Command& command) {
  CO_RETURN_IF_ERROR(co_await fence_volume(state, command, Command::Step::kMain));
  CO_ASSIGN_OR_RETURN(const auto* volume, command.find_volume());
  co_return describe_volume(state, *volume);
}

Task<Result<Json>> handle_rename_request(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const std::string new_name, get_name_field(command.get_body()));
  const auto rename_volume = [&]() -> Result<> {
    ASSIGN_OR_RETURN(const auto* volume, command.find_volume());
    const std::string& name = volume->get_record().name();
    const Json expected_name = command.get_body().value("expected_name", Json(name));
    if (!expected_name.is_string()) return make_error(ErrorCode::kInvalidArgument, "expected_name must be a string");
    if (expected_name != name && new_name != name) {
      return make_error(ErrorCode::kConflict, "the volume's name is {}, which is not expected_name", name);
    }
    return state.catalog.rename_volume(*volume, new_name);
  };
  CO_RETURN_IF_ERROR(co_await apply_with_name(state, command, new_name, rename_volume));
  CO_ASSIGN_OR_RETURN(const auto* volume, command.find_volume());
  Json description = describe_volume(state, *volume);
  CO_RETURN_IF_ERROR(co_await confirm_record(state, command.get_volume_id()));
  co_return description;
}

// It is idempotent and changes no content, so it needs the binding only for the volume's ID.
Task<Result<Json>> handle_flatten_request(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const auto progress, co_await flatten_volume(state, command.get_volume_id()));
  CO_ASSIGN_OR_RETURN(const auto* volume, command.find_volume());
  co_return Json{{"is_complete", progress.is_complete()},
                 {"copied_bytes", progress.copied_bytes()},
                 {"export_name", volume->get_record().export_name()}};
}

}  // namespace strew::api
