#include "controller/http/snapshot_api.h"

#include <absl/strings/str_split.h>

#include "base/scope_exit.h"
#include "controller/http/client_check.h"
#include "controller/http/fence_api.h"
#include "controller/http/record_confirmation.h"
#include "controller/http/volume_api.h"
#include "protocol/gateway_methods.h"
#include "protocol/volume_name.h"

namespace strew::api {
namespace {

using Volume = VolumeCatalog::Volume;

// A request that has waited this long for a gateway returns kBusy, and the HTTP server repeats it.
constexpr Duration kOwnerTimeout = 2500ms;
constexpr Duration kCaptureTimeout = 10s;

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

Json describe_snapshot(const ControlState& state, const Volume& volume, const stored::Snapshot& snapshot) {
  return {{"volume", volume.get_record().name()},
          {"name", snapshot.name()},
          {"export_name", volume.get_record().export_name() + kSnapshotSeparator +
                              add_snapshot_suffix(snapshot.name(), snapshot.request_id())},
          {"created_unix_seconds", snapshot.created_unix_seconds()},
          {"size_bytes", snapshot.size_bytes()},
          {"live_bytes", snapshot.live_bytes()},
          {"clone_count", list_clone_names(state, volume, snapshot).size()}};
}

Json list_snapshots(const ControlState& state, const Volume& volume) {
  Json snapshots = Json::array();
  for (const stored::Snapshot& snapshot : SnapshotCatalog::list_snapshots(volume)) {
    snapshots.push_back(describe_snapshot(state, volume, snapshot));
  }
  return snapshots;
}

// Sets the snapshot's root. The caller stores it without suspending. With known_content_version it also sets the
// content_version, and no root if they are equal.
Task<Result<>> capture_volume(ControlState& state, const Volume& volume, stored::Snapshot& snapshot,
                              std::optional<uint64_t> known_content_version = std::nullopt) {
  const VolumeId id = volume.get_id();
  const uint32_t epoch = volume.get_record().epoch();
  snapshot.set_live_bytes(volume.durable.usage().live_bytes());
  if (volume.get_record().journal() == 0) {
    // Only an owner can tell whether the root still has undecided blocks, and resolve them.
    if (volume.get_record().loss().has_undecided()) {
      state.catalog.get_detached_volumes().skip_delay(id, state.runtime.now());
      co_return make_error(ErrorCode::kBusy, "it has undecided blocks: see `strew status`");
    }
    // An empty string would hide the other snapshots' chunks from GC, sweep and verification after a rollback.
    const std::string& root = volume.get_record().root();
    snapshot.set_root(root.empty() ? std::string(kEmptyRoot) : root);
    state.runtime.count_event("snapshot.taken_while_detached");
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const std::string address, find_owner_address(state, volume));
  if (!state.snapshots.begin_capture(id)) co_return make_error(ErrorCode::kBusy, "another snapshot is being taken");
  const ScopeExit end_capture([&] { state.snapshots.end_capture(id); });
  wire::CaptureSnapshotRequest request;
  request.set_volume(std::to_underlying(id));
  request.set_epoch(epoch);
  if (known_content_version) request.set_known_content_version(*known_content_version);
  const uint64_t size_bytes = volume.get_record().size_bytes();
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await state.rpc.call(kCaptureSnapshot, address, request, {.timeout = kCaptureTimeout}));
  const Volume* current = state.catalog.find_volume(id);
  if (current == nullptr || current->get_record().epoch() != epoch || !find_owner_address(state, *current)) {
    state.runtime.count_event("snapshot.capture_superseded");
    co_return make_error(ErrorCode::kBusy, "it has changed its owner");
  }
  // The root may be from before or after the resize, so neither size is known to match it.
  if (current->get_record().size_bytes() != size_bytes) co_return make_error(ErrorCode::kBusy, "it was resized");
  snapshot.set_root(reply.body.root());
  snapshot.set_live_bytes(reply.body.live_bytes());
  snapshot.set_content_version(reply.body.content_version());
  co_return {};
}

// Fails if another attempt is futile or too late.
Task<Result<>> wait_for_next_capture(const ControlState& state, const Volume& volume, Error error, TimePoint deadline) {
  const bool is_full = error.code == ErrorCode::kNoSpace;
  if (is_full || state.runtime.now() >= deadline) {
    co_return make_error(is_full ? ErrorCode::kNoSpace : ErrorCode::kBusy,
                         "the snapshot of volume {} did not finish: {}", volume.get_record().name(), error.message);
  }
  co_await sleep_for(kOwnerRetryDelay);
  co_return {};
}

Json describe_with_clones(const ControlState& state, const Volume& volume, const stored::Snapshot& snapshot) {
  Json description = describe_snapshot(state, volume, snapshot);
  description["clones"] = list_clone_names(state, volume, snapshot);
  return description;
}

// This request's caller cannot have meant to discard, or to capture, the content since the other rollback.
Result<> check_no_other_rollback(const Command& command) {
  ASSIGN_OR_RETURN(const Volume* volume, command.find_volume());
  if (command.is_applied() || volume->get_record().rollback_count() == command.get_binding().rollback_count())
    return {};
  return make_error(ErrorCode::kConflict, "another request has rolled volume {} back meanwhile",
                    volume->get_record().name());
}

}  // namespace

