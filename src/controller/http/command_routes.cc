#include "controller/http/command_routes.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "controller/http/access_api.h"
#include "controller/http/attachment_api.h"
#include "controller/http/credential_api.h"
#include "controller/http/fence_api.h"
#include "controller/http/key_api.h"
#include "controller/http/limits_api.h"
#include "controller/http/loss_api.h"
#include "controller/http/maintenance_api.h"
#include "controller/http/membership_api.h"
#include "controller/http/receive_api.h"
#include "controller/http/snapshot_api.h"
#include "controller/http/tenant_api.h"
#include "controller/http/trash_api.h"
#include "controller/http/upgrade_api.h"
#include "controller/http/volume_api.h"

namespace strew::api {
namespace {

std::optional<PathParameters> match_path(std::string_view pattern, const std::string& path) {
  const std::vector<std::string> expected = absl::StrSplit(std::string(pattern), '/');
  const std::vector<std::string> actual = absl::StrSplit(path, '/');
  if (expected.back() == "NAME" ? actual.size() < expected.size() : actual.size() != expected.size()) return {};
  PathParameters parameters;
  for (size_t index = 0; index < expected.size(); ++index) {
    if (expected[index] == "VOLUME") {
      parameters.volume = actual[index];
    } else if (expected[index] == "SNAPSHOT") {
      parameters.snapshot = actual[index];
    } else if (expected[index] == "ENTRY") {
      parameters.trash_entry = actual[index];
    } else if (expected[index] == "NAME") {
      parameters.name = absl::StrJoin(actual.begin() + static_cast<ptrdiff_t>(index), actual.end(), "/");
    } else if (expected[index] != actual[index]) {
      return {};
    }
  }
  return parameters;
}

Result<std::pair<const CommandRoute*, PathParameters>> find_route(const wire::ApiRequest& request) {
  for (const CommandRoute& route : get_command_routes()) {
    if (route.method != request.method()) continue;
    if (auto parameters = match_path(route.pattern, request.path())) return std::pair(&route, std::move(*parameters));
  }
  return make_route_error(request);
}

// The deletion of a volume has not ended before its former owner has confirmed it.
Task<Result<wire::ApiResponse>> repeat_reply(ControlState& state, uint64_t request_id, std::string reply_json) {
  state.command_log.record_repetition(request_id);
  if (const std::optional<wire::VolumeRecord> volume = state.deletions.find_unconfirmed_volume(request_id)) {
    CO_RETURN_IF_ERROR(co_await fence_deleted_volume(state, *volume));
  }
  wire::ApiResponse response;
  response.set_json(std::move(reply_json));
  co_return response;
}

}  // namespace

const std::vector<CommandRoute>& get_command_routes() {
  using enum CommandRoute::Scope;
  static const std::vector<CommandRoute> routes = {
      {"POST",
       "/v1/volumes",
       {"name", "size_bytes", "tenant", kIopsLimitField, kBandwidthLimitField, kWaitField},
       kNone,
       handle_volume_creation},
      {"PATCH",
       "/v1/volumes/VOLUME",
       {"size_bytes", kIopsLimitField, kBandwidthLimitField, kWaitField},
       kVolume,
       handle_volume_change},
      {"DELETE", "/v1/volumes/VOLUME", {"force", "permanent"}, kVolume, handle_volume_deletion},
      {"POST", "/v1/trash/ENTRY/restore", {"name"}, kVolume, handle_trash_restoration},
      {"DELETE", "/v1/trash/ENTRY", {}, kVolume, handle_trash_entry_purge},
      {"DELETE", "/v1/trash", {}, kNone, handle_trash_purge},
      {"POST", "/v1/volumes/VOLUME/fence", {}, kVolume, handle_fence_request},
      {"POST", "/v1/volumes/VOLUME/rename", {"name", "expected_name"}, kVolume, handle_rename_request},
      {"POST", "/v1/volumes/VOLUME/flatten", {}, kVolume, handle_flatten_request, /*accepts_earlier_export_name=*/true},
      {"POST", "/v1/volumes/VOLUME/clones", {"name", "tenant"}, kNone, handle_volume_clone_request},
      {"POST", "/v1/snapshots/VOLUME", {"name", "origin"}, kVolume, handle_snapshot_creation},
      {"DELETE", "/v1/snapshots/VOLUME/SNAPSHOT", {}, kVolume, handle_snapshot_deletion},
      {"POST", "/v1/snapshots/VOLUME/SNAPSHOT/rollback", {"force"}, kVolume, handle_rollback_request},
      {"POST", "/v1/snapshots/VOLUME/SNAPSHOT/clones", {"name", "tenant"}, kNone, handle_clone_request},
      {"POST", "/v1/receives", {"id", "name", "snapshot", "origin", "size_bytes"}, kNone, handle_full_receive_start},
      {"POST",
       "/v1/receives/VOLUME",
       {"id", "name", "snapshot", "origin", "size_bytes", "base_origin"},
       kVolume,
       handle_incremental_receive_start},
      {"POST", kReceiveCommitPattern, {"id"}, kVolume, handle_receive_commit},
      {"DELETE", kReceiveAbortPattern, {"id"}, kNone, handle_receive_abort},
      {"POST", "/v1/credentials/VOLUME", {"only_if_none"}, kVolume, handle_credential_issue},
      {"DELETE", "/v1/credentials/VOLUME", {"username"}, kVolume, handle_credential_revocation},
      {"POST",
       "/v1/attachments/VOLUME",
       {"host_nqn", "gateways", "unauthenticated_address", "user", "new_secret"},
       kVolume,
       handle_attach_request},
      {"DELETE", "/v1/attachments/VOLUME", {"host_nqn", "all", "users"}, kVolume, handle_detach_request},
      {"DELETE", "/v1/losses", {}, kLosses, handle_loss_acceptance},
      {"DELETE", "/v1/losses/VOLUME", {}, kLosses, handle_loss_acceptance},
      {"DELETE", "/v1/possible-losses", {}, kLosses, handle_loss_revert},
      {"PATCH", "/v1/disks/NAME", {"is_draining", "weight_bytes"}, kMembership, handle_disk_command},
      {"DELETE", "/v1/disks/NAME", {"force"}, kMembership, handle_disk_command},
      {"POST", "/v1/devices", {"machine", "path"}, kMembership, handle_device_command},
      {"DELETE", "/v1/devices", {"machine", "path"}, kMembership, handle_device_command},
      {"PATCH",
       "/v1/machines/NAME",
       {"is_in_maintenance", "is_failed", "is_draining", "force"},
       kMembership,
       handle_machine_change},
      {"PATCH", "/v1/racks/NAME", {"is_in_maintenance", "force"}, kMembership, handle_rack_change},
      {"PATCH", "/v1/gateways/NAME", {"is_in_maintenance"}, kMembership, handle_gateway_change},
      {"POST", "/v1/rebalance", {}, kMembership, handle_rebalance_request},
      {"POST", "/v1/placement/rebalance", {}, kMembership, handle_placement_rebalance_request},
      {"POST", "/v1/upgrade/finalize", {}, kNone, handle_upgrade_finalization},
      {"DELETE", "/v1/gateways/NAME", {}, kMembership, handle_gateway_removal},
      {"POST", "/v1/tenants", {"name", kSizeLimitField, kVolumeLimitField}, kNone, handle_tenant_creation},
      {"PATCH", "/v1/tenants/NAME", {kSizeLimitField, kVolumeLimitField}, kNone, handle_tenant_change},
      {"DELETE", "/v1/tenants/NAME", {}, kNone, handle_tenant_deletion},
      {"POST", "/v1/volumes/VOLUME/assign", {"tenant"}, kVolume, handle_volume_assignment},
      {"POST", "/v1/tokens", {"name", "role", "tenant"}, kNone, handle_token_creation},
      {"DELETE", "/v1/tokens/NAME", {}, kNone, handle_token_revocation},
      {"POST", "/v1/gateway-keys", {"name"}, kNone, handle_gateway_key_issue},
      {"DELETE", "/v1/gateway-keys/NAME", {}, kNone, handle_gateway_key_revocation},
  };
  return routes;
}

Task<Result<wire::ApiResponse>> handle_command(ControlState& state, const wire::ApiRequest& request) {
  const auto find_stored_reply = [&] {
    return request.binding_timeout_ms() == 0 ? state.command_log.find_reply(request.request_id()) : std::nullopt;
  };
  if (auto reply = find_stored_reply()) co_return co_await repeat_reply(state, request.request_id(), std::move(*reply));
  CO_ASSIGN_OR_RETURN(const auto match, find_route(request));
  CO_ASSIGN_OR_RETURN(Command command, Command::parse(state, request, *match.first, match.second));
  wire::ApiResponse response;
  if (request.binding_timeout_ms() != 0) {
    CO_ASSIGN_OR_RETURN(*response.mutable_binding(), command.renew_binding());
    co_return response;
  }
  // Command::parse has checked the visibility and the receives, so only a stale binding fails here.
  if (command.is_applied() || command.check_binding()) {
    const Result<Json> body = co_await match.first->handler(state, command);
    // Another attempt at this request has deleted the object while this one was suspended.
    if (auto reply = has_error(body, ErrorCode::kNotFound) ? find_stored_reply() : std::nullopt) {
      co_return co_await repeat_reply(state, request.request_id(), std::move(*reply));
    }
    // A receive may have started after the request took effect. The reply would reveal the receiver's export name.
    if (body && body->contains("export_name")) CO_RETURN_IF_ERROR(check_receives_allow(command));
    if (body) response.set_json(serialize(*body));
    if (!body) command.record_refusal(body.error());
    if (!body && !command.is_binding_stale()) co_return std::unexpected(body.error());
  }
  response.set_is_binding_stale(command.is_binding_stale());
  co_return response;
}

}  // namespace strew::api
