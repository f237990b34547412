#include "controller/http/snapshot_api.h"

#include <absl/strings/str_split.h>

#include "controller/http/client_check.h"
#include "controller/http/fence_api.h"
#include "controller/http/group_change.h"
#include "controller/http/record_confirmation.h"
#include "controller/http/tenant_api.h"
#include "controller/http/volume_api.h"
#include "controller/http/volume_capture.h"
#include "protocol/gateway_methods.h"
#include "protocol/volume_name.h"

namespace strew::api {
namespace {

using Volume = VolumeCatalog::Volume;

// Without the deleted clones.
std::set<std::string> list_clone_names(const ControlState& state, const Volume& volume,
                                       const stored::Snapshot& snapshot) {
  std::set<std::string> names;
  for (const VolumeId id : state.catalog.get_clones(volume, snapshot)) {
    if (const Volume* clone = state.catalog.find_volume(id); !clone->is_deleted())
      names.insert(clone->get_record().name());
  }
  return names;
}

Result<std::string> get_origin_field(const Json& body) {
  const Json origin = body.value("origin", Json(""));
  if (origin.is_string() && origin.get_ref<const std::string&>().size() <= kMaxOriginBytes)
    return origin.get<std::string>();
  return make_error(ErrorCode::kInvalidArgument, "origin must be a string of at most {} bytes", kMaxOriginBytes);
}

Json describe_snapshot(const ControlState& state, const Volume& volume, const stored::Snapshot& snapshot) {
  return {{"volume", volume.get_record().name()},
          {"name", snapshot.name()},
          {"export_name", volume.get_record().export_name() + kSnapshotSeparator +
                              add_snapshot_suffix(snapshot.name(), snapshot.request_id())},
          {"origin", SnapshotCatalog::get_origin(volume, snapshot)},
          {"created_unix_seconds", snapshot.created_unix_seconds()},
          {"size_bytes", snapshot.size_bytes()},
          {"live_bytes", snapshot.live_bytes()},
          {"is_damaged", is_snapshot_damaged(volume, snapshot)},
          {"group_size", std::max(snapshot.group_size(), 1U)},
          {"clone_count", list_clone_names(state, volume, snapshot).size()}};
}

Json list_snapshots(const ControlState& state, const Volume& volume) {
  Json snapshots = Json::array();
  for (const stored::Snapshot& snapshot : SnapshotCatalog::list_snapshots(volume)) {
    snapshots.push_back(describe_snapshot(state, volume, snapshot));
  }
  return snapshots;
}

Json describe_with_clones(const ControlState& state, const Volume& volume, const stored::Snapshot& snapshot) {
  Json description = describe_snapshot(state, volume, snapshot);
  description["clones"] = list_clone_names(state, volume, snapshot);
  return description;
}

struct SnapshotTarget {
  const Volume* volume = nullptr;
  const stored::Snapshot* snapshot = nullptr;  // Null unless the path names one.
};

// Returns the volumes of the path. The pointers are valid until the next suspension.
Result<std::vector<SnapshotTarget>> find_targets(const ControlState& state, const Command& command) {
  std::vector<SnapshotTarget> targets;
  for (const stored::CommandTarget& bound : command.get_targets()) {
    SnapshotTarget& target = targets.emplace_back();
    ASSIGN_OR_RETURN(target.volume, find_volume_by_id(state, VolumeId{bound.volume()}));
    if (!command.get_parameters().snapshot) continue;
    ASSIGN_OR_RETURN(target.snapshot, command.find_snapshot(bound));
  }
  return targets;
}

// descriptions has one element for each volume of the path.
Json make_group_reply(Json descriptions) {
  if (descriptions.size() == 1) return descriptions.front();
  return {{"name", descriptions.front().at("name")}, {"snapshots", descriptions}};
}

Result<> check_snapshots_are_intact(const std::vector<SnapshotTarget>& targets) {
  for (const auto& [volume, snapshot] : targets) {
    if (!is_snapshot_damaged(*volume, *snapshot)) continue;
    return make_error(ErrorCode::kConflict,
                      "snapshot {} of volume {} has lost blocks, which would return EIO: clone it to read the others, "
                      "or roll back with --force",
                      quote_name(snapshot->name()), volume->get_record().name());
  }
  return {};
}

// This request's caller cannot have meant to discard, or to capture, the content since the other rollback.
Result<> check_no_other_rollback(const ControlState& state, const Command& command) {
  for (const stored::CommandTarget& target : command.get_targets()) {
    ASSIGN_OR_RETURN(const Volume* volume, find_volume_by_id(state, VolumeId{target.volume()}));
    if (command.is_applied() || volume->get_record().rollback_count() == target.rollback_count()) continue;
    return make_error(ErrorCode::kConflict, "another request has rolled volume {} back meanwhile",
                      volume->get_record().name());
  }
  return {};
}

Result<> check_one_instant(const std::vector<SnapshotTarget>& targets) {
  const SnapshotTarget& first = targets.front();
  for (const SnapshotTarget& other : targets | std::views::drop(1)) {
    if (other.snapshot->group_size() > 1 && other.snapshot->request_id() == first.snapshot->request_id()) continue;
    return make_error(ErrorCode::kConflict,
                      "the snapshots {} of volumes {} and {} were not taken together: roll back each volume by itself",
                      first.snapshot->name(), first.volume->get_record().name(), other.volume->get_record().name());
  }
  return {};
}

// Returns null if the request has not taken its snapshots yet, and may.
Result<Json> describe_taken_snapshots(const ControlState& state, const Command& command, const std::string& name) {
  ASSIGN_OR_RETURN(const auto targets, find_targets(state, command));
  const uint64_t request_id = command.get_request().request_id();
  Json descriptions = Json::array();
  for (const SnapshotTarget& target : targets) {
    const auto existing = SnapshotCatalog::find_snapshot(*target.volume, name);
    if (existing && request_id != 0 && (*existing)->request_id() == request_id)
      descriptions.push_back(describe_snapshot(state, *target.volume, **existing));
  }
  if (descriptions.size() == targets.size()) return make_group_reply(std::move(descriptions));
  if (command.is_applied())
    return make_error(ErrorCode::kConflict, "snapshot {} was taken, and another request has deleted it", name);
  for (const SnapshotTarget& target : targets)
    RETURN_IF_ERROR(SnapshotCatalog::check_new_snapshot(*target.volume, name));
  return Json();
}

Result<Json> store_snapshots(ControlState& state, Command& command, const std::string& name,
                             std::vector<stored::Snapshot> snapshots) {
  const std::vector<const Volume*> volumes = command.list_volumes();
  STREW_CHECK(volumes.size() == snapshots.size());
  ASSIGN_OR_RETURN(const std::string origin, get_origin_field(command.get_body()));
  if (!origin.empty() && volumes.size() > 1) return make_error(ErrorCode::kInvalidArgument, "a group has no origin");
  Json descriptions = Json::array();
  for (size_t index = 0; index < volumes.size(); ++index) {
    stored::Snapshot& snapshot = snapshots[index];
    snapshot.set_name(name);
    snapshot.set_origin(origin);
    snapshot.set_request_id(command.get_request().request_id());
    snapshot.set_created_unix_seconds(command.get_request().unix_seconds());
    if (volumes.size() > 1) snapshot.set_group_size(volumes.size());
    RETURN_IF_ERROR(SnapshotCatalog::check_addition(*volumes[index], snapshot));
    descriptions.push_back(describe_snapshot(state, *volumes[index], snapshot));
  }
  const auto add_snapshots = [&]() -> Result<> {
    for (size_t index = 0; index < volumes.size(); ++index)
      STREW_CHECK(state.snapshots.add_snapshot(*volumes[index], std::move(snapshots[index])));
    return {};
  };
  RETURN_IF_ERROR(apply_to_group(state, command, stored::GroupIntent::CREATE_SNAPSHOT,
                                 [&] { return command.apply(add_snapshots); }));
  return make_group_reply(std::move(descriptions));
}

Task<Result<>> check_group_has_no_clients(const ControlState& state, const Command& command, IgnoredClients ignored) {
  std::vector<Task<Result<>>> checks;
  for (const stored::CommandTarget& target : command.get_targets())
    checks.push_back(check_no_clients(state, VolumeId{target.volume()}, ignored));
  co_return get_first_error(co_await await_all(std::move(checks)));
}

}  // namespace

Task<Result<>> wait_for_next_capture(const ControlState& state, const Command& command, Error error,
                                     TimePoint deadline) {
  const bool is_full = error.code == ErrorCode::kNoSpace;
  if (is_full || state.runtime.now() >= deadline) {
    co_return make_error(is_full ? ErrorCode::kNoSpace : ErrorCode::kBusy,
                         "the snapshot of volume {} did not finish: {}", *command.get_parameters().volume,
                         error.message);
  }
  co_await sleep_for(kOwnerRetryDelay);
  co_return {};
}

Task<Result<>> request_release(ControlState& state, VolumeId id, TimePoint deadline) {
  CO_ASSIGN_OR_RETURN(const Volume* volume, find_volume_by_id(state, id));
  if (volume->get_record().journal() == 0) co_return {};
  const std::string name = volume->get_record().name();
  const Result<> requested = co_await request_handoff(state, *volume);
  const bool is_refused = has_error(requested, ErrorCode::kConflict);
  if (!is_refused && state.runtime.now() < deadline) co_return {};
  co_return make_error(is_refused ? ErrorCode::kConflict : ErrorCode::kBusy, "volume {} was not rolled back: {}", name,
                       requested ? "its gateway has not finished storing it" : requested.error().message);
}

Task<Result<>> request_handoff(ControlState& state, const Volume& volume) {
  CO_ASSIGN_OR_RETURN(const std::string address, find_owner_address(state, volume));
  wire::ForwardRequest request;
  request.set_volume(volume.get_record().id());
  request.set_operation(wire::ForwardRequest::HAND_OFF);
  CO_RETURN_IF_ERROR(co_await state.rpc.call(kForward, address, request, {.timeout = kOwnerCallTimeout}));
  co_return {};
}

Task<Result<Json>> handle_snapshot_creation(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const std::string name, get_name_field(command.get_body()));
  const TimePoint deadline = state.runtime.now() + kOwnerTimeout;
  while (true) {
    CO_ASSIGN_OR_RETURN(Json taken, describe_taken_snapshots(state, command, name));
    if (!taken.is_null()) co_return taken;
    CO_RETURN_IF_ERROR(check_retained_bytes(state, command.list_volumes()));
    Result<std::vector<stored::Snapshot>> snapshots = co_await capture_volumes(state, command.list_volumes());
    if (command.is_applied()) continue;
    CO_RETURN_IF_ERROR(check_no_other_rollback(state, command));
    if (snapshots) co_return store_snapshots(state, command, name, std::move(*snapshots));
    CO_RETURN_IF_ERROR(co_await wait_for_next_capture(state, command, snapshots.error(), deadline));
  }
}