Task<Result<>> request_handoff(ControlState& state, const Volume& volume) {
  CO_ASSIGN_OR_RETURN(const std::string address, find_owner_address(state, volume));
  wire::ForwardRequest request;
  request.set_volume(volume.get_record().id());
  request.set_operation(wire::ForwardRequest::HAND_OFF);
  CO_RETURN_IF_ERROR(co_await state.rpc.call(kForward, address, request, {.timeout = kOwnerCallTimeout}));
  co_return {};
}

Task<Result<Json>> handle_snapshot_creation(ControlState& state, Command& command) {
  const wire::ApiRequest& request = command.get_request();
  const VolumeId id = command.get_volume_id();
  stored::Snapshot snapshot;
  CO_ASSIGN_OR_RETURN(*snapshot.mutable_name(), get_name_field(command.get_body()));
  snapshot.set_request_id(request.request_id());
  snapshot.set_created_unix_seconds(request.unix_seconds());
  const TimePoint deadline = state.runtime.now() + kOwnerTimeout;
  while (true) {
    CO_ASSIGN_OR_RETURN(const Volume* volume, find_volume_by_id(state, id));
    if (const auto existing = SnapshotCatalog::find_snapshot(*volume, snapshot.name());
        existing && request.request_id() != 0 && (*existing)->request_id() == request.request_id()) {
      co_return describe_snapshot(state, *volume, **existing);
    }
    if (command.is_applied()) {
      co_return make_error(ErrorCode::kConflict, "snapshot {} was taken, and another request has deleted it",
                           snapshot.name());
    }
    CO_RETURN_IF_ERROR(SnapshotCatalog::check_new_snapshot(*volume, snapshot.name()));
    const Result<> captured = co_await capture_volume(state, *volume, snapshot);
    CO_ASSIGN_OR_RETURN(volume, find_volume_by_id(state, id));
    if (command.is_applied()) continue;
    CO_RETURN_IF_ERROR(check_no_other_rollback(command));
    if (captured) {
      snapshot.set_size_bytes(volume->get_record().size_bytes());
      CO_RETURN_IF_ERROR(command.apply([&] { return state.snapshots.add_snapshot(*volume, snapshot); }));
      co_return describe_snapshot(state, *volume, snapshot);
    }
    CO_RETURN_IF_ERROR(co_await wait_for_next_capture(state, *volume, captured.error(), deadline));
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
    stored::Snapshot snapshot;
    snapshot.set_request_id(command.get_request().request_id());
    snapshot.set_created_unix_seconds(command.get_request().unix_seconds());
    Result<> result =
        co_await capture_volume(state, *volume, snapshot, SnapshotCatalog::get_base_content_version(*volume));
    CO_ASSIGN_OR_RETURN(volume, command.find_volume());
    snapshot.set_size_bytes(volume->get_record().size_bytes());
    if (result && is_name_free(state, name)) {
      result = command.apply([&]() -> Result<> {
        ASSIGN_OR_RETURN(const Volume* clone, state.snapshots.clone_volume(*volume, snapshot, name));
        state.losses.inherit_suspects(*clone, *volume);
        return {};
      });
      if (!has_error(result, ErrorCode::kBusy) || command.is_binding_stale()) CO_RETURN_IF_ERROR(result);
    }
    if (!result) CO_RETURN_IF_ERROR(co_await wait_for_next_capture(state, *volume, result.error(), deadline));
  }
  co_return describe_created_volume(state, command);
}

