#include "controller/http/snapshot_api.h"

#include <absl/strings/str_split.h>

#include "base/scope_exit.h"
#include "controller/http/fence_api.h"
#include "controller/http/volume_api.h"
#include "controller/store/request_history.h"
#include "protocol/methods.h"
#include "protocol/volume_name.h"

namespace strew::api {
namespace {

using Volume = VolumeCatalog::Volume;

// A request that has waited this long for a gateway returns kBusy, and the HTTP server repeats it.
constexpr Duration kOwnerTimeout = 2500ms;
constexpr Duration kCaptureTimeout = 10s;

Json describe_snapshot(const ControlState& state, const Volume& volume, const stored::Snapshot& snapshot) {
  const std::set<std::string>& clones = state.catalog.get_clones(volume.get_id(), snapshot.name());
  return {{"volume", volume.get_record().name()},
          {"name", snapshot.name()},
          {"export_name", volume.get_record().export_name() + kSnapshotSeparator +
                              add_snapshot_suffix(snapshot.name(), snapshot.request_id())},
          {"created_unix_seconds", snapshot.created_unix_seconds()},
          {"size_bytes", snapshot.size_bytes()},
          {"live_bytes", snapshot.live_bytes()},
          {"clone_count", clones.size()}};
}

Json list_snapshots(const ControlState& state, const Volume& volume) {
  Json snapshots = Json::array();
  for (const stored::Snapshot& snapshot : volume.durable.snapshots()) {
    snapshots.push_back(describe_snapshot(state, volume, snapshot));
  }
  return snapshots;
}

// Sets the snapshot's root. The caller stores it without suspending.
Task<Result<>> capture_volume(ControlState& state, const Volume& volume, stored::Snapshot& snapshot) {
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
  CO_ASSIGN_OR_RETURN(const auto reply,
                      co_await state.rpc.call(kCaptureSnapshot, address, request, {.timeout = kCaptureTimeout}));
  const Volume* current = state.catalog.find_volume(id);
  if (current == nullptr || current->get_record().epoch() != epoch || !find_owner_address(state, *current)) {
    state.runtime.count_event("snapshot.capture_superseded");
    co_return make_error(ErrorCode::kBusy, "it has changed its owner");
  }
  snapshot.set_root(reply.body.root());
  snapshot.set_live_bytes(reply.body.live_bytes());
  co_return {};
}

Task<Result<Json>> create_snapshot(ControlState& state, const wire::ApiRequest& request, VolumeId id) {
  stored::Snapshot snapshot;
  CO_ASSIGN_OR_RETURN(*snapshot.mutable_name(), get_name_field(request));
  snapshot.set_request_id(request.request_id());
  snapshot.set_created_unix_seconds(request.unix_seconds());
  const TimePoint deadline = state.runtime.now() + kOwnerTimeout;
  while (true) {
    CO_ASSIGN_OR_RETURN(const Volume* volume, find_volume_by_id(state, id));
    if (const auto existing = SnapshotCatalog::find_snapshot(*volume, snapshot.name());
        existing && request.request_id() != 0 && (*existing)->request_id() == request.request_id()) {
      co_return describe_snapshot(state, *volume, **existing);
    }
    CO_RETURN_IF_ERROR(SnapshotCatalog::check_new_snapshot(*volume, snapshot.name()));
    const Result<> captured = co_await capture_volume(state, *volume, snapshot);
    CO_ASSIGN_OR_RETURN(volume, find_volume_by_id(state, id));
    if (captured) {
      snapshot.set_size_bytes(volume->get_record().size_bytes());
      CO_RETURN_IF_ERROR(state.snapshots.add_snapshot(*volume, snapshot));
      co_return describe_snapshot(state, *volume, snapshot);
    }
    const bool is_full = captured.error().code == ErrorCode::kNoSpace;
    if (is_full || state.runtime.now() >= deadline) {
      co_return make_error(is_full ? ErrorCode::kNoSpace : ErrorCode::kBusy,
                           "the snapshot of volume {} did not finish: {}", volume->get_record().name(),
                           captured.error().message);
    }
    co_await sleep_for(kOwnerRetryDelay);
  }
}

Task<Result<>> request_handoff(ControlState& state, const Volume& volume) {
  CO_ASSIGN_OR_RETURN(const std::string address, find_owner_address(state, volume));
  wire::ForwardRequest request;
  request.set_volume(volume.get_record().id());
  request.set_operation(wire::ForwardRequest::HAND_OFF);
  CO_RETURN_IF_ERROR(co_await state.rpc.call(kForward, address, request, {.timeout = kOwnerCallTimeout}));
  co_return {};
}

// Only a detached volume is rolled back, so that no gateway holds the content that is replaced.
Task<Result<Json>> roll_back_volume(ControlState& state, const wire::ApiRequest& request, VolumeId id,
                                    std::string snapshot_name) {
  CO_ASSIGN_OR_RETURN(const Json body, parse_body(request.json(), {"force"}));
  CO_ASSIGN_OR_RETURN(const std::optional<bool> force, get_boolean_field(body, "force"));
  const TimePoint deadline = state.runtime.now() + kOwnerTimeout;
  if (force == true) CO_RETURN_IF_ERROR(co_await fence_volume(state, id, request.request_id()));
  while (true) {
    const Result<> unused = co_await check_no_clients(state, id, {.fenced = force == true});
    CO_ASSIGN_OR_RETURN(const Volume* volume, find_volume_by_id(state, id));
    const std::string name = volume->get_record().name();
    CO_ASSIGN_OR_RETURN(const auto* snapshot, SnapshotCatalog::find_snapshot(*volume, snapshot_name));
    Json description = describe_snapshot(state, *volume, *snapshot);
    description["export_name"] = volume->get_record().export_name();
    if (is_repeated_request(volume->durable.rollback_request_ids(), request.request_id())) co_return description;
    CO_RETURN_IF_ERROR(unused);
    if (volume->get_record().journal() == 0) {
      state.snapshots.roll_back_volume(*volume, *snapshot, request.request_id());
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

Result<Json> clone_snapshot(ControlState& state, const wire::ApiRequest& request, const Volume& volume,
                            const stored::Snapshot& snapshot) {
  ASSIGN_OR_RETURN(const std::string name, get_name_field(request));
  ASSIGN_OR_RETURN(const Volume* clone, state.catalog.create_clone(name, volume, snapshot, request.request_id()));
  return describe_volume(state, *clone);
}

}  // namespace

Task<Result<Json>> handle_snapshot_request(ControlState& state, const wire::ApiRequest& request) {
  const std::vector<std::string> parts = absl::StrSplit(request.path().substr(kSnapshotPathPrefix.size()), '/');
  const std::string& method = request.method();
  CO_ASSIGN_OR_RETURN(const Volume* volume, state.catalog.find_volume(parts[0]));
  if (parts.size() == 1 && method == "GET") co_return list_snapshots(state, *volume);
  if (parts.size() == 1 && method == "POST") co_return co_await create_snapshot(state, request, volume->get_id());
  if (parts.size() == 1) co_return make_route_error(request);
  CO_ASSIGN_OR_RETURN(const auto* snapshot, SnapshotCatalog::find_snapshot(*volume, parts[1]));
  if (parts.size() == 2 && (method == "GET" || method == "DELETE")) {
    Json description = describe_snapshot(state, *volume, *snapshot);
    description["clones"] = state.catalog.get_clones(volume->get_id(), parts[1]);
    if (method == "DELETE") {
      CO_RETURN_IF_ERROR(state.snapshots.delete_snapshot(*volume, parts[1], request.request_id()));
    }
    co_return description;
  }
  if (parts.size() != 3 || method != "POST") co_return make_route_error(request);
  if (parts[2] == "rollback") co_return co_await roll_back_volume(state, request, volume->get_id(), parts[1]);
  if (parts[2] == "clones") co_return clone_snapshot(state, request, *volume, *snapshot);
  co_return make_route_error(request);
}

}  // namespace strew::api