Task<Result<Json>> handle_volume_clone_request(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const std::string name, get_name_field(command.get_body()));
  const TimePoint deadline = state.runtime.now() + kOwnerTimeout;
  while (!command.is_applied()) {
    CO_RETURN_IF_ERROR(co_await wait_for_free_name(state, name));
    if (command.is_applied()) break;
    CO_RETURN_IF_ERROR(state.catalog.check_new_name(name));
    CO_ASSIGN_OR_RETURN(const Volume* volume, command.find_volume());
    CO_ASSIGN_OR_RETURN(const std::string tenant, choose_tenant(command, volume->durable.tenant()));
    CO_RETURN_IF_ERROR(state.catalog.get_tenants().check_quota(tenant, 1, volume->get_record().size_bytes()));
    const std::vector<const Volume*> sources = {volume};
    CO_RETURN_IF_ERROR(check_retained_bytes(state, sources));
    auto captures = co_await capture_volumes(state, sources, SnapshotCatalog::get_base_content_version(*volume));
    CO_ASSIGN_OR_RETURN(volume, command.find_volume());
    Result<> result = captures ? Result<>() : std::unexpected(captures.error());
    if (result && is_name_free(state, name)) {
      stored::Snapshot& snapshot = captures->front();
      snapshot.set_request_id(command.get_request().request_id());
      snapshot.set_created_unix_seconds(command.get_request().unix_seconds());
      result = command.apply([&]() -> Result<> {
        ASSIGN_OR_RETURN(const Volume* clone, state.snapshots.clone_volume(*volume, snapshot, name, tenant));
        state.losses.inherit_suspects(*clone, *volume);
        return {};
      });
      if (!has_error(result, ErrorCode::kBusy) || command.is_binding_stale()) CO_RETURN_IF_ERROR(result);
    }
    if (!result) CO_RETURN_IF_ERROR(co_await wait_for_next_capture(state, command, result.error(), deadline));
  }
  co_return describe_created_volume(state, command);
}