// Only a detached volume is rolled back, so that no gateway holds the content that is replaced, and the catalog has the
// flag of its unrecorded clients.
Task<Result<Json>> handle_rollback_request(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const std::optional<bool> force, get_boolean_field(command.get_body(), "force"));
  const TimePoint deadline = state.runtime.now() + kOwnerTimeout;
  CO_RETURN_IF_ERROR(command.find_snapshot());
  CO_RETURN_IF_ERROR(check_no_other_rollback(command));
  if (force == true) CO_RETURN_IF_ERROR(co_await fence_volume(state, command, Command::Step::kFence));
  while (true) {
    const Result<> unused = co_await check_no_clients(state, command.get_volume_id(), {.fenced = force == true});
    CO_ASSIGN_OR_RETURN(const Volume* volume, command.find_volume());
    const std::string name = volume->get_record().name();
    CO_ASSIGN_OR_RETURN(const auto* snapshot, command.find_snapshot());
    Json description = describe_snapshot(state, *volume, *snapshot);
    description["export_name"] = volume->get_record().export_name();
    if (command.is_applied()) co_return description;
    CO_RETURN_IF_ERROR(check_no_other_rollback(command));
    CO_RETURN_IF_ERROR(unused);
    if (volume->get_record().journal() == 0) {
      const auto roll_back = [&]() -> Result<> {
        state.snapshots.roll_back_volume(*volume, *snapshot);
        return {};
      };
      CO_RETURN_IF_ERROR(command.apply(roll_back));
      co_return description;
    }
    const Result<> requested = co_await request_handoff(state, *volume);
    const bool is_refused = has_error(requested, ErrorCode::kConflict);
    if (is_refused || state.runtime.now() >= deadline) {
      co_return make_error(is_refused ? ErrorCode::kConflict : ErrorCode::kBusy, "volume {} was not rolled back: {}",
                           name, requested ? "its gateway has not finished storing it" : requested.error().message);
    }
    co_await sleep_for(kOwnerRetryDelay);
  }
}

Task<Result<Json>> handle_clone_request(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const std::string name, get_name_field(command.get_body()));
  const auto create_clone = [&]() -> Result<> {
    ASSIGN_OR_RETURN(const Volume* volume, command.find_volume());
    ASSIGN_OR_RETURN(const auto* snapshot, command.find_snapshot());
    ASSIGN_OR_RETURN(const Volume* clone,
                     state.catalog.create_clone(name, *volume, *snapshot, command.get_request().request_id()));
    state.losses.inherit_suspects(*clone, *volume);
    return {};
  };
  CO_RETURN_IF_ERROR(co_await apply_with_name(state, command, name, create_clone));
  co_return describe_created_volume(state, command);
}

Task<Result<Json>> handle_snapshot_deletion(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const Volume* volume, command.find_volume());
  CO_ASSIGN_OR_RETURN(const auto* snapshot, command.find_snapshot());
  const std::string name = snapshot->name();
  Json description = describe_with_clones(state, *volume, *snapshot);
  co_return command.apply_deletion([&]() -> Result<Json> {
    RETURN_IF_ERROR(state.snapshots.delete_snapshot(*volume, name));
    return description;
  });
}

Result<Json> handle_snapshot_query(const ControlState& state, const wire::ApiRequest& request) {
  const std::vector<std::string> parts = absl::StrSplit(request.path().substr(kSnapshotPathPrefix.size()), '/');
  if (parts.size() > 2) return make_route_error(request);
  ASSIGN_OR_RETURN(const Volume* volume, state.catalog.find_volume(parts[0]));
  if (parts.size() == 1) return list_snapshots(state, *volume);
  ASSIGN_OR_RETURN(const auto* snapshot, SnapshotCatalog::find_snapshot(*volume, parts[1]));
  return describe_with_clones(state, *volume, *snapshot);
}

}  // namespace strew::api