// Only a detached volume is rolled back, so that no gateway holds the content that is replaced, and the catalog has the
// flag of its unrecorded clients.
Task<Result<Json>> handle_rollback_request(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const std::optional<bool> force, get_boolean_field(command.get_body(), "force"));
  const TimePoint deadline = state.runtime.now() + kOwnerTimeout;
  CO_ASSIGN_OR_RETURN(std::vector<SnapshotTarget> targets, find_targets(state, command));
  CO_RETURN_IF_ERROR(check_one_instant(targets));
  CO_RETURN_IF_ERROR(check_no_other_rollback(state, command));
  if (force == true) CO_RETURN_IF_ERROR(co_await fence_volume(state, command, Command::Step::kFence));
  while (true) {
    const Result<> unused = co_await check_group_has_no_clients(state, command, {.fenced = force == true});
    CO_ASSIGN_OR_RETURN(targets, find_targets(state, command));
    Json descriptions = Json::array();
    std::vector<Task<Result<>>> releases;
    for (const auto& [volume, snapshot] : targets) {
      descriptions.push_back(describe_snapshot(state, *volume, *snapshot));
      descriptions.back()["export_name"] = volume->get_record().export_name();
      if (volume->get_record().journal() != 0) releases.push_back(request_release(state, volume->get_id(), deadline));
    }
    if (command.is_applied()) co_return make_group_reply(std::move(descriptions));
    CO_RETURN_IF_ERROR(check_no_other_rollback(state, command));
    if (force != true) CO_RETURN_IF_ERROR(check_snapshots_are_intact(targets));
    CO_RETURN_IF_ERROR(unused);
    if (releases.empty()) {
      const auto roll_back = [&]() -> Result<> {
        for (const auto& [volume, snapshot] : targets) {
          state.snapshots.roll_back_volume(*volume, *snapshot);
          state.losses.request_rollback_audit(*volume);
        }
        return {};
      };
      // An earlier check of one volume is outdated by now if the check of another has waited.
      for (const SnapshotTarget& target : targets)
        CO_RETURN_IF_ERROR(check_recorded_clients(state, *target.volume, {.fenced = force == true}));
      CO_RETURN_IF_ERROR(
          apply_to_group(state, command, stored::GroupIntent::ROLL_BACK, [&] { return command.apply(roll_back); }));
      co_return make_group_reply(std::move(descriptions));
    }
    CO_RETURN_IF_ERROR(get_first_error(co_await await_all(std::move(releases))));
    co_await sleep_for(kOwnerRetryDelay);
  }
}

Task<Result<Json>> handle_clone_request(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const std::string name, get_name_field(command.get_body()));
  const auto create_clone = [&]() -> Result<> {
    ASSIGN_OR_RETURN(const Volume* volume, command.find_volume());
    ASSIGN_OR_RETURN(const auto* snapshot, command.find_snapshot(command.get_targets().at(0)));
    ASSIGN_OR_RETURN(const std::string tenant, choose_tenant(command, volume->durable.tenant()));
    ASSIGN_OR_RETURN(const Volume* clone,
                     state.catalog.create_clone(name, *volume, *snapshot, command.get_request().request_id(), tenant));
    state.losses.inherit_suspects(*clone, *volume);
    return {};
  };
  CO_RETURN_IF_ERROR(co_await apply_with_name(state, command, name, create_clone));
  co_return describe_created_volume(state, command);
}

Task<Result<Json>> handle_snapshot_deletion(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const std::vector<SnapshotTarget> targets, find_targets(state, command));
  const auto delete_snapshots = [&]() -> Result<Json> {
    Json descriptions = Json::array();
    for (const auto& [volume, snapshot] : targets) {
      descriptions.push_back(describe_with_clones(state, *volume, *snapshot));
      STREW_CHECK(state.snapshots.delete_snapshot(*volume, *command.get_parameters().snapshot));
    }
    return make_group_reply(std::move(descriptions));
  };
  Json reply;
  CO_RETURN_IF_ERROR(apply_to_group(state, command, stored::GroupIntent::DELETE_SNAPSHOT, [&]() -> Result<> {
    ASSIGN_OR_RETURN(reply, command.apply_deletion(delete_snapshots));
    return {};
  }));
  co_return reply;
}

Result<Json> handle_snapshot_query(const ControlState& state, const wire::ApiRequest& request) {
  const std::vector<std::string> parts = absl::StrSplit(request.path().substr(kSnapshotPathPrefix.size()), '/');
  if (parts.size() > 2) return make_route_error(request);
  ASSIGN_OR_RETURN(const Volume* volume, find_visible_volume(state, request, parts[0]));
  if (parts.size() == 1) return list_snapshots(state, *volume);
  ASSIGN_OR_RETURN(const auto* snapshot, SnapshotCatalog::find_snapshot(*volume, parts[1]));
  return describe_with_clones(state, *volume, *snapshot);
}

}  // namespace strew::api
